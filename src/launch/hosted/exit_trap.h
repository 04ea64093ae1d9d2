// Lets a wrapper run all of its commands, and keeps it only from exiting with 0.
#pragma once

#include <sys/types.h>

#include <functional>

namespace sluice::launch {

// It lasts until this process ends. Only the wrapper's first thread is trapped. Returns false, and
// has done nothing, if the system does not let us trace it.
//
// This is for a job that has failed. A traced process makes its system calls many times more
// slowly, gets EINTR from some that would never give it, and cannot become a setuid program.
bool trap_successful_exit(pid_t wrapper);

// For a job that is sound so far. The wrapper is traced only while it sleeps in a wait for a child,
// which tracing does not disturb. When it wakes, it is let go before it can do anything, unless
// `is_due` says that it must now be trapped as above. Another thread asks that, until this process
// ends. It must also say so once the wrapper has ended, since its id may then be another's.
void trap_successful_exit_when(std::function<bool()> is_due, pid_t wrapper);

}  // namespace sluice::launch
