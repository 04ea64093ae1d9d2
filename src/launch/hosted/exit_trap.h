// Lets a wrapper run all of its commands, and keeps it only from exiting with 0.
#pragma once

#include <sys/types.h>

namespace sluice::launch {

// It lasts until this process ends. Returns false, and has done nothing, if the wrapper has several
// threads or the system does not let us trace it.
//
// Only for a job that has failed. A traced process gets EINTR from calls that would never give it,
// and hangs whenever its tracer is stopped.
bool trap_successful_exit(pid_t wrapper);

}  // namespace sluice::launch
