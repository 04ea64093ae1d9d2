// `--bind-to`: on which processors each rank may run. Only those that were given to `sluice run`
// are handed out.
#pragma once

#include <span>

#include "agent/agent.h"
#include "launch/process/program.h"

namespace sluice::launch {

// The processors for each rank of one machine. Empty if the ranks are not to be bound.
std::vector<os::CpuSet> bind_ranks(const RunOptions& options, std::span<const Program> programs,
                                   const AgentSetup& machine);

}  // namespace sluice::launch
