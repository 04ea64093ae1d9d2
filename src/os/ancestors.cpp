#include "os/ancestors.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <fstream>
#include <tuple>

#include "os/hidden_slurmstepd.h"
#include "os/process_state.h"

namespace sluice::os {
namespace {

constexpr std::array kParentsOfRanks{
    "sluice",          "sluice-agent",    "mpiexec",        "mpirun",  "mpiexec.sluice",
    "mpirun.sluice",   "hydra_pmi_proxy", "mpirun.openmpi", "orterun", "orted",
    "mpiexec.openmpi", "prterun",         "prted"};

constexpr const char* kMark = "mark-of-a-sluice-rank";

// An orphan has no ancestor to look at, and may have lost its variables and descriptors. But it
// inherits limits, and Linux does not enforce that on file locks. So we set that one to a huge
// number, which holds the ids of the agent and the rank.
constexpr rlim_t kIds = rlim_t{1} << 24;
constexpr rlim_t kTag = 0x51ce;

rlim_t heirloom_base(pid_t agent) { return (kTag * kIds + agent) * kIds; }

// The title is "slurmstepd: [12.0]" for srun's tasks, and "slurmstepd: [12.batch]" for a script.
std::optional<std::string> step_of_slurmstepd(pid_t process) {
  const std::string name = name_of(process);
  if (name.empty()) return step_of_hidden_slurmstepd(process);
  if (name != "slurmstepd") return std::nullopt;
  std::string title;
  std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", process)), title, ']');
  return title.substr(title.rfind('.') + 1);
}

}  // namespace

std::vector<pid_t> ancestors_of(pid_t process) {
  std::vector<pid_t> ancestors;
  while ((process = state_of(process).parent) != 0) ancestors.push_back(process);
  return ancestors;
}

bool is_slurmstepd(pid_t process) { return step_of_slurmstepd(process).has_value(); }

bool is_launcher(pid_t process) {
  const std::optional<std::string> step = step_of_slurmstepd(process);
  if (!step) return std::ranges::count(kParentsOfRanks, name_of(process)) > 0;
  return !step->empty() && std::isdigit(static_cast<unsigned char>(step->back())) != 0;
}

SlurmParent nearest_slurm_parent() {
  std::vector<pid_t> ancestors = ancestors_of(getpid());
  // A process that has made itself a daemon has lost its own.
  if (const char* const task = std::getenv("SLURM_TASK_PID")) {
    std::ranges::copy(ancestors_of(std::atoi(task)), std::back_inserter(ancestors));
  }
  for (const pid_t ancestor : ancestors) {
    if (name_of(ancestor) == "salloc") return SlurmParent::kSalloc;
    if (const std::optional<std::string> step = step_of_slurmstepd(ancestor))
      return step == "batch" ? SlurmParent::kBatch : SlurmParent::kStep;
  }
  return SlurmParent::kUnknown;
}

bool is_in_a_slurm_jobs_own_shell() {
  if (!std::getenv("SLURM_JOB_ID")) return false;
  const SlurmParent parent = nearest_slurm_parent();
  return parent == SlurmParent::kBatch || parent == SlurmParent::kSalloc;
}

pid_t nearest_known_launcher() {
  const std::vector<pid_t> ancestors = ancestors_of(getpid());
  const auto found = std::ranges::find_if(ancestors, is_launcher);
  return found == ancestors.end() ? 0 : *found;
}

pid_t task_of(pid_t process, pid_t launcher) {
  for (const pid_t ancestor : ancestors_of(process)) {
    if (ancestor == launcher) return process;
    process = ancestor;
  }
  return 0;
}

// The mark is a mapping of an empty file. Without it a tool is only refused, so errors are ignored.
void mark_as_rank(pid_t agent) {
  // It is never unmapped, and a process may have only so many mappings.
  [[maybe_unused]] static const bool is_mapped = [] {
    const FileDescriptor file(memfd_create(kMark, MFD_CLOEXEC));
    return file && mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0) != MAP_FAILED;
  }();
  rlimit locks{};
  if (agent == 0 || getrlimit(RLIMIT_LOCKS, &locks) != 0) return;
  locks.rlim_cur = heirloom_base(agent) + getpid();
  setrlimit(RLIMIT_LOCKS, &locks);
}

// A rank that has become another program keeps the limit, and that program is no tool.
bool is_orphan_of_a_rank_of(pid_t agent) {
  rlimit locks{};
  if (getrlimit(RLIMIT_LOCKS, &locks) != 0 || locks.rlim_cur - heirloom_base(agent) >= kIds) {
    return false;
  }
  const auto rank = static_cast<pid_t>(locks.rlim_cur % kIds);
  return rank != getpid() && std::ranges::count(ancestors_of(getpid()), rank) == 0;
}

bool is_marked_as_rank(pid_t process) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(kMark) != std::string::npos) return true;
  }
  return false;
}

bool is_tool_of_a_rank(pid_t launcher) {
  std::vector<pid_t> ancestors = ancestors_of(getpid());
  ancestors.erase(std::ranges::find(ancestors, launcher), ancestors.end());
  return std::ranges::any_of(ancestors, is_marked_as_rank);
}

}  // namespace sluice::os
