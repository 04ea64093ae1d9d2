// This machine's name, as `hostname` gives it.
#pragma once

#include <unistd.h>

#include <array>
#include <string>

namespace sluice::os {

inline std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

}  // namespace sluice::os
