// Another launcher learns that the job has failed only from its ranks' exit codes. So a rank that
// calls exit(0), _exit(0) or quick_exit(0) in a failed job, or without MPI_Finalize, exits with 1
// instead. One that has outlived its filter (dead_filter.h) gets the code that SIGPIPE would have
// given, and one that was asked to stop gets 143, or 75 for a host's shutdown and 124 for the time
// limit.
#pragma once

#include "rank/attachment.h"

namespace sluice {

// Makes 143 of a later exit code of 0.
void exit_as_stopped();

// The first rule holds until this object's end, which only a successful MPI_Finalize brings.
class ExitCodeGuard {
 public:
  explicit ExitCodeGuard(const Attachment& attachment);
  ExitCodeGuard(const ExitCodeGuard&) = delete;
  ExitCodeGuard& operator=(const ExitCodeGuard&) = delete;
  ~ExitCodeGuard();
};

}  // namespace sluice
