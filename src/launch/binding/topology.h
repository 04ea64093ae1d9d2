// Which processors share a core, and which share their nearest memory.
#pragma once

#include <vector>

#include "os/cpu_set.h"

namespace sluice::launch {

struct Processor {
  int cpu = 0;  // the kernel's number
  int core = 0;
  int numa_node = 0;
};

// Those of the set, in an order in which neighbours are close to each other. On a machine without
// hwloc each processor counts as a core, and all of them as one NUMA node.
std::vector<Processor> describe_processors(const os::CpuSet& cpus);

}  // namespace sluice::launch
