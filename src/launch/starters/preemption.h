// Slurm preempts a job that has a GraceTime by SIGTERM, and requeues it only if it is still running
// when that time is over. One that saves and exits has lost its machines, and was not stopped.
#pragma once

#include "launch/ending.h"

namespace sluice::launch {

// Whether the job is in its GraceTime. This asks Slurm, and waits a few seconds at most.
bool is_being_preempted();

// If SIGTERM has ended the job, this asks Slurm, and waits a few seconds at most.
void count_preemption_as_loss(const RunOptions& options, Ending& ending, Console& console);

}  // namespace sluice::launch
