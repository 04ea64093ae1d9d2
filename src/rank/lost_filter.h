// Lets a program write its checkpoint although the signal that asked for it has killed its filter.
//
// A scheduler signals every process of a job. In `./program | tee log` that kills `tee`, and the
// program's next line would kill it with SIGPIPE. So once `sluice run` has had such a signal, that
// write only fails, and the agent is told so that the job does not end with 0. At any other time,
// and for any other pipe, SIGPIPE kills as usual. A program's own choice for SIGPIPE is left alone.
#pragma once

#include "rank/attachment.h"

namespace sluice {

// There is one in a process, from MPI_Init to MPI_Finalize. What it sets up lasts until the exit,
// since a program may save its results after MPI_Finalize.
class LostFilterGuard {
 public:
  explicit LostFilterGuard(const Attachment& attachment);
  LostFilterGuard(const LostFilterGuard&) = delete;
  LostFilterGuard& operator=(const LostFilterGuard&) = delete;
  ~LostFilterGuard();
};

}  // namespace sluice
