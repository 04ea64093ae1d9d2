// Whether there are cores enough for processes to spin while they wait. A process that spins sees
// its message some microseconds sooner than one that sleeps, but only harms if another needs its
// core. See journal/rank-on-every-core.md.
#pragma once

#include <optional>

#include "shm/segment.h"

namespace sluice {

// The processes that compete for a host's cores.
struct HostLoad {
  int ranks = 0;
  int busy_agents = 0;  // none in a job of one machine
  int cores = 0;
  std::optional<double> quota;  // in cores

  // An agent would run beside the spinning ranks, not in place of one, and overdraw the quota. The
  // kernel then stops all of them for up to 100 ms.
  bool quota_forbids_polling() const {
    return quota && *quota < std::min(cores, ranks + busy_agents);
  }
  bool waiters_yield() const { return ranks > cores && !quota_forbids_polling(); }

  int spare_cores_of_an_agent() const {
    const int usable = quota ? std::min(cores, static_cast<int>(*quota)) : cores;
    return std::max(usable - ranks - busy_agents, 0) / std::max(busy_agents, 1);
  }

  shm::CoreSupply supply() const {
    if (quota_forbids_polling()) return shm::CoreSupply::kShort;
    if (ranks + busy_agents <= cores) return shm::CoreSupply::kForAll;
    return ranks <= cores ? shm::CoreSupply::kForRanks : shm::CoreSupply::kShort;
  }
};

}  // namespace sluice
