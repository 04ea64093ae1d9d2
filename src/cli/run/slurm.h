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

// In a batch script or salloc's shell with several nodes, becomes an srun that runs `sluice run`
// with these arguments on each. Returns anywhere else.
void spread_over_slurm_allocation(int ranks, const std::vector<std::string>& arguments,
                                  const std::string& secret);

// "gpu[03-07,9],cpu1" begins with "gpu03".
std::string first_host_in(std::string_view list);

}  // namespace sluice::cli
