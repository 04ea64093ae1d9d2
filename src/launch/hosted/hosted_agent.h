// `sluice agent`: one machine's agent, for ranks that Slurm or MPICH's mpiexec has started.
#pragma once

#include <functional>

#include "launch/run_options.h"

namespace sluice::launch {

// Is given what the launcher decided, and adds what SLUICE_* says. Throws LaunchError.
using OptionReader = std::function<RunOptions(const JobShape&)>;

[[noreturn]] void run_hosted_agent(const OptionReader& read_options);

}  // namespace sluice::launch
