// An alltoall of equal blocks, in which a rank sends each site one message, and not one to each of
// its ranks.
//
// The ranks of a site first swap blocks, so that each has all that the site sends to its own place
// in the other sites. It then sends each of those ranks a bundle. So with L ranks in each of S
// sites a rank sends L + S messages instead of L * S, and each byte still crosses between machines
// once.
#pragma once

#include "protocol/rank/collective/operation.h"

namespace sluice::collective {

// All ranks agree on the first of these, whatever their arguments.
bool has_sites_worth_bundling(const Operation& op);
bool are_worth_bundling_by_sites(const Operation& op, const Blocks& blocks);

// The ranks must know that all their blocks have one length. The input may be the output.
Step alltoall_by_sites(Operation& op, const Blocks& input, const Blocks& output);

}  // namespace sluice::collective
