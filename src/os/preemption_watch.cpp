#include "os/preemption_watch.h"

#include "os/clock.h"
#include "os/run_queue.h"

namespace sluice::os {

RunQueueWatch::RunQueueWatch()
    : read_at_(now()), total_(total_wait_of_this_thread().value_or(Duration{})) {}

bool RunQueueWatch::has_waited() {
  constexpr Duration kShortestSlice = std::chrono::microseconds(500);
  constexpr int kVisitsTakeOnePartIn = 64;  // an agent's ticks take up to 1%
  const std::optional<Duration> total = total_wait_of_this_thread();
  if (!total) return true;
  const Time since = std::exchange(read_at_, now());
  const Duration visits = (read_at_ - since) / kVisitsTakeOnePartIn;
  return *total - std::exchange(total_, *total) >= visits + kShortestSlice;
}

}  // namespace sluice::os
