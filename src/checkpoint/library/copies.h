// The second copies of the newest checkpoint: where they go, and making them again. All of this is
// collective.
#pragma once

#include "checkpoint/library/job.h"

namespace sluice::checkpoint {

// Each rank's, or 0 if there is no checkpoint.
std::vector<std::uint64_t> sizes_of_newest(const Job& job);
// What this machine needs for its copies of pieces of those sizes, beyond the files that it reuses.
std::uint64_t growth_by_copies(const Job& job, std::span<const std::uint64_t> sizes);

// These set job.holders: after a restore, and before each commit's copies. Those go to another rack
// for as long as its machines have room to spare, and the job says so if they cannot.
void choose_holders(Job& job);
void fit_holders(Job& job, std::span<const std::uint64_t> sizes);

// Gives each of the holders the copy that it lacks. Returns the first trouble.
std::string copy_again(const Job& job, std::span<const RankId> holders);
void copy_again_or_say(const Job& job, std::span<const RankId> holders);

// Gives every piece a copy on a machine that stays, or two, as far as there are such. Returns why
// some piece may have none.
std::string move_copies_off(const Job& job, std::span<const NodeId> leaving, bool wants_two);

}  // namespace sluice::checkpoint
