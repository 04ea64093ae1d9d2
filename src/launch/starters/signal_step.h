// Slurm gives its signals to a job's steps: a warning or a preemption to nobody else, and the
// SIGTERM at the end perhaps only to the batch script's shell as well. So a job that starts its
// ranks in another way gets a step that does nothing but pass them on.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

inline constexpr const char* kListenerCommand = "listen-to-slurm";

// For the command that the user has typed, before it adopts orphans. It does nothing where no such
// step is needed, and the job runs even if none can be had. The step ends with this process.
void have_slurms_signals_relayed(const RunOptions& options);
// It waits a moment for that, so that the script goes on without a step of ours.
void end_relay_of_slurms_signals();

// The step's task.
void listen_to_slurm();

}  // namespace sluice::launch
