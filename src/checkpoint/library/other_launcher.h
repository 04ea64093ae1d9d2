// The process that the user has started, if that is not `sluice run`.
#pragma once

#include <sys/types.h>

namespace sluice::checkpoint {

// This rank's `mpiexec`, `mpirun` or `srun`. 0 if that is on another host, or hidden.
pid_t find_other_launcher();

}  // namespace sluice::checkpoint
