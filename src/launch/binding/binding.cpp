#include "launch/binding/binding.h"

#include <algorithm>

#include "os/cpu_quota.h"

namespace sluice::launch {
namespace {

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

}  // namespace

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

// By default ranks are bound only if there is exactly one for each core, and nothing suggests that
// they have threads or that the cores are others' too. Then binding can leave no core idle, even if
// a second job does the same on the same cores.
std::vector<os::CpuSet> bind_ranks(const RunOptions& options, std::span<const Program> programs,
                                   const AgentSetup& machine) {
  const JobShape& shape = options.job.shape;
  const int ranks = options.local_nodes ? shape.ranks : shape.ranks_on(machine.self);
  const os::CpuSet cpus = os::CpuSet::allowed_to();
  if (options.bind_to == BindTo::kNone || cpus.size() < 2) return {};
  if (!options.bind_to) {
    constexpr int kMostThreadsPerCore = 8;
    const bool may_fill_cores = ranks > 1 && ranks <= cpus.size() && cpus.size() % ranks == 0 &&
                                cpus.size() / ranks <= kMostThreadsPerCore;
    const bool shares_host = machine.nodes_on_host > 1 && !options.local_nodes;
    if (!may_fill_cores || shares_host || std::ranges::any_of(programs, asks_for_threads) ||
        os::cpu_quota().value_or(ranks) < ranks) {
      return {};
    }
  }
  const std::vector<Processor> processors = describe_processors(cpus);
  if (!options.bind_to && ranks != cpus.size() && ranks != count_cores(processors)) return {};

  const std::vector<os::CpuSet> shares =
      share_out(processors, ranks, options.bind_to.value_or(BindTo::kCore));
  const auto first = shares.begin() + (options.local_nodes ? shape.first_rank(machine.self) : 0);
  return {first, first + shape.ranks_on(machine.self)};
}

}  // namespace sluice::launch
