#include "os/ancestors.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <tuple>

#include "os/process_state.h"

namespace sluice::os {
namespace {

constexpr const char* kMark = "mark-of-a-sluice-rank";

// An orphan has no ancestor to look at, and may have lost its variables and descriptors. But it
// inherits limits, and Linux does not enforce that on file locks. So we set that one to a huge
// number, which holds the ids of the agent and the rank.
constexpr rlim_t kIds = rlim_t{1} << 24;
constexpr rlim_t kTag = 0x51ce;

rlim_t heirloom_base(pid_t agent) { return (kTag * kIds + agent) * kIds; }

}  // namespace

std::vector<pid_t> ancestors_of(pid_t process) {
  std::vector<pid_t> ancestors;
  while ((process = state_of(process).parent) != 0) ancestors.push_back(process);
  return ancestors;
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
  const FileDescriptor file(memfd_create(kMark, MFD_CLOEXEC));
  if (file) std::ignore = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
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

}  // namespace sluice::os
