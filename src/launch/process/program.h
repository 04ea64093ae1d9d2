// The user's program, and the environment that all its ranks share.
#pragma once

#include "launch/run_options.h"

namespace sluice::launch {

struct Program {
  std::string path;
  std::vector<std::string> arguments;    // from argv[0]
  std::vector<std::string> environment;  // NAME=VALUE
};

// Throws LaunchError if there is no such program.
Program find_program(const RunOptions& options);

// Replaces any earlier value of that name.
void set_variable(std::vector<std::string>& environment, const std::string& assignment);

// Beside our own executable's folder, in the build and when installed.
std::string own_library_directory();

}  // namespace sluice::launch
