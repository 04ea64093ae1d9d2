// How long a thread that has a core to itself polls before it sleeps.
//
// Spinning saves a wake-up of some tens of microseconds. That is most of a short wait, and nothing
// beside a long one. Nor is it free: on a virtual machine it takes processor time from the host's
// network, and beside another program each yield loses a whole time slice, where a sleeper would
// have preempted that program. So a thread spins for long only while its own waits show that it
// pays.
#pragma once

#include "base/types.h"

namespace sluice::os {

class WaitHistory {
 public:
  static constexpr Duration kLongSpin = std::chrono::milliseconds(2);
  // Enough for a reply from another core, and over before the first yield.
  static constexpr Duration kShortSpin = std::chrono::microseconds(20);

  Duration spin_limit(Time now) const;
  // Whether it ended in the spin or in sleep.
  void on_wait(Duration length);
  void on_yield(Time began, Time ended);

 private:
  Duration typical_wait_{};
  Duration abstention_{};  // from long spins, after the latest yield that lost a time slice
  Time abstains_until_{};
};

// One wait. It enters the history when this is destroyed, so keep it through any sleep that
// follows.
class Spin {
 public:
  // It always yields in the end, because other programs may be using the cores after all, and the
  // awaited process be queued behind this one.
  explicit Spin(WaitHistory& history, Duration yields_after = std::chrono::microseconds(25))
      : history_(history), yields_after_(yields_after) {}
  Spin(const Spin&) = delete;
  Spin& operator=(const Spin&) = delete;
  ~Spin();

  // Call it between looks that found nothing. False once it is time to sleep.
  bool goes_on(Time now);
  // For a spin that is cut short for some other reason.
  void give_up() { has_given_up_ = true; }
  bool has_given_up() const { return has_given_up_; }

 private:
  WaitHistory& history_;
  Duration yields_after_;
  Time began_ = kNever;
  Time last_seen_ = kNever;
  bool has_given_up_ = false;
};

inline void pause_in_spin() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace sluice::os
