// The one order in which every reduction combines, whatever the algorithm.
//
// It is the binary tree over aligned blocks of ranks: a block of 2s ranks that starts at a multiple
// of 2s is its lower s ranks, combined as the left operand with those of its upper s that exist.
// Seven ranks give ((0 1) (2 3)) ((4 5) 6).
#pragma once

#include "protocol/rank/collective/reducing/reduction.h"
#include "protocol/rank/collective/team.h"

namespace sluice::collective {

// Any range of ranks can be reduced as far as the largest blocks of that tree that lie inside it:
// ranks 3 to 8 of 16 leave the values of 3, 4-7 and 8. These are the range's partial results.
int count_partials(RankRange ranks, int team_size);

// Turns the partial results of adjacent ranges into those of their union.
class PartialMerger {
 public:
  PartialMerger(Reduction& reduction, std::size_t value_bytes, int team_size)
      : reduction_(reduction), value_bytes_(value_bytes), team_size_(team_size) {}

  // Ranges come in rank order. The values, one after another, are overwritten and must stay.
  void add(RankRange ranks, std::byte* values);
  void write_result(std::byte* out) const;

 private:
  struct Partial {
    RankRange ranks;
    std::byte* value;
  };
  void push(Partial right);

  Reduction& reduction_;
  std::size_t value_bytes_;
  int team_size_;
  Partial stack_[64];  // blocks grow and then shrink, each by a factor of at least two
  int depth_ = 0;
};

}  // namespace sluice::collective
