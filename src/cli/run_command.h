// The command line of `sluice run`.
#pragma once

#include <string>
#include <vector>

#include "launch/run_options.h"

namespace sluice::cli {

// `arguments` follow "run". Returns nothing if it has printed help. Throws LaunchError.
std::optional<launch::RunOptions> parse_run_command(std::vector<std::string> arguments);

}  // namespace sluice::cli
