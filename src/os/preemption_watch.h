// A thread that finds a gap in its own time cannot tell from the clock who has had its core. If it
// was another thread, sleeping or moving helps. If it was the hypervisor, both make things worse.
// See journal/stolen-time.md.
#pragma once

#include <sys/resource.h>

#include <utility>

#include "base/types.h"

namespace sluice::os {

// A preemption does not prove who has caused a gap. An agent whose timer expires while the
// hypervisor has the core runs first afterwards, for a few microseconds.
class RunQueueWatch {
 public:
  RunQueueWatch();
  // Whether other threads have kept this one waiting since the last call, for more than such short
  // visits add up to. It reads a file, so call it only after a gap. Without /proc it is true.
  bool has_waited();

 private:
  Time read_at_;
  Duration total_;
};

// For one thread.
class PreemptionWatch {
 public:
  static constexpr Duration kShortestGap = std::chrono::milliseconds(1);

  // Call it at both ends of a gap. The second call tells whether the kernel has given the core to
  // another thread in it, or in the kShortestGap before it.
  bool was_preempted(Time now) {
    if (now - counted_at_ < kShortestGap) return false;
    counted_at_ = now;
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(count_, usage.ru_nivcsw) != usage.ru_nivcsw;
  }
  // After a gap in which it was preempted: whether that was for long.
  bool has_waited() { return run_queue_.has_waited(); }

 private:
  Time counted_at_{};
  std::int64_t count_ = 0;
  RunQueueWatch run_queue_;
};

}  // namespace sluice::os
