// A pattern of exchanges in which each of n units hears from all, in about log n rounds.
//
// In each round, neighbouring aligned blocks of units join, as they do in canonical_order.h. A unit
// hears from the one at its own place in each other block. If the last block is short of units,
// each of them serves several.
#pragma once

#include "protocol/rank/collective/team.h"

namespace sluice::collective {

// Three blocks take two messages in one round, or the same in two.
inline constexpr int kWidestLastRound = 3;

class Butterfly {
 public:
  // Rounds join two blocks, but the last joins up to `widest`.
  Butterfly(int units, int widest) : units_(units), rounds_(units > 1 ? 1 : 0) {
    while (rounds_ > 0 && widest << (rounds_ - 1) < units) ++rounds_;
  }

  int rounds() const { return rounds_; }
  // Before this round, or at the end.
  RankRange block_of(int unit, int round) const {
    if (round == rounds_) return {0, units_};
    const int first = unit >> round << round;
    return {first, std::min(first + (1 << round), units_)};
  }

  // These two go in ascending order, and include the unit itself.
  void for_each_source(int unit, int round, const auto& visit) const {
    const RankRange joined = block_of(unit, round + 1);
    for (int first = joined.first; first < joined.end; first += 1 << round) {
      visit(source(unit, round, first));
    }
  }
  void for_each_target(int unit, int round, const auto& visit) const {
    const RankRange own = block_of(unit, round);
    const RankRange joined = block_of(unit, round + 1);
    for (int first = joined.first; first < joined.end; first += 1 << round) {
      const int end = block_of(first, round).end;
      for (int target = first + unit - own.first; target < end; target += own.size()) visit(target);
    }
  }

  // There is one way from each unit to each other. This is where it has led after the round.
  int stop_on_the_way(int from, int to, int round) const {
    for (int later = rounds_ - 1; later > round; --later) to = source(to, later, from);
    return to;
  }

 private:
  // From whom `unit` hears about `other`.
  int source(int unit, int round, int other) const {
    const RankRange block = block_of(other, round);
    return block.first + (unit & ((1 << round) - 1)) % block.size();
  }

  int units_;
  int rounds_;
};

}  // namespace sluice::collective
