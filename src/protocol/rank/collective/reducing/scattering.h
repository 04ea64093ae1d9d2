// A reduce-scatter in which each share ends at its rank, so that nothing is left to deliver.
//
// Its first messages go between the same ranks whatever the lengths are. So they also show whether
// the ranks agree about those, and the lengths need not be compared in advance.
#pragma once

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective {

// Every rank sends between machines, so there must be few.
bool can_halve_into_shares(const Operation& op, const Reduction& reduction);
Step halve_into_shares(Operation& op, View input, View output, const Partition& shares,
                       Reduction& reduction);

}  // namespace sluice::collective
