#include "launch/binding/topology.h"

#include <dlfcn.h>
#include <hwloc.h>

#include <cstdlib>
#include <memory>

namespace sluice::launch {
namespace {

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

}  // namespace

std::vector<Processor> describe_processors(const os::CpuSet& cpus) {
  std::vector<Processor> processors = ask_hwloc(cpus);
  if (std::ssize(processors) == cpus.size()) return processors;
  processors.clear();
  for (int cpu = 0; cpu < os::CpuSet::kCapacity; ++cpu) {
    if (cpus.contains(cpu)) processors.push_back({.cpu = cpu, .core = cpu});
  }
  return processors;
}

}  // namespace sluice::launch
