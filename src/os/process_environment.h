// The environment with which another process was started.
#pragma once

#include <sys/types.h>

#include <fstream>
#include <optional>
#include <string>

namespace sluice::os {

// Nothing if it is not set, or if the process is hidden from us.
inline std::optional<std::string> variable_of(pid_t process, const std::string& name) {
  const std::string prefix = name + "=";
  std::ifstream environment("/proc/" + std::to_string(process) + "/environ");
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) return entry.substr(prefix.size());
  }
  return std::nullopt;
}

}  // namespace sluice::os
