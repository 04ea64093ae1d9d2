#include "stopwatch/freeze_log.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace bench {
namespace {

constexpr double kShortestFreezeMs = 10;

FreezeLog::Priority take_best_priority() {
  const sched_param lowest_real_time{.sched_priority = 1};
  if (pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest_real_time) == 0) {
    return FreezeLog::Priority::kRealTime;
  }
  return setpriority(PRIO_PROCESS, gettid(), -20) == 0 ? FreezeLog::Priority::kRaised
                                                       : FreezeLog::Priority::kOrdinary;
}

}  // namespace

void FreezeLog::watch(const std::stop_token& stop) {
  priority_ = take_best_priority();
  for (double last = now_ms(); !stop.stop_requested();) {
    sleep_until(last + tick_ms_);
    const double now = now_ms();
    if (const Span late{last + tick_ms_, now}; late.length() > kShortestFreezeMs) {
      freezes_.push_back(late);
    }
    last = now;
  }
}

std::vector<Span> FreezeLog::finish() {
  thread_.request_stop();
  thread_.join();
  return std::move(freezes_);
}

}  // namespace bench
