// Reductions of little data, where the number of hops and of wake-ups is what costs.
#pragma once

#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/reducing/reduction.h"

namespace sluice::collective {

Step reduce_short(Operation& op, View input, View output, Reduction& reduction, int root);
Step allreduce_short(Operation& op, View input, View output, Reduction& reduction);
// One of its algorithms, which suits any team.
Step allreduce_by_tree(Operation& op, View input, View output, Reduction& reduction);

}  // namespace sluice::collective
