// Reduces one segment of a long vector by recursive halving, nearest ranks first.
//
// The value of each block of the canonical order is cut into slices, which are held by its first
// ranks, its owners. When two halves join, the number of owners doubles if the block is whole and
// the slices stay large enough. Ranks of one machine join first, so little is left to cross.
#pragma once

#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/reducing/reduction.h"

namespace sluice::collective {

struct Slice {
  std::size_t offset;
  std::size_t bytes;
};

// How a segment is cut up. The same on every rank.
class Slicing {
 public:
  static constexpr int kMostOwners = 64;

  Slicing(const Operation& op, std::size_t segment_bytes, const Reduction& reduction);

  // Of a block with this many ranks. A power of two.
  int owners(int ranks) const;
  // The slice of owner i among n lies within that of owner i % m among m, for m < n.
  Slice slice(int owner, int owners) const;

 private:
  std::size_t element_bytes_;
  std::size_t elements_;
  int most_owners_;
};

// Leaves each owner of the whole team with its slice of the result, at its offset in `work`, which
// is as long as `input` and may be it. The team has at least two ranks.
Step reduce_to_owners(Operation& op, const Slicing& slicing, View input, std::byte* work,
                      Reduction& reduction);
// Retraces those steps, until every rank has all of the result in `work`.
Step spread_from_owners(Operation& op, const Slicing& slicing, std::byte* work);

}  // namespace sluice::collective
