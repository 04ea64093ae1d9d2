// Passing data down a tree.
#pragma once

#include "protocol/collective/operation.h"
#include "protocol/collective/tree.h"

namespace sluice::collective {

// Receives `data` from the parent, if there is one, and sends it to the children.
Step spread(Operation& op, View data, int parent, const Branches& children);
// The same, but each piece goes on as soon as it is here.
Step spread_in_pieces(Operation& op, View data, const Pipeline& pipeline);
// A broadcast, as a part of another operation.
Step spread_from(Operation& op, View data, int root);

}  // namespace sluice::collective
