// Barrier and the reductions over a whole team: which algorithm, and long vectors in segments.
#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/meeting/algorithms.h"
#include "protocol/rank/collective/reducing/halving.h"
#include "protocol/rank/collective/reducing/lengths.h"
#include "protocol/rank/collective/reducing/scattering.h"
#include "protocol/rank/collective/reducing/short_reductions.h"
#include "protocol/rank/collective/run_ahead.h"
#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {
namespace {

class NothingToCombine final : public Reduction {
 public:
  NothingToCombine() : Reduction(1) {}
  void combine(const std::byte*, const std::byte*, std::byte*, std::size_t) override {}
};
NothingToCombine nothing_to_combine;

// Peers cross the network half as often as halving does. But they carry whole vectors, which the
// ranks of a site would share.
bool is_short(const Operation& op, const View& input) {
  const Team& team = op.team();
  int factor = 1;
  if (are_all_sites_peers(team)) factor = team.sites() > 1 && team.sites() <= kMostPeers ? 5 : 3;
  if (has_only_peers(team)) factor = 8;
  return input.bytes() <= factor * op.tuning().short_bytes;
}

// On the way to one root the tree moves no more than halving does, and spares comparing lengths.
// The root holds the partial results of all its children at once.
bool is_short_for_a_root(const Operation& op, const View& input) {
  if (op.team().sites() == 1 || !are_all_sites_peers(op.team())) return is_short(op, input);
  const std::size_t limit = 8 * op.tuning().short_bytes;
  return input.bytes() <= limit || (op.size() <= 16 && input.bytes() < 2 * limit);
}

// Where halving is about as fast as the tree for a short vector, ranks with different lengths take
// the same way, and so need not compare those first.
bool halves_at_any_length(const Team& team, const Partition& shares) {
  return has_only_peers(team) || (shares.is_uniform() && team.sites() <= kMostPeers &&
                                  std::has_single_bit(static_cast<unsigned>(team.size())));
}

bool meets(const Operation& op, const Reduction& reduction) {
  return op.can_meet() && meeting::has_short_elements(reduction);
}

std::size_t full_segment(const Operation& op, const Reduction& reduction) {
  return reduction.whole_elements(op.tuning().segment_bytes);
}

std::size_t segment_size(const Operation& op, const View& input, const Reduction& reduction) {
  return std::min<std::size_t>(input.bytes(), full_segment(op, reduction));
}

Step reduce_alone(Operation& op, View input, View output) {
  op.copy_own(input, output);
  co_return;
}

Step allreduce_long(Operation& op, View input, View output, Reduction& reduction) {
  // A rank with a shorter vector would be at the meeting.
  if (meets(op, reduction)) co_await compare_lengths(op, input.bytes());
  if (!op.is_sound()) co_return;
  const std::size_t segment = segment_size(op, input, reduction);
  const Scratch spare(op.pool(), output.is_contiguous() ? 0 : segment);
  for (std::uint64_t offset = 0; offset < input.bytes(); offset += segment) {
    const View result = output.part_up_to(offset, segment);
    std::byte* const work = result.is_contiguous() ? result.data() : spare.data();
    const Slicing slicing(op, result.bytes(), reduction);
    co_await reduce_to_owners(op, slicing, input.part_up_to(offset, segment), work, reduction);
    co_await spread_from_owners(op, slicing, work);
    if (!result.is_contiguous()) result.write(work);
    // Every rank hears from every other in a segment, so all know of a mismatch in the first. Only
    // a first segment that is full leaves the lengths in doubt.
    if (offset == 0 && op.is_sound() && segment == full_segment(op, reduction)) {
      co_await compare_lengths(op, input.bytes() - segment);
    }
    if (offset == 0 && !op.is_sound()) break;
  }
}

// Who gets which part of a result: `shares` deals it out to the ranks from `first_rank` on.
struct Recipients {
  const Partition& shares;
  int first_rank;
  View own_share;
  std::uint64_t own_offset;
};

// Moves the slices of the segment at `offset` from their owners to the ranks that want them.
Step deliver(Operation& op, const Slicing& slicing, const std::byte* work, std::uint64_t offset,
             const Recipients& to) {
  const int owners = slicing.owners(op.size());
  Transfers receives(op, owners);
  for (int owner = 0; owner < owners; ++owner) {
    const Slice slice = slicing.slice(owner, owners);
    const std::uint64_t first = std::max(offset + slice.offset, to.own_offset);
    const std::uint64_t end =
        std::min(offset + slice.offset + slice.bytes, to.own_offset + to.own_share.bytes());
    if (first >= end) continue;
    const View place = to.own_share.part(first - to.own_offset, end - first);
    if (owner == op.self()) {
      place.write(work + (first - offset));
    } else {
      receives.receive(owner, place);
    }
  }
  Transfers sends(op, op.tuning().window);
  const Slice own = op.self() < owners ? slicing.slice(op.self(), owners) : Slice{0, 0};
  const std::uint64_t own_end = offset + own.offset + own.bytes;
  for (std::uint64_t first = offset + own.offset; first < own_end;) {
    const int share = to.shares.rank_at(first);
    const std::uint64_t end = std::min(own_end, to.shares.offset(share + 1));
    co_await sends.room_for(1);
    if (to.first_rank + share != op.self()) {
      sends.send(to.first_rank + share, {work + (first - offset), end - first});
    }
    first = end;
  }
  co_await sends.finish();
  co_await receives.finish();
}

Step reduce_long(Operation& op, View input, const Recipients& to, Reduction& reduction,
                 int root = kNobody) {
  co_await compare_lengths(op, input.bytes(), root);
  if (!op.is_sound()) co_return;
  const std::size_t segment = segment_size(op, input, reduction);
  const Scratch work(op.pool(), segment);
  for (std::uint64_t offset = 0; offset < input.bytes(); offset += segment) {
    const View part = input.part_up_to(offset, segment);
    const Slicing slicing(op, part.bytes(), reduction);
    co_await reduce_to_owners(op, slicing, part, work.data(), reduction);
    co_await deliver(op, slicing, work.data(), offset, to);
  }
}

meeting::Work work_for(const Operation& op, const View& input) {
  const bool is_much = input.bytes() > op.tuning().unshared_bytes / op.size();
  return is_much && op.size() > 2 ? meeting::Work::kShared : meeting::Work::kEachForItself;
}

Step reduce_by_messages(Operation& op, View input, View output, Reduction& reduction, int root) {
  if (!op.can_meet() || is_short(op, input)) co_await limit_run_ahead(op);
  if (op.size() == 1) {
    op.copy_own(input, output);
  } else if (is_short_for_a_root(op, input)) {
    co_await reduce_short(op, input, output, reduction, root);
  } else {
    const Partition one_share(input.bytes());
    const Recipients to{one_share, root, op.self() == root ? output : View(), 0};
    co_await reduce_long(op, input, to, reduction, root);
  }
}

Step reduce_scatter_by_messages(Operation& op, View input, View output, const Partition& shares,
                                Reduction& reduction) {
  if (op.size() == 1) {
    op.copy_own(input, output);
  } else if (is_short(op, input)) {
    const Scratch result(op.pool(), input.bytes());
    co_await allreduce_short(op, input, View(result.data(), input.bytes()), reduction);
    output.write(result.data() + shares.offset(op.self()));
  } else if (can_halve_into_shares(op, reduction)) {
    co_await compare_lengths(op, input.bytes());  // in case some rank has a short vector
    if (op.is_sound()) co_await halve_into_shares(op, input, output, shares, reduction);
  } else {
    if (!op.can_meet()) co_await limit_run_ahead(op);
    const Recipients to{shares, 0, output, shares.offset(op.self())};
    co_await reduce_long(op, input, to, reduction);
  }
}

}  // namespace

Step barrier(Operation& op) {
  if (op.can_meet()) return meeting::compare_lengths(op, 0);
  return allreduce_short(op, {}, {}, nothing_to_combine);
}

Step allreduce(Operation& op, View input, View output, Reduction& reduction) {
  SLUICE_CHECK(input.bytes() == output.bytes());
  if (op.size() == 1) return reduce_alone(op, input, output);
  if (meets(op, reduction)) {
    // Posting once saves nothing if there is only one reader.
    if (op.size() == 2 && input.bytes() > 2 * op.tuning().posted_piece_bytes)
      return allreduce_long(op, input, output, reduction);
    return meeting::reduce(op, input, {output, 0, op.size()}, reduction, work_for(op, input));
  }
  if (is_short(op, input)) return allreduce_short(op, input, output, reduction);
  return allreduce_long(op, input, output, reduction);
}

Step reduce(Operation& op, View input, View output, Reduction& reduction, int root) {
  SLUICE_CHECK(op.self() != root || input.bytes() == output.bytes());
  if (!meets(op, reduction) || input.bytes() > op.tuning().posted_reduction_bytes)
    return reduce_by_messages(op, input, output, reduction, root);
  const meeting::Wish wish = op.self() == root ? meeting::Wish{output, 0, op.size()}
                                               : meeting::Wish{.compares_with_all = false};
  return meeting::reduce(op, input, wish, reduction, work_for(op, input));
}

Step reduce_scatter(Operation& op, View input, View output, const Partition& shares,
                    Reduction& reduction) {
  SLUICE_CHECK(input.bytes() == shares.offset(op.size()));
  SLUICE_CHECK(output.bytes() == shares.bytes(op.self()));
  if (can_halve_into_shares(op, reduction) && halves_at_any_length(op.team(), shares))
    return halve_into_shares(op, input, output, shares, reduction);
  if (!meets(op, reduction) || input.bytes() > op.tuning().posted_reduction_bytes)
    return reduce_scatter_by_messages(op, input, output, shares, reduction);
  const bool is_one_chunk = input.bytes() <= 2 * op.tuning().posted_piece_bytes;
  return meeting::reduce(op, input, {output, shares.offset(op.self()), op.size()}, reduction,
                         is_one_chunk ? meeting::Work::kEachForItself : meeting::Work::kShared);
}

}  // namespace sluice::collective
