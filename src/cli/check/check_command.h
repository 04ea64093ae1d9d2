// `sluice check`: a short job on two machines that verifies and times large messages.
#pragma once

#include <string>
#include <vector>

namespace sluice::cli {

// Throws LaunchError if the data did not take the path that was asked for. If the job itself fails,
// it has said why, and this process ends with its exit code.
void check_path(const std::vector<std::string>& arguments);

}  // namespace sluice::cli
