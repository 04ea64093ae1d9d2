#pragma once

#include "base/types.h"

namespace sluice::os {

// How far this process's monotonic clock is ahead of its agent's. It is zero unless they are in
// different time namespaces. MPI_Init sets it once, before the library has any threads.
inline constinit Duration clock_lead{};

// Monotonic, and the same for an agent and its ranks. Setting the date does not move it.
inline Time now() { return std::chrono::steady_clock::now() - clock_lead; }

// Of the calling thread.
inline Duration time_on_processor() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace sluice::os
