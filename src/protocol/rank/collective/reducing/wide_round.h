// Several rounds of halving at once. The same bytes move and the same expression is computed, but
// the ranks wait for one another once instead of in each round.
#pragma once

#include "protocol/rank/collective/reducing/halving.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::collective {

// Joins `width` neighbouring blocks of `part` ranks each. Every rank owns a slice, before and
// after.
struct WideRound {
  const Slicing& slicing;
  int part;
  int width;
};

// How many blocks of `part` ranks the team joins next: a power of two, the same on every rank. If
// it is 2, the round is an ordinary one.
int round_width(const Operation& op, const Slicing& slicing, int part);

// From this rank's slice of its block, in `held`, to its slice of the joined blocks, in `work`.
Step reduce_wide(Operation& op, WideRound round, Transfers& sends, const std::byte* held,
                 std::byte* work, Reduction& reduction);
// Back again, with the result.
Step spread_wide(Operation& op, WideRound round, Transfers& sends, std::byte* work);

}  // namespace sluice::collective
