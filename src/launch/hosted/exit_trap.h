// Lets a wrapper run all of its commands, and keeps it only from exiting with 0.
#pragma once

#include <sys/types.h>

namespace sluice::launch {

// It lasts until this process ends. Only the wrapper's first thread is trapped. Returns false, and
// has done nothing, if the system does not let us trace it.
bool trap_successful_exit(pid_t wrapper);

}  // namespace sluice::launch
