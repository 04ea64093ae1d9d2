// `mpiexec` and `mpirun`: `sluice run`, under the flags that MPI users' scripts already have.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace sluice::cli {

// The arguments for `sluice run`, or nothing if it has printed help. Throws LaunchError.
std::optional<std::vector<std::string>> translate_mpiexec(
    const std::vector<std::string>& arguments);

}  // namespace sluice::cli
