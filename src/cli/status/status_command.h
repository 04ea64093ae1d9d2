// `sluice status`
#pragma once

#include <string>
#include <vector>

namespace sluice::cli {

// Throws LaunchError.
void show_status(const std::vector<std::string>& arguments);

}  // namespace sluice::cli
