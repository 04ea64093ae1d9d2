#include "os/ancestors.h"

#include <fmt/format.h>

#include <fstream>

#include "os/process_state.h"

namespace sluice::os {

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

bool has_mapped_shared_memory(pid_t process) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/memfd:sluice ") != std::string::npos) return true;
  }
  return false;
}

}  // namespace sluice::os
