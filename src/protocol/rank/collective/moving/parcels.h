// An alltoall whose short blocks travel as parcels, along the tree of a short allreduce.
//
// A write to the network costs as much as copying tens of KiB, and this way a rank that speaks for
// its site makes a few, and the others none. An empty block makes no parcel. The parcel of a
// long one only says that it will follow directly. Each rank thus learns which blocks come for it,
// which its own counts cannot tell it. See journal/collectives-between-machines.md.
#pragma once

#include "protocol/rank/collective/operation.h"

namespace sluice::collective {

// With uneven blocks, the answer does not depend on their lengths.
bool can_go_as_parcels(const Operation& op, const Blocks& input, const Blocks& output);
Step alltoall_as_parcels(Operation& op, const Blocks& input, const Blocks& output);

}  // namespace sluice::collective
