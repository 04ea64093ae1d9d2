#pragma once

#include "base/types.h"

namespace sluice::os {

// Monotonic, and the same for all processes of a machine. Setting the date does not move it.
inline Time now() { return std::chrono::steady_clock::now(); }

}  // namespace sluice::os
