// Where the job's secret comes from. It is never an option's value, which `ps` would show.
#pragma once

#include <string>

namespace sluice::cli {

// Removes SLUICE_SECRET, so that neither the ranks nor /proc have it. Empty if it was not set.
std::string take_secret_from_environment();

// Without the line's end. Throws LaunchError.
std::string read_secret_file(const std::string& path);

}  // namespace sluice::cli
