#include "os/fatal_line.h"

#include <fmt/chrono.h>

namespace sluice::os {

std::string fatal_line(std::string_view cause) {
  return fmt::format("job-fatal error: {} [{:%Y-%m-%d %H:%M:%S} UTC]", cause,
                     fmt::gmtime(std::time(nullptr)));
}

}  // namespace sluice::os
