#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/moving/alltoall_by_sites.h"
#include "protocol/rank/collective/moving/empty_blocks.h"
#include "protocol/rank/collective/moving/parcels.h"
#include "protocol/rank/collective/moving/spread.h"
#include "protocol/rank/collective/reducing/carrying.h"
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
class Shifts {
 public:
  enum class Wanted : std::uint8_t { kAll, kFilled, kEmpty };

  Shifts(const Operation& op, const Blocks& input, const Blocks& output)
      : self_(op.self()), size_(op.size()), input_(input), output_(output) {}

  // Returns how many transfers it has started, which is at most two.
  int start(Transfers& transfers, int shift, Wanted wanted) const {
    const auto is_wanted = [&](const Blocks& blocks, int peer) {
      return wanted != (blocks.partition().bytes(peer) > 0 ? Wanted::kEmpty : Wanted::kFilled);
    };
    const int source = (self_ + size_ - shift) % size_;
    const int target = (self_ + shift) % size_;
    const bool receives = is_wanted(output_, source);
    const bool sends = is_wanted(input_, target);
    if (receives) transfers.receive(source, output_.block(source), !output_.is_uniform());
    if (sends) transfers.send_own(target, input_.block(target));
    return receives + sends;
  }

 private:
  int self_;
  int size_;
  const Blocks& input_;
  const Blocks& output_;
};

// The filled blocks of the shifts below `first_untouched` are on their way already.
Step alltoall_direct(Operation& op, const Blocks& input, const Blocks& output,
                     bool skips_empty = false, int first_untouched = 1) {
  using enum Shifts::Wanted;
  const Shifts shifts(op, input, output);
  Transfers transfers(op, 2 * op.tuning().window);
  transfers.wait_for_receivers();
  for (int shift = skips_empty ? first_untouched : 1; shift < op.size(); ++shift) {
    co_await transfers.room_for(2);
    shifts.start(transfers, shift, skips_empty ? kFilled : shift < first_untouched ? kEmpty : kAll);
  }
  op.copy_own(input.block(op.self()), output.block(op.self()), !output.is_uniform());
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

// A block with data must go whatever the census finds, so the first ones do not wait for it.
Step alltoall_with_census(Operation& op, const Blocks& input, const Blocks& output) {
  BlockCensus census(op, input, output);
  const Step adding_up = census.add_up(op);  // chosen while no rank has begun, so alike on all
  const bool is_in_place = &input == &output;
  const int window = op.has_second_tag() && !is_in_place ? op.tuning().window : 0;
  Transfers early(op, 2 * window + 1);
  early.wait_for_receivers();
  int shift = 1;
  op.switch_tags();
  for (int started = 0; started < 2 * window && shift < op.size(); ++shift) {
    started += Shifts(op, input, output).start(early, shift, Shifts::Wanted::kFilled);
  }
  op.switch_tags();
  co_await adding_up;
  op.switch_tags();
  const bool skips_empty = op.is_sound() && census.ends_agree();
  if (op.is_sound() && op.is_blocking() && census.has_busy_rank()) op.team().note_busy(op.number());
  if (is_in_place) {
    co_await alltoall_in_place(op, output, skips_empty);
  } else {
    co_await alltoall_direct(op, input, output, skips_empty, shift);
  }
  co_await early.finish();
}

// Where parcels are possible, a census is faster only if carriers add it up, and blocks are few. No
// rank can tell alone that they are, so the team goes by its last.
bool takes_census(const Operation& op, const Blocks& input, const Blocks& output) {
  if (output.is_uniform()) return false;
  if (!can_go_as_parcels(op, input, output)) return op.size() >= op.tuning().window;
  return has_carriers(op.team()) && !op.team().was_busy_before(op.number());
}

}  // namespace

Step alltoall(Operation& op, const Blocks& input, const Blocks& output) {
  if (op.can_meet() && &input != &output) {
    co_await meeting::alltoall(op, input, output);
    co_return;
  }
  op.decline_to_meet();
  if (takes_census(op, input, output)) {
    co_await alltoall_with_census(op, input, output);
    co_return;
  }
  if (can_go_as_parcels(op, input, output)) {
    co_await alltoall_as_parcels(op, input, output);
    co_return;
  }
  co_await limit_run_ahead(op);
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
    co_await alltoall_in_place(op, output, /*skips_empty=*/false);
  } else {
    co_await alltoall_direct(op, input, output);
  }
}

}  // namespace sluice::collective
