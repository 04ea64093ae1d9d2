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

// In a batch script or salloc's shell, how many nodes the allocation has. Anywhere else, 1.
int nodes_to_spread_over();

// In salloc's shell, which by default stays on the host where salloc was typed.
bool is_outside_own_allocation();

// Has srun run `sluice` with these arguments on each of so many nodes, and ends with that job.
[[noreturn]] void spread_over_slurm_allocation(const launch::RunOptions& options, int nodes,
                                               const std::vector<std::string>& arguments,
                                               const std::string& secret);

// Whether this is one of the processes that were started in that way. The ranks must not think so.
bool take_srun_mark_from_environment();

// "gpu[03-07,9],cpu1" begins with "gpu03".
std::string first_host_in(std::string_view list);

}  // namespace sluice::cli
