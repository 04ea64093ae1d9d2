#include "os/ancestors.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>
#include <tuple>

#include "os/process_state.h"

namespace sluice::os {
namespace {

constexpr const char* kMark = "mark-of-a-sluice-rank";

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
void mark_as_rank() {
  const FileDescriptor file(memfd_create(kMark, MFD_CLOEXEC));
  if (file) std::ignore = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, file.get(), 0);
}

bool is_marked_as_rank(pid_t process) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    if (line.find(kMark) != std::string::npos) return true;
  }
  return false;
}

}  // namespace sluice::os
