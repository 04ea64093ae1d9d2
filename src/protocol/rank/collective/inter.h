// The collectives of an intercommunicator, in which each side gets what the other side sends. They
// run on a team that has been divided (Team::divide). Its barrier is the ordinary one.
//
// Blocks have one for each rank of the other side. A root is a rank within the other side, or one
// of the two constants.
#pragma once

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective::inter {

inline constexpr int kSelfIsRoot = -3;
inline constexpr int kRootIsBeside = -1;  // another rank of this side is the root

Step broadcast(Operation& op, View data, int root);
Step gather(Operation& op, View input, const Blocks& output, int root, bool uniform);
Step scatter(Operation& op, const Blocks& input, View output, int root, bool uniform);
Step allgather(Operation& op, View input, const Blocks& output);
Step alltoall(Operation& op, const Blocks& input, const Blocks& output);

// A side's inputs are combined just as in a team of that side alone.
Step reduce(Operation& op, View input, View output, Reduction& reduction, int root);
Step allreduce(Operation& op, View input, View output, Reduction& reduction);
// The shares divide the other side's result among the ranks of this one.
Step reduce_scatter(Operation& op, View input, View output, const Partition& shares,
                    Reduction& reduction);

}  // namespace sluice::collective::inter
