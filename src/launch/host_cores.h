// The processors that one machine of a job may use. Several machines may run on one host, as
// containers do. They compete for cores only if these overlap.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace sluice::launch {

struct HostCores {
  static HostCores of_this_process();

  bool overlaps(const HostCores& other) const;
  auto operator<=>(const HostCores&) const = default;

  std::string boot_id;
  std::vector<std::uint64_t> mask;  // empty if the kernel does not say, which counts as all
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostCores, boot_id, mask)

}  // namespace sluice::launch
