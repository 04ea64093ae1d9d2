// Whether an uneven alltoall may leave out its empty blocks.
//
// Neither end of a block can tell alone that the other has nothing, or no room. But a message for
// every block grows with the square of the team, however few are in use. So the ranks first sum up
// a fingerprint of the blocks that they send, less those that they expect.
#pragma once

#include "protocol/rank/collective/operation.h"

namespace sluice::collective {

// Gives every rank the same answer, which is wrongly true once in 2^64 times.
Step agree_on_empty_blocks(Operation& op, const Blocks& input, const Blocks& output, bool& agree);

}  // namespace sluice::collective
