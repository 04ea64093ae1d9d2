// The command line of `sluice run`.
#pragma once

#include <string>
#include <vector>

#include "launch/run_options.h"

namespace sluice::cli {

// `arguments` follow "run". Returns nothing if it has printed help. Throws LaunchError.
std::optional<launch::RunOptions> parse_run_command(std::vector<std::string> arguments);

// For an agent that has no command line: the defaults, and what SLUICE_* says.
launch::RunOptions options_from_environment(const JobShape& shape);

}  // namespace sluice::cli
