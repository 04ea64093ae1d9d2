// How a thread waits where there are more threads than cores.
//
// It cannot spin. But if it sleeps at once, a job of short steps spends most of its time on
// wake-ups, while cores stand idle. So it first polls for a little while, and offers its core to
// the others between looks. That harms where waits are long: each look costs a switch, and a core
// that yields takes no work from its neighbours. See journal/crowded-hosts.md.
#pragma once

#include <sched.h>

#include <algorithm>

#include "base/function_ref.h"
#include "os/clock.h"

namespace sluice::os {

class Yielding {
 public:
  static constexpr Duration kLongest = std::chrono::microseconds(300);
  static constexpr Duration kLongWait = std::chrono::milliseconds(1);

  // Yields until `is_over`, or else calls `sleep` once.
  void wait(FunctionRef<bool()> is_over, FunctionRef<void()> sleep) {
    const Time began = now();
    while (!is_over()) {
      const Time looked = now();
      if (looked - began >= limit(looked)) {
        sleep();
        break;
      }
      sched_yield();
      on_yield(looked, now());
    }
    on_wait(now() - began);
  }

  // How long the next wait should yield before it sleeps.
  Duration limit(Time now) const {
    return typical_wait_ < kLongWait && now >= abstains_until_ ? kLongest : Duration{};
  }
  // Whether it ended in a yield or in sleep.
  void on_wait(Duration length) {
    constexpr int kWaitsRemembered = 4;
    typical_wait_ +=
        (std::min(length, kWaitsRemembered * kLongWait) - typical_wait_) / kWaitsRemembered;
  }
  // Beside a thread that computes, a yield loses a time slice where a sleeper would have preempted.
  // One such loss holds up the whole job, so if it recurs the tries soon become rare.
  void on_yield(Time began, Time ended) {
    using namespace std::chrono_literals;
    if (ended - began < kLongWait) return;
    const bool has_recurred = began < abstains_until_ + 250ms;
    abstention_ = has_recurred ? std::min<Duration>(16 * abstention_, 8s) : 32ms;
    abstains_until_ = ended + abstention_;
  }

 private:
  Duration typical_wait_{};
  Duration abstention_{};
  Time abstains_until_{};
};

}  // namespace sluice::os
