// A PMIx launcher lets a task connect any number of times. The tasks' second programs, or the tools
// that their ranks start, would become a job, and find the first one's keys.
#pragma once

namespace sluice {

// Throws std::runtime_error with a line for the user if another MPI program of this task has been
// here. Call it before the launcher hears from us, so that the first one's job is left alone.
void claim_pmix_task();
bool is_pmix_task_claimed();

}  // namespace sluice
