// What a restore could not use, and could not prove to be outdated: the remains of a checkpoint
// from which the job has gone back, and what a drained machine took along. They stay, unless they
// would make every commit fail for lack of room. Both calls are collective.
#pragma once

#include "checkpoint/library/job.h"

namespace sluice::checkpoint {

// After a restore, with this machine's shelves.
void find_leftovers(Job& job, std::span<const Path> shelves);
void let_leftovers_give_way(Job& job);

}  // namespace sluice::checkpoint
