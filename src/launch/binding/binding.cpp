#include "launch/binding/binding.h"

#include <dlfcn.h>
#include <hwloc.h>

#include <fmt/format.h>
#include <algorithm>
#include <cstdlib>
#include <memory>

#include "os/cpu_quota.h"

namespace sluice::launch {
namespace {

// One hardware thread, with the core and the nearest memory that it shares with others.
struct Processor {
  int cpu = 0;  // the kernel's number
  int core = 0;
  int numa_node = 0;
};

// hwloc is loaded on demand, so that a build can be copied to machines that lack it. Debian's
// static library would not do: it needs libudev, and loads plug-ins that need the shared one.
struct Hwloc {
  template <class Function>
  Function* find(const char* name) {
    void* const function = library ? dlsym(library, name) : nullptr;
    is_complete = is_complete && function;
    return reinterpret_cast<Function*>(function);
  }

  void* library = dlopen("libhwloc.so.15", RTLD_NOW | RTLD_LOCAL);
  bool is_complete = true;
#define SLUICE_FROM_HWLOC(name) \
  decltype(&hwloc_##name) name = find<decltype(hwloc_##name)>("hwloc_" #name)
  SLUICE_FROM_HWLOC(topology_init);
  SLUICE_FROM_HWLOC(topology_set_components);
  SLUICE_FROM_HWLOC(topology_load);
  SLUICE_FROM_HWLOC(topology_destroy);
  SLUICE_FROM_HWLOC(get_type_depth);
  SLUICE_FROM_HWLOC(get_obj_by_depth);
  SLUICE_FROM_HWLOC(bitmap_first);
#undef SLUICE_FROM_HWLOC
};

std::vector<Processor> ask_hwloc(const os::CpuSet& cpus) {
  // The plug-ins only look for devices. The ranks' environment has been copied by now.
  setenv("HWLOC_PLUGINS_PATH", "", 0);
  static const Hwloc hwloc;
  hwloc_topology_t topology = nullptr;
  if (!hwloc.is_complete || hwloc.topology_init(&topology) != 0) return {};
  const std::unique_ptr<hwloc_topology, decltype(hwloc.topology_destroy)> owner(
      topology, hwloc.topology_destroy);
  // This component visits every processor in turn, which is slow on a busy machine.
  hwloc.topology_set_components(topology, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  if (hwloc.topology_load(topology) != 0) return {};

  std::vector<Processor> processors;
  const int depth = hwloc.get_type_depth(topology, HWLOC_OBJ_PU);
  for (hwloc_obj_t unit = hwloc.get_obj_by_depth(topology, depth, 0); unit;
       unit = unit->next_cousin) {
    const int cpu = static_cast<int>(unit->os_index);
    if (!cpus.contains(cpu)) continue;
    const hwloc_obj* core = unit->parent->type == HWLOC_OBJ_CORE ? unit->parent : unit;
    processors.push_back({.cpu = cpu,
                          .core = hwloc.bitmap_first(core->cpuset),
                          .numa_node = hwloc.bitmap_first(unit->nodeset)});
  }
  return processors;
}

// The processors of the set, in an order in which neighbours are close to each other. On a machine
// without hwloc each processor counts as a core, and all of them as one NUMA node.
std::vector<Processor> describe_processors(const os::CpuSet& cpus) {
  std::vector<Processor> processors = ask_hwloc(cpus);
  if (std::ssize(processors) == cpus.size()) return processors;
  processors.clear();
  for (int cpu = 0; cpu < os::CpuSet::kCapacity; ++cpu) {
    if (cpus.contains(cpu)) processors.push_back({.cpu = cpu, .core = cpu});
  }
  return processors;
}

// Where each core's processors begin, and then the end of them all.
std::vector<std::size_t> core_starts(std::span<const Processor> processors, bool splits_cores) {
  std::vector<std::size_t> starts;
  for (std::size_t i = 0; i < processors.size(); ++i) {
    if (splits_cores || i == 0 || processors[i].core != processors[i - 1].core) starts.push_back(i);
  }
  starts.push_back(processors.size());
  return starts;
}

int count_cores(std::span<const Processor> processors) {
  return static_cast<int>(core_starts(processors, false).size()) - 1;
}

bool asks_for_threads(const Program& program) {
  return std::ranges::any_of(program.environment, [](const std::string& entry) {
    return entry.starts_with("OMP_NUM_THREADS=") && entry != "OMP_NUM_THREADS=1";
  });
}

// Gives each rank an equal share of consecutive cores, so that a rank with threads has all the
// cores that are left for it. With more ranks than cores it shares out hardware threads instead.
// kNuma widens each share to the NUMA nodes that it touches.
std::vector<os::CpuSet> share_out(std::span<const Processor> processors, int ranks, BindTo unit) {
  const std::vector<std::size_t> starts = core_starts(processors, ranks > count_cores(processors));
  const std::size_t places = starts.size() - 1;
  std::vector<os::CpuSet> shares(ranks);
  for (std::size_t rank = 0; rank < shares.size(); ++rank) {
    const std::size_t first = rank * places / ranks;
    const std::size_t end = std::max(first + 1, (rank + 1) * places / ranks);
    for (const Processor& own : processors.subspan(starts[first], starts[end] - starts[first])) {
      shares[rank].add(own.cpu);
      if (unit != BindTo::kNuma) continue;
      for (const Processor& other : processors) {
        if (other.numa_node == own.numa_node) shares[rank].add(other.cpu);
      }
    }
  }
  return shares;
}

}  // namespace

// By default ranks are bound only if there is exactly one for each core, and nothing suggests that
// they have threads or that the cores are others' too. Then binding can leave no core idle, even if
// a second job does the same on the same cores.
std::vector<os::CpuSet> bind_ranks(const RunOptions& options, std::span<const Program> programs,
                                   const AgentSetup& machine) {
  const JobShape& shape = options.job.shape;
  const int ranks = options.has_local_nodes() ? shape.ranks : shape.ranks_on(machine.self);
  const os::CpuSet cpus = os::CpuSet::allowed_to();
  if (options.bind_to == BindTo::kNone || (cpus.size() < 2 && options.cores_per_rank == 0))
    return {};
  if (!options.bind_to) {
    constexpr int kMostThreadsPerCore = 8;
    const bool may_fill_cores = ranks > 1 && ranks <= cpus.size() && cpus.size() % ranks == 0 &&
                                cpus.size() / ranks <= kMostThreadsPerCore;
    const bool shares_host = machine.nodes_on_host > 1 && !options.has_local_nodes();
    if (!may_fill_cores || shares_host || std::ranges::any_of(programs, asks_for_threads) ||
        os::cpu_quota().value_or(ranks) < ranks) {
      return {};
    }
  }
  std::vector<Processor> processors = describe_processors(cpus);
  if (const std::int64_t wanted = std::int64_t{ranks} * options.cores_per_rank) {
    if (wanted > count_cores(processors)) {
      refuse_usage(fmt::format("{} ranks with --cores-per-rank {} need {} cores, and have {} here",
                               ranks, options.cores_per_rank, wanted, count_cores(processors)));
    }
    processors.resize(core_starts(processors, false)[wanted]);
  }
  if (!options.bind_to && ranks != cpus.size() && ranks != count_cores(processors)) return {};

  const std::vector<os::CpuSet> shares =
      share_out(processors, ranks, options.bind_to.value_or(BindTo::kCore));
  const auto first =
      shares.begin() + (options.has_local_nodes() ? shape.first_rank(machine.self) : 0);
  return {first, first + shape.ranks_on(machine.self)};
}

}  // namespace sluice::launch
