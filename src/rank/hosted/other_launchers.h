// MPI_Init in a process that `sluice run` did not start, but Slurm or another MPI's mpiexec.
#pragma once

#include <optional>
#include <vector>

#include "rank/hosted/agent_line.h"
#include "rank/nearest_launcher.h"

namespace sluice {

// All that a rank of `sluice run` inherits, and what it can do without.
struct Admission {
  RankId id = 0;
  os::FileDescriptor segment;
  os::FileDescriptor agent_bell;
  std::optional<AgentLine> agent_line;
  std::vector<RankId> world_order;  // the ids, by world rank; empty if they are the same
  pid_t launcher = 0;               // an ancestor of all this machine's ranks
};

// Nothing if this process is on its own. If it is part of a job that Sluice cannot join, it ends,
// and one of the job's processes says why.
std::optional<Admission> join_other_launcher(Launcher nearest);

}  // namespace sluice
