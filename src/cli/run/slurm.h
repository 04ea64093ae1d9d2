// `sluice run` inside a Slurm allocation, when it is given none of --nodes, --join, --local-nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/run_options.h"

namespace sluice::cli {

// What --nodes, --node-id and --join would say.
struct SlurmPlace {
  std::string nodes;
  std::string node_id;
  std::string join;
  std::string step;  // "JOB.STEP"
};

// sbatch and salloc pass on the variables of the step or node where they were called. Call it
// first.
void forget_the_submitters_step();

// If srun has started this process on each of several nodes. Throws LaunchError.
std::optional<SlurmPlace> place_in_slurm_step();

// Whether srun has started this very process, and so no other job in its step.
bool is_whole_slurm_step(bool joins_other_tasks);

// In a batch script or salloc's shell, how many nodes the allocation has. Anywhere else, 1.
int nodes_to_spread_over();

// Likewise, how many tasks it was asked for.
int tasks_of_allocation();

bool is_in_slurm_job();

// salloc's shell may be on another host, and Slurm sends its signals only to steps. But on a node
// that has no srun, as in a container, the job runs where it is.
bool needs_a_step_for_one_machine();

// Where the ports of this job or step begin.
std::uint16_t first_slurm_port();

// "gpu[03-07,9],cpu1" begins with "gpu03".
std::string first_host_in(std::string_view list);

}  // namespace sluice::cli
