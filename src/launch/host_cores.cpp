#include "launch/host_cores.h"

#include "launch/net/sockets.h"
#include "os/cpu_set.h"

namespace sluice::launch {

HostCores HostCores::of_this_process() {
  HostCores cores{launch::boot_id(), {}};
  const os::CpuSet allowed = os::CpuSet::allowed_to();
  for (int cpu = 0; cpu < os::CpuSet::kCapacity; ++cpu) {
    if (!allowed.contains(cpu)) continue;
    cores.mask.resize(cpu / 64 + 1);
    cores.mask.back() |= std::uint64_t{1} << cpu % 64;
  }
  return cores;
}

bool HostCores::overlaps(const HostCores& other) const {
  if (boot_id != other.boot_id) return false;
  for (std::size_t word = 0; word < std::min(mask.size(), other.mask.size()); ++word) {
    if ((mask[word] & other.mask[word]) != 0) return true;
  }
  return mask.empty() || other.mask.empty();
}

}  // namespace sluice::launch
