// `--bind-to`: on which processors each rank may run. Only those that were given to `sluice run`
// are handed out.
#pragma once

#include <span>

#include "agent/agent.h"
#include "launch/binding/topology.h"
#include "launch/process/program.h"

namespace sluice::launch {

// Gives each rank an equal share of consecutive cores, so that a rank with threads has all the
// cores that are left for it. With more ranks than cores it shares out hardware threads instead.
// kNuma widens each share to the NUMA nodes that it touches.
std::vector<os::CpuSet> share_out(std::span<const Processor> processors, int ranks, BindTo unit);

// The processors for each rank of one machine. Empty if the ranks are not to be bound.
std::vector<os::CpuSet> bind_ranks(const RunOptions& options, std::span<const Program> programs,
                                   const AgentSetup& machine);

}  // namespace sluice::launch
