// The command line of `sluice run`.
#pragma once

#include <string>
#include <vector>

#include "launch/run_options.h"

namespace sluice::cli {

struct RunRequest {
  std::vector<std::string> arguments;  // those that follow "run"
  // What follows "sluice" in a line that asks for the same again, for srun to run on every node.
  std::vector<std::string> as_typed;

  // Only mpiexec can say the rest.
  std::vector<launch::AppContext> applications;  // in place of PROGRAM
  std::optional<int> ranks_per_machine;          // -ppn
  std::optional<int> default_ranks_per_machine;  // for a line without -n
  bool stays_here = false;  // the hosts were named, so a Slurm allocation is not used
};

// Returns nothing if it has printed help. Throws LaunchError.
std::optional<launch::RunOptions> parse_run_command(const RunRequest& request);

// A number of ranks, as the value of `option`. Throws LaunchError.
int read_rank_count(const std::string& option, const std::string& text);

// For an agent that has no command line: the defaults, and what SLUICE_* says.
launch::RunOptions options_from_environment(const JobShape& shape);

}  // namespace sluice::cli
