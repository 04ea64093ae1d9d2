// The processes above one, as far as /proc shows them.
#pragma once

#include <sys/types.h>

#include <vector>

namespace sluice::os {

std::vector<pid_t> ancestors_of(pid_t process);  // its parent first

// These go by the names of the programs that start ranks.
bool is_slurmstepd(pid_t process);  // even if /proc hides it
bool is_launcher(pid_t process);
pid_t nearest_known_launcher();  // among this process's ancestors; 0 if there is none

enum class SlurmParent { kUnknown, kStep, kBatch, kSalloc };
SlurmParent nearest_slurm_parent();
// A batch script or salloc's shell. Any variables of a step are then those of the job's submitter.
bool is_in_a_slurm_jobs_own_shell();

// The launcher's child that is this process or an ancestor of it. 0 if there is none.
pid_t task_of(pid_t process, pid_t launcher);

// Shows this process's descendants that it has called MPI_Init. The mark outlasts MPI_Finalize.
void mark_as_rank(pid_t agent);
bool is_marked_as_rank(pid_t process);
// Whether a rank stands between this process and the launcher.
bool is_tool_of_a_rank(pid_t launcher);
// Whether this process descends from a rank of this agent, and has been orphaned since.
bool is_orphan_of_a_rank_of(pid_t agent);

}  // namespace sluice::os
