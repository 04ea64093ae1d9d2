// `sluice run`, which is where to start reading this folder.
//
// It has three forms. A job of one machine goes straight to a NodeSupervisor (node/), which starts
// the ranks and runs their agent. With `--join`, each machine first learns the others' addresses
// (join/). With `--local-nodes`, this process forks a NodeSupervisor for each machine
// (local_nodes/). In a Slurm allocation, srun starts one with `--join` on each node (allocation/).
// Ranks that another launcher has started do not come this way; see hosted/.
#pragma once

#include "agent/agent.h"
#include "launch/run_options.h"

namespace sluice::launch {

// Puts our standard streams, signals and limits in order. Throws LaunchError.
void prepare_process();

// Machine 0 calls this before the job starts, so that the user hears at once of a report that
// cannot be written or of a port that is taken. It does away with an earlier job's report. Throws
// LaunchError.
void check_report_and_metrics(const RunOptions& options);

// For a job of one machine, which needs no join.
AgentSetup only_machine(const RunOptions& options);

// Runs the job and ends this process with its exit code. Throws if the job cannot start.
[[noreturn]] void run_job(const RunOptions& options);

}  // namespace sluice::launch
