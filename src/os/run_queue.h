// Under a small CPU quota, or on an overloaded host, a thread can wait for a processor for longer
// than the silence limit. Its heartbeat then stops as if a signal had stopped the process, and only
// the kernel knows the difference. These ask it. Without /proc, they find nobody waiting.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace sluice::os {

// Whether the process is not stopped, and some thread of it runs or would if it had a processor.
bool has_runnable_thread(pid_t process);

// When this process began, in the kernel's ticks. It tells the process from any other that has its
// id, later or in another PID namespace.
std::uint64_t birth_of_this_process();
std::uint64_t birth_of(pid_t process);  // 0 if it cannot be read
bool is_still_running(pid_t process, std::uint64_t birth);

// Takes no lock and no memory.
bool is_first_thread_runnable(pid_t process, std::uint64_t birth);

// For a system call that waits on a lock of the kernel's, whose holder may itself be waiting for a
// processor. The kernel counts that as sleep.
void count_as_wait_for_processor(Duration time);

// For a processor, since the thread began.
std::optional<Duration> total_wait_of_this_thread();

// A thread that is preempted just as it goes to sleep is neither counted as waiting nor shown as
// runnable. So a pause is put down to starvation if it has, or closely follows, a wait of seconds.
inline constexpr Duration kLongWait = std::chrono::seconds(3);
inline constexpr Duration kCloselyAfterLongWait = std::chrono::seconds(10);

// Tells how much of a pause of the calling thread was spent in waiting for a processor.
class RunQueueLog {
 public:
  // Call it often. It reads the kernel's count four times a second at most.
  void update(Time now);
  // `then` must be no earlier than the last update but one. The answer counts from the last reading
  // before it, so it may be too high, but is never too low.
  Duration waited_since(Time then) const;

 private:
  struct Reading {
    Time taken_by{};
    Duration total{};  // as at the thread's birth, for a wait that comes before the first update
  };

  Reading older_;
  Reading newer_;
  Time long_wait_ended_ = Time::min();
};

}  // namespace sluice::os
