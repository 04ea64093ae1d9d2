// A restart prints again what the lost attempt has printed. Nothing in a file or pipe tells us
// whether its reader takes that for results, so only the user can say that it is a log.
#pragma once

namespace sluice::launch {

// For a job with restarts whose user has declared nothing. Throws a LaunchError if the standard
// output, or a descriptor that the ranks inherit, could keep what they write.
void refuse_output_that_could_hold_results();

}  // namespace sluice::launch
