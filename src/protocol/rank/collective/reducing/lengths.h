// Finds out whether all ranks give a reduction the same length.
//
// A long vector is cut into segments and slices, so the sizes of its messages do not tell. Ranks
// with different lengths might drop a whole segment, combine slices from different places, or wait
// for messages that are never sent.
#pragma once

#include "protocol/rank/collective/operation.h"

namespace sluice::collective {

// If the lengths differ, every rank whose length is not 0 has a mismatch afterwards, and must then
// send nothing more.
Step compare_lengths(Operation& op, std::uint64_t bytes);

}  // namespace sluice::collective
