#include "protocol/rank/collective/reducing/wide_round.h"

#include "protocol/rank/collective/tree.h"

namespace sluice::collective {
namespace {

constexpr int kMostWidth = 8;

// A rank deals with those at its own place in the other blocks. Its 0th partner is itself, and it
// is the nth partner of its nth, so nobody is served by all the others at once.
int partner(const Operation& op, const WideRound& round, int nth) {
  return op.self() ^ (nth * round.part);
}

Slice slice_of(const WideRound& round, int rank) {
  const int owners = round.part * round.width;
  return round.slicing.slice(rank % owners, owners);
}

}  // namespace

int round_width(const Operation& op, const Slicing& slicing, int part) {
  // A round that begins within a site ends there, or more data would cross between machines.
  const int site = op.team().site(0).size();
  // Between the machines of a small team, two short writes in turn cost less than three at once.
  const bool goes_in_pairs = op.size() <= kMostRanksOfASmallTeam && site > 1 &&
                             slicing.slice(0, 1).bytes <= op.tuning().segment_bytes / 2;
  const int sites = goes_in_pairs ? 2 : op.tuning().machine_radix;
  const int most = part < site ? std::min(op.tuning().local_radix, site / part) : sites;
  int width = 2;
  for (int wider = 4; wider <= std::min(most, kMostWidth); wider *= 2) {
    const int ranks = part * wider;
    if (op.size() % ranks == 0 && slicing.owners(ranks) == ranks) width = wider;
  }
  return width;
}

Step reduce_wide(Operation& op, WideRound round, Transfers& sends, const std::byte* held,
                 std::byte* work, Reduction& reduction) {
  const Slice own = slice_of(round, op.self());
  const Scratch arrivals(op.pool(), (round.width - 1) * own.bytes);
  const auto place = [&](int nth) {
    return nth == 0 ? work + own.offset : arrivals.data() + (nth - 1) * own.bytes;
  };
  // Sends come first: a receive may make its copy at once, and the others would wait for that.
  for (int nth = 1; nth < round.width; ++nth) {
    const Slice slice = slice_of(round, partner(op, round, nth));
    sends.send(partner(op, round, nth), {held + slice.offset, slice.bytes});
  }
  Transfers receives(op, round.width - 1);
  for (int nth = 1; nth < round.width; ++nth) {
    receives.receive(partner(op, round, nth), {place(nth), own.bytes});
  }
  co_await receives.finish();

  // Partners n and n + step speak for the two halves of a block. This rank's bit says which is
  // lower.
  for (int step = 1; step < round.width; step *= 2) {
    for (int nth = 0; nth < round.width; nth += 2 * step) {
      const std::byte* lower = nth == 0 && step == 1 ? held + own.offset : place(nth);
      const std::byte* upper = place(nth + step);
      if (op.self() & (step * round.part)) std::swap(lower, upper);
      reduction.combine(lower, upper, place(nth), own.bytes);
    }
  }
}

Step spread_wide(Operation& op, WideRound round, Transfers& sends, std::byte* work) {
  const Slice own = slice_of(round, op.self());
  for (int nth = 1; nth < round.width; ++nth) {
    sends.send(partner(op, round, nth), {work + own.offset, own.bytes});
  }
  Transfers receives(op, round.width - 1);
  for (int nth = 1; nth < round.width; ++nth) {
    const Slice slice = slice_of(round, partner(op, round, nth));
    receives.receive(partner(op, round, nth), {work + slice.offset, slice.bytes});
  }
  co_await receives.finish();
}

}  // namespace sluice::collective
