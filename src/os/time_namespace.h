// Linux can give a process a monotonic clock of its own, which containers and CRIU make use of.
#pragma once

#include <optional>

#include "base/types.h"

namespace sluice::os {

// How far this process's monotonic clock is ahead of the kernel's own. Nothing if /proc does not
// say.
std::optional<Duration> time_namespace_offset();

}  // namespace sluice::os
