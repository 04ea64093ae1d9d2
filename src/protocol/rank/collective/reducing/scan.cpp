// Prefix reductions by recursive doubling. Rank r's prefix has the bits that an allreduce over
// just those ranks would give.
#include <array>
#include <bit>

#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/reducing/lengths.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

constexpr int kMostTold = 8;

// No vector of numbers has this odd size, so it cannot be taken for data.
struct [[gnu::packed]] Length {
  std::uint64_t bytes;
  std::array<std::byte, 3> unused{};

  View view() const { return {reinterpret_cast<const std::byte*>(this), sizeof *this}; }
};

// In each round the two halves of a block meet. If the upper half is short of ranks, each of them
// has to tell several of the lower about its length, and that must not be very many.
bool lengths_can_go_with_the_data(const Operation& op) {
  const auto size = static_cast<unsigned>(op.size());
  return static_cast<int>(std::bit_floor(size) >> std::countr_zero(size)) <= kMostTold;
}

// Data reaches only the ranks above its sender. With `compares`, a rank that needs no data in a
// round is sent the length instead, so that in the end all know of any mismatch.
Step scan_segment(Operation& op, View input, View output, Reduction& reduction, bool inclusive,
                  bool compares) {
  const std::size_t bytes = input.bytes();
  const Scratch total(op.pool(), bytes);
  const Scratch other(op.pool(), bytes);
  const Scratch prefix(op.pool(), bytes);
  // Of this rank's block, and of the ranks up to it. At first both are the input, where it lies.
  const std::byte* block_so_far = input.packed(total.data());
  const std::byte* prefix_so_far = inclusive ? block_so_far : nullptr;
  const Length own_length{bytes};
  Length other_length{bytes};

  Transfers transfers(op, kMostTold + 1);
  for (int half = 1; half < op.size(); half *= 2) {
    const int lower = op.self() & -(2 * half);
    const int upper = lower + half;
    const int upper_ranks = std::min(half, op.size() - upper);
    if (upper_ranks <= 0) continue;
    const int index = op.self() & (half - 1);
    const bool needs_total = upper + half < op.size();  // for the ranks above the block
    if (op.self() < upper) {
      if (needs_total) transfers.receive(upper + index, {other.data(), bytes});
      if (index < upper_ranks) transfers.send(upper + index, {block_so_far, bytes});
      if (!needs_total && compares)
        transfers.receive(upper + index % upper_ranks, other_length.view());
      co_await transfers.finish();
      op.check_length(other_length.bytes, bytes);
      if (!needs_total) continue;
      if (prefix_so_far == total.data()) {
        prefix_so_far = static_cast<std::byte*>(std::memcpy(prefix.data(), total.data(), bytes));
      }
      reduction.combine(block_so_far, other.data(), total.data(), bytes);
    } else {
      transfers.receive(lower + index, {other.data(), bytes});
      if (needs_total) transfers.send(lower + index, {block_so_far, bytes});
      for (int peer = lower + index; !needs_total && compares && peer < upper;
           peer += upper_ranks) {
        transfers.send(peer, own_length.view());
      }
      co_await transfers.finish();
      if (prefix_so_far) {
        reduction.combine(other.data(), prefix_so_far, prefix.data(), bytes);
      } else {
        std::memcpy(prefix.data(), other.data(), bytes);
      }
      prefix_so_far = prefix.data();
      if (!needs_total) continue;
      reduction.combine(other.data(), block_so_far, total.data(), bytes);
    }
    block_so_far = total.data();
  }
  if (prefix_so_far && op.is_sound()) copy({prefix_so_far, bytes}, output);
}

Step scan_in_segments(Operation& op, View input, View output, Reduction& reduction,
                      bool inclusive) {
  const std::size_t segment = reduction.whole_elements(op.tuning().segment_bytes / 2);
  // A rank may have no room for a huge element. Once it has begun, the others are told of that.
  const bool compares_with_data =
      !op.can_meet() && lengths_can_go_with_the_data(op) && segment <= op.tuning().segment_bytes;
  if (!compares_with_data) co_await compare_lengths(op, input.bytes());
  if (!op.is_sound()) co_return;
  const View first = input.part_up_to(0, segment);
  co_await scan_segment(op, first, output.part(0, first.bytes()), reduction, inclusive,
                        compares_with_data);
  // Only a first segment that is full leaves the lengths in doubt.
  if (compares_with_data && op.is_sound() && first.bytes() == segment) {
    co_await compare_lengths(op, input.bytes());
  }
  if (!op.is_sound()) co_return;
  for (std::uint64_t offset = segment; offset < input.bytes(); offset += segment) {
    const View part = input.part_up_to(offset, segment);
    co_await scan_segment(op, part, output.part(offset, part.bytes()), reduction, inclusive, false);
  }
}

// On bulletins each rank combines its whole prefix, which is too much for the last of many.
Step any_scan(Operation& op, View input, View output, Reduction& reduction, bool inclusive) {
  if (!op.can_meet() || !meeting::has_short_elements(reduction) ||
      input.bytes() > 2 * op.tuning().posted_reduction_bytes / op.size()) {
    return scan_in_segments(op, input, output, reduction, inclusive);
  }
  return meeting::reduce(op, input, {output, 0, op.self() + inclusive}, reduction,
                         meeting::Work::kEachForItself);
}

}  // namespace

Step scan(Operation& op, View input, View output, Reduction& reduction) {
  return any_scan(op, input, output, reduction, true);
}

Step exclusive_scan(Operation& op, View input, View output, Reduction& reduction) {
  return any_scan(op, input, output, reduction, false);
}

}  // namespace sluice::collective
