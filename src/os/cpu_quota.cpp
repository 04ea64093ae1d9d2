#include "os/cpu_quota.h"

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

namespace sluice::os {
namespace {

using std::filesystem::path;

bool lists_cpu(const std::string& controllers) {
  return ("," + controllers + ",").find(",cpu,") != std::string::npos;
}

// A line of /proc/self/cgroup is ID:CONTROLLERS:PATH. Version 2 names no controllers.
std::optional<path> own_group(const path& root, bool is_version_2) {
  std::ifstream groups(root / "proc/self/cgroup");
  std::string id, controllers, group;
  while (std::getline(groups, id, ':') && std::getline(groups, controllers, ':') &&
         std::getline(groups, group)) {
    if (is_version_2 ? controllers.empty() : lists_cpu(controllers)) return group;
  }
  return std::nullopt;
}

// No limit is written as "max" in version 2, and as -1 in version 1.
std::optional<double> quota_of(const path& folder, bool is_version_2) {
  double time = 0;
  double period = 0;
  if (is_version_2) {
    std::ifstream(folder / "cpu.max") >> time >> period;
  } else {
    std::ifstream(folder / "cpu.cfs_quota_us") >> time;
    std::ifstream(folder / "cpu.cfs_period_us") >> period;
  }
  return time > 0 && period > 0 ? std::optional(time / period) : std::nullopt;
}

}  // namespace

std::optional<double> cpu_quota(const path& root) {
  std::optional<double> least;
  std::ifstream mounts(root / "proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    // ID PARENT DEVICE MOUNTED-GROUP MOUNT-POINT ... - TYPE SOURCE OPTIONS
    std::istringstream stream(line);
    const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
    if (words.size() < 10) continue;
    const std::string& type = words[words.size() - 3];
    const bool is_version_2 = type == "cgroup2";
    if (!is_version_2 && !(type == "cgroup" && lists_cpu(words.back()))) continue;
    const std::optional<path> group = own_group(root, is_version_2);
    if (!group) continue;

    // A container may have only its own part of the hierarchy mounted. A limit on any group from
    // there down to ours applies.
    path folder = root / path(words[4]).relative_path();
    for (const path& step : "." / group->lexically_relative(words[3])) {
      if (step == "..") break;
      folder /= step;
      if (const auto quota = quota_of(folder, is_version_2)) {
        least = std::min(*quota, least.value_or(*quota));
      }
    }
  }
  return least;
}

}  // namespace sluice::os
