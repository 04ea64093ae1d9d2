// The process that a keeper forks for an attempt: the machine's agent, and the parent of its ranks.
#pragma once

#include "launch/control/line.h"
#include "launch/node/node_supervisor.h"

namespace sluice::launch {

// It tells the keeper at the other end of the socket of a failure, of the outcome and of the
// report.
[[noreturn]] void become_kept_agent(const RunOptions& options, AgentSetup setup, Console& console,
                                    RankSessions& sessions, os::FileDescriptor to_keeper);

}  // namespace sluice::launch
