// Which scheduler's job this is, as far as that changes what a signal means.
#pragma once

#include <cstdlib>

namespace sluice {

// LSF ends a job with SIGINT, then SIGTERM, and then SIGKILL, each to all of its processes.
inline bool is_sigint_a_schedulers_stop() { return std::getenv("LSB_JOBID") != nullptr; }

// LSF sends it at the run limit, and Grid Engine before it kills a job that has -notify.
inline bool is_sigusr2_a_schedulers_warning() {
  return std::getenv("LSB_JOBID") != nullptr || std::getenv("SGE_TASK_ID") != nullptr;
}

}  // namespace sluice
