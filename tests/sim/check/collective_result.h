// P4: what a collective must give each member. It depends on the members' inputs alone, so equal
// bits here mean equal bits for every pool size, placement and timing.
#pragma once

#include <vector>

#include "program/plan.h"

namespace sluice::sim {

using Vector = std::vector<double>;

// Magnitudes differ so much that a sum in any other order comes out differently.
Vector collective_input(const PlannedCollective& collective, int member);
// Empty for a member that gets nothing.
Vector collective_result(const PlannedCollective& collective, int member);

}  // namespace sluice::sim
