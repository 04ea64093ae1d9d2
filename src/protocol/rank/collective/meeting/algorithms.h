// The collectives of a team that is on one machine and has bulletins there. Each rank copies its
// data into shared memory once, and those who need it copy or combine it from there.
//
// They may be called only if Operation::can_meet(). Their arguments are as in collectives.h.
#pragma once

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective::meeting {

// With a length of 0, it is a barrier.
Step compare_lengths(Operation& op, std::uint64_t bytes);

Step broadcast(Operation& op, View data, int root);
Step gather(Operation& op, View input, const Blocks& output, int root, bool uniform);
Step allgather(Operation& op, View input, const Blocks& output);
Step scatter(Operation& op, const Blocks& input, View output, int root, bool uniform);
// Not in place.
Step alltoall(Operation& op, const Blocks& input, const Blocks& output);

// What one rank wants of a reduction.
struct Wish {
  View output;
  std::uint64_t offset = 0;       // of that within the whole result
  int ranks = 0;                  // the first so many are combined for it
  bool compares_with_all = true;  // its length, and not only with those
};
// Whether the ranks share the work of combining. They then all wish for the same ranks.
enum class Work : bool { kEachForItself, kShared };

bool has_short_elements(const Reduction& reduction);
Step reduce(Operation& op, View input, Wish wish, Reduction& reduction, Work work);

}  // namespace sluice::collective::meeting
