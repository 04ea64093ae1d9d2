// The first step of a process that a rank has started in MPI_Init.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "os/file_descriptor.h"

namespace sluice::launch {

// Returns in a new process that is no child of the program's. The old one reports its pid and
// exits. Signals that the launcher passes on are meant for the program, which may need MPI to act
// on them.
template <class Report>
void leave_rank(const char* name, Report report) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  if (const pid_t child = os::checked(fork(), "making a process"); child != 0) {
    report(child);
    _exit(0);
  }
  prctl(PR_SET_NAME, name);
}

}  // namespace sluice::launch
