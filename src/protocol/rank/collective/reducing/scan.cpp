// Prefix reductions by recursive doubling. Rank r's prefix has the bits that an allreduce over
// just those ranks would give.
#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/reducing/lengths.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

Step scan_segment(Operation& op, View input, View output, Reduction& reduction, bool inclusive) {
  const std::size_t bytes = input.bytes();
  const Scratch total(op.pool(), bytes);  // of this rank's block
  const Scratch other(op.pool(), bytes);
  const Scratch prefix(op.pool(), bytes);
  input.read(total.data());
  bool has_prefix = inclusive;
  if (inclusive) std::memcpy(prefix.data(), total.data(), bytes);

  Transfers transfers(op, 2);
  for (int half = 1; half < op.size(); half *= 2) {
    const int peer = op.self() ^ half;
    if (peer >= op.size()) continue;
    const bool is_lower = op.self() < peer;
    // Only ranks above a block need its total.
    const bool needs_total = (op.self() | (2 * half - 1)) + 1 < op.size();
    if (is_lower || needs_total) transfers.send(peer, {total.data(), bytes});
    if (!is_lower || needs_total) transfers.receive(peer, {other.data(), bytes});
    co_await transfers.finish();
    if (is_lower) {
      if (needs_total) reduction.combine(total.data(), other.data(), total.data(), bytes);
      continue;
    }
    if (needs_total) reduction.combine(other.data(), total.data(), total.data(), bytes);
    if (std::exchange(has_prefix, true)) {
      reduction.combine(other.data(), prefix.data(), prefix.data(), bytes);
    } else {
      std::memcpy(prefix.data(), other.data(), bytes);
    }
  }
  if (has_prefix) output.write(prefix.data());
}

Step scan_in_segments(Operation& op, View input, View output, Reduction& reduction,
                      bool inclusive) {
  co_await compare_lengths(op, input.bytes());
  if (!op.is_sound()) co_return;
  const std::size_t segment = reduction.whole_elements(op.tuning().segment_bytes / 2);
  for (std::uint64_t offset = 0; offset < input.bytes(); offset += segment) {
    const View part = input.part_up_to(offset, segment);
    co_await scan_segment(op, part, output.part(offset, part.bytes()), reduction, inclusive);
  }
}

}  // namespace

Step scan(Operation& op, View input, View output, Reduction& reduction) {
  return scan_in_segments(op, input, output, reduction, true);
}

Step exclusive_scan(Operation& op, View input, View output, Reduction& reduction) {
  return scan_in_segments(op, input, output, reduction, false);
}

}  // namespace sluice::collective
