// `sluice run` inside a Slurm allocation, when it is given none of --nodes, --join, --local-nodes.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace sluice::cli {

// What --nodes, --node-id and --join would say.
struct SlurmPlace {
  std::string nodes;
  std::string node_id;
  std::string join;
};

// If srun has started this process on each of several nodes. Throws LaunchError.
std::optional<SlurmPlace> place_in_slurm_step();

// In a batch script or salloc's shell, how many nodes the allocation has. Anywhere else, 1.
int nodes_to_spread_over();

// Becomes an srun that runs `sluice` with these arguments on each of so many nodes.
[[noreturn]] void spread_over_slurm_allocation(int nodes, const std::vector<std::string>& arguments,
                                               const std::string& secret);

// "gpu[03-07,9],cpu1" begins with "gpu03".
std::string first_host_in(std::string_view list);

}  // namespace sluice::cli
