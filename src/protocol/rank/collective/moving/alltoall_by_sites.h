// An alltoall of equal blocks, in which a rank sends each site one message, and not one to each of
// its ranks.
//
// The ranks of a site first swap blocks, so that each has all that the site sends to its own place
// in the other sites. It then sends each of those ranks a bundle. So with L ranks in each of S sites
// a rank sends L + S messages instead of L * S, and each byte still crosses between machines once.
#pragma once

#include "protocol/rank/collective/operation.h"

namespace sluice::collective {

// Whether one site's bundles of such blocks fit in the scratch space.
bool can_bundle_by_sites(const Operation& op, std::uint64_t block_bytes);

// All ranks must give the same `most_bytes`, for which can_bundle_by_sites() holds, even if their
// blocks differ. It decides the rounds. The input may be the output.
Step alltoall_by_sites(Operation& op, const Blocks& input, const Blocks& output,
                       std::uint64_t most_bytes);

}  // namespace sluice::collective
