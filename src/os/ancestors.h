// The processes above one, as far as /proc shows them.
#pragma once

#include <sys/types.h>

#include <vector>

namespace sluice::os {

std::vector<pid_t> ancestors_of(pid_t process);  // its parent first

// The launcher's child that is this process or an ancestor of it. 0 if there is none.
pid_t task_of(pid_t process, pid_t launcher);

// Whether it has mapped a job's shared memory, as agents do, and ranks from MPI_Init on.
bool has_mapped_shared_memory(pid_t process);

}  // namespace sluice::os
