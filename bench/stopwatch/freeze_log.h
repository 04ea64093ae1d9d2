// Notices when the whole machine stands still, as a virtual machine does when its host is busy.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "stopwatch/clock.h"

namespace bench {

// A thread that never calls MPI wakes at every tick and notes when it is late. At real-time
// priority no rank can delay it, so only a freeze does. At a lower one it also logs waits for the
// core.
class FreezeLog {
 public:
  enum class Priority { kRealTime, kRaised, kOrdinary };

  explicit FreezeLog(double tick_ms)
      : tick_ms_(tick_ms), thread_([this](const std::stop_token& stop) { watch(stop); }) {}

  // Ends the thread.
  std::vector<Span> finish();
  [[nodiscard]] Priority priority() const { return priority_; }

 private:
  void watch(const std::stop_token& stop);

  double tick_ms_;
  std::vector<Span> freezes_;
  std::atomic<Priority> priority_ = Priority::kOrdinary;
  std::jthread thread_;
};

}  // namespace bench
