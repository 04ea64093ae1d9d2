// What the launcher tells libsluice-checkpoint about which job, and which run of it, this is.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

// In the user's own command, so that a rerun can be told from another job.
void name_launch_for_checkpoints(RunOptions& options);
// Under `--join` each machine has drawn a run of its own. `origin` is the same on all of them.
void share_run_for_checkpoints(RunOptions& options, const std::string& origin);

}  // namespace sluice::launch
