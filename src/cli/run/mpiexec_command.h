// `mpiexec` and `mpirun`: `sluice run`, under the flags that MPI users' scripts already have.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/run/run_command.h"

namespace sluice::cli {

// Returns nothing if it has printed help. Throws LaunchError.
std::optional<RunRequest> translate_mpiexec(const std::vector<std::string>& arguments);

}  // namespace sluice::cli
