// `--local-nodes`: every machine of the job is an agent process here, on loopback.
#pragma once

#include "launch/node/node_supervisor.h"

namespace sluice::launch {

// Returns when no agent and no rank is left.
Ending run_local_nodes(const Launch& launch);

}  // namespace sluice::launch
