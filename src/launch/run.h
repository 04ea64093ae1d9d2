// `sluice run`, in whichever of its three forms the options describe.
#pragma once

#include "agent/agent.h"
#include "launch/run_options.h"

namespace sluice::launch {

// For a job of one machine, which needs no join.
AgentSetup only_machine(const RunOptions& options);

// Runs the job and ends this process with its exit code. Throws if the job cannot start.
[[noreturn]] void run_job(const RunOptions& options);

}  // namespace sluice::launch
