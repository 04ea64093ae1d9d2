// The join as every machine but machine 0 sees it.
#pragma once

#include "agent/agent.h"
#include "launch/run_options.h"

namespace sluice::launch {

// Calls machine 0 until it answers. Throws LaunchError if it refuses, or the time runs out.
AgentSetup join_as_guest(const RunOptions& options, os::EventLoop& loop);

}  // namespace sluice::launch
