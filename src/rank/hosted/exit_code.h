// Another launcher learns that the job has failed only from its ranks' exit codes. So a rank that
// calls exit(0) in a failed job, or without MPI_Finalize, exits with 1 instead.
#pragma once

#include "rank/attachment.h"

namespace sluice {

// It holds from the making of this object to its end, which only a successful MPI_Finalize brings.
class ExitCodeGuard {
 public:
  explicit ExitCodeGuard(const Attachment& attachment);
  ExitCodeGuard(const ExitCodeGuard&) = delete;
  ExitCodeGuard& operator=(const ExitCodeGuard&) = delete;
  ~ExitCodeGuard();
};

}  // namespace sluice
