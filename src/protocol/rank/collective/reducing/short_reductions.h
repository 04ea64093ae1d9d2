// Reductions of little data, where the number of hops and of wake-ups is what costs.
#pragma once

#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/reducing/reduction.h"

namespace sluice::collective {

Step reduce_short(Operation& op, View input, View output, Reduction& reduction, int root);
Step allreduce_short(Operation& op, View input, View output, Reduction& reduction);

}  // namespace sluice::collective
