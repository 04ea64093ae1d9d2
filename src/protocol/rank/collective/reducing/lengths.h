// Finds out whether all ranks give a reduction the same length.
//
// A long vector is cut into segments and slices, so the sizes of its messages do not tell. Ranks
// with different lengths might drop a whole segment, combine slices from different places, or wait
// for messages that are never sent.
#pragma once

#include "protocol/rank/collective/operation.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {

// If the lengths differ, every rank whose length is not 0 has a mismatch afterwards, and must then
// send nothing more. With a root they take the tree of a short reduction, so the root is told even
// if some ranks have chosen that.
Step compare_lengths(Operation& op, std::uint64_t bytes, int root = kNobody);

}  // namespace sluice::collective
