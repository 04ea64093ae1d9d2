#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/moving/alltoall_by_sites.h"
#include "protocol/rank/collective/moving/empty_blocks.h"
#include "protocol/rank/collective/moving/parcels.h"
#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/lengths.h"
#include "protocol/rank/collective/run_ahead.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {
namespace {

bool is_worth_bundling(const Operation& op, const Blocks& blocks) {
  const std::uint64_t block_bytes = blocks.block(0).bytes();
  // Within a machine a hop costs no more than a message does.
  const int most_served_directly = op.team().sites() == 1 ? kMostPeers : op.tuning().window / 2;
  return blocks.is_uniform() && op.size() > most_served_directly &&
         block_bytes <= op.tuning().bundled_alltoall_bytes;
}

// Bruck's algorithm, with log n messages a rank in place of n: a block that has d ranks to go
// makes a hop for each bit of d. This moves the same part of every block.
Step bundle_parts(Operation& op, const Blocks& input, const Blocks& output, std::size_t offset,
                  std::size_t bytes) {
  const int size = op.size();
  const Scratch held(op.pool(), size * bytes);
  const Scratch leaving(op.pool(), size / 2 * bytes);
  const Scratch arriving(op.pool(), size / 2 * bytes);
  const auto held_for = [&](int distance) { return View(held.data() + distance * bytes, bytes); };
  for (int distance = 0; distance < size; ++distance) {
    const View block = input.block((op.self() + distance) % size);
    if (op.is_sound()) copy(block.part(offset, bytes), held_for(distance));
  }
  Transfers transfers(op, 2);
  for (int hop = 1; hop < size; hop *= 2) {
    std::size_t bundle = 0;
    for (int distance = hop; distance < size; distance = (distance + 1) | hop, bundle += bytes) {
      held_for(distance).read(leaving.data() + bundle);
    }
    transfers.receive((op.self() + size - hop) % size, {arriving.data(), bundle});
    transfers.send((op.self() + hop) % size, {leaving.data(), bundle});
    co_await transfers.finish();
    bundle = 0;
    for (int distance = hop; distance < size; distance = (distance + 1) | hop, bundle += bytes) {
      held_for(distance).write(arriving.data() + bundle);
    }
  }
  for (int distance = 0; distance < size; ++distance) {
    copy(held_for(distance),
         output.block((op.self() + size - distance) % size).part(offset, bytes));
  }
}

// A large team takes several passes, which bounds its scratch space. Every rank hears from every
// other in the first, so all know of a mismatch.
Step alltoall_bundled(Operation& op, const Blocks& input, const Blocks& output) {
  const std::size_t bytes = output.block(0).bytes();
  const std::size_t part = std::max<std::size_t>(op.tuning().segment_bytes / op.size(), 1);
  op.check_length(input.block(0).bytes(), bytes);
  std::size_t offset = 0;
  do {
    co_await bundle_parts(op, input, output, offset, std::min(part, bytes - offset));
    offset += part;
  } while (offset < bytes && op.is_sound());
}

// At each shift every rank has a different target, so nobody is swamped.
Step alltoall_direct(Operation& op, const Blocks& input, const Blocks& output, bool skips_empty) {
  const bool may_be_short = !output.is_uniform();
  Transfers transfers(op, 2 * op.tuning().window);
  transfers.wait_for_receivers();
  for (int shift = 1; shift < op.size(); ++shift) {
    const int source = (op.self() + op.size() - shift) % op.size();
    const int target = (op.self() + shift) % op.size();
    const bool receives = !skips_empty || output.partition().bytes(source) > 0;
    const bool sends = !skips_empty || input.partition().bytes(target) > 0;
    if (receives || sends) co_await transfers.room_for(2);
    if (receives) transfers.receive(source, output.block(source), may_be_short);
    if (sends) transfers.send_own(target, input.block(target));
  }
  op.copy_own(input.block(op.self()), output.block(op.self()), may_be_short);
  co_await transfers.finish();
}

// Pairs swap their blocks, each sending from a copy of the part that is being overwritten. The
// copies take turns in a few slots.
Step alltoall_in_place(Operation& op, const Blocks& blocks, bool skips_empty) {
  constexpr int kSlots = 8;
  const std::size_t piece = op.tuning().piece_bytes;
  const Scratch copies(op.pool(), kSlots * piece);
  Transfers transfers(op, 2 * kSlots);
  int slot = 0;
  for (int sum = 0; sum < op.size(); ++sum) {
    const int peer = (sum + op.size() - op.self()) % op.size();
    if (peer == op.self() || (skips_empty && blocks.partition().bytes(peer) == 0)) continue;
    const Pieces pieces(blocks.block(peer), piece);
    for (std::uint64_t next = 0; next < pieces.count(); ++next) {
      co_await transfers.room_for(2);
      const View part = pieces[next];
      const View saved(copies.data() + slot * piece, part.bytes());
      slot = (slot + 1) % kSlots;
      copy(part, saved);
      transfers.receive(peer, part);
      transfers.send_own(peer, saved);
    }
  }
  co_await transfers.finish();
}

}  // namespace

Step alltoall(Operation& op, const Blocks& input, const Blocks& output) {
  if (op.can_meet() && &input != &output) {
    co_await meeting::alltoall(op, input, output);
    co_return;
  }
  op.decline_to_meet();
  if (can_go_as_parcels(op, input, output)) {
    co_await alltoall_as_parcels(op, input, output);
    co_return;
  }
  co_await limit_run_ahead(op);
  bool skips_empty = false;
  if (!output.is_uniform() && op.size() >= op.tuning().window) {
    co_await agree_on_empty_blocks(op, input, output, skips_empty);
    if (!op.is_sound()) co_return;  // and so do all the others
  }
  if (is_worth_bundling(op, output)) {
    co_await alltoall_bundled(op, input, output);
    co_return;
  }
  const bool may_go_by_sites = output.is_uniform() && has_sites_worth_bundling(op);
  if (may_go_by_sites) {
    // The length decides the algorithm and its rounds, so ranks that differ would wait for ever.
    op.check_length(input.block(0).bytes(), output.block(0).bytes());
    co_await compare_lengths(op, output.block(0).bytes());
    if (!op.is_sound()) co_return;  // and so do all the others
  }
  if (may_go_by_sites && are_worth_bundling_by_sites(op, output)) {
    co_await alltoall_by_sites(op, input, output);
  } else if (&input == &output) {
    co_await alltoall_in_place(op, output, skips_empty);
  } else {
    co_await alltoall_direct(op, input, output, skips_empty);
  }
}

}  // namespace sluice::collective
