// Containers and batch systems often limit a job's processor time while letting it see every core.
#pragma once

#include <filesystem>
#include <optional>

namespace sluice::os {

// How many cores' worth of time this process's control groups allow, under version 1 or 2. Nothing
// if they set no limit. Tests give a root folder of their own.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");

}  // namespace sluice::os
