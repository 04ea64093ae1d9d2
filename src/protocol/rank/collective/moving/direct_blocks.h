// Blocks that go straight between their ranks and a root, which need not be one of those ranks.
#pragma once

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective {

// At the root. The blocks count from the first of `ranks`. `own` is used if the root is among them.
Step collect_blocks(Operation& op, RankRange ranks, View own, const Blocks& output,
                    bool may_be_short);
Step deal_blocks(Operation& op, RankRange ranks, const Blocks& input, View own, bool may_be_short);

// At each of the other ranks.
Step hand_in_block(Operation& op, View input, int root);
Step take_block(Operation& op, View output, int root, bool may_be_short);

}  // namespace sluice::collective
