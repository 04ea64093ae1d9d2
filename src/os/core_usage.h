// Tells how many time slices a busy thread has lost to other programs. The clock alone cannot,
// since the thread may have computed, slept, or made way for another thread of its own process.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <ctime>

#include "base/types.h"

namespace sluice::os {

inline constexpr Duration kTimeSlice = std::chrono::milliseconds(2);

struct CoreUsage {
  Time at{};
  Duration process_time{};       // on any processor, of all threads
  std::int64_t preemptions = 0;  // of the one thread, as are the sleeps
  std::int64_t sleeps = 0;

  static CoreUsage of_calling_thread(Time now) {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    timespec time{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return {now, std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec),
            usage.ru_nivcsw, usage.ru_nvcsw};
  }

  std::int64_t slices_lost_since(const CoreUsage& earlier) const {
    const Duration elapsed = at - earlier.at;
    const Duration lost = elapsed - (process_time - earlier.process_time);
    // In a long computation, even the daemons of a quiet host take a few slices.
    if (sleeps != earlier.sleeps || 4 * lost < elapsed) return 0;
    return std::min<std::int64_t>(preemptions - earlier.preemptions, lost / kTimeSlice);
  }
};

}  // namespace sluice::os
