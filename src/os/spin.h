// How long a thread that has a core to itself polls before it sleeps.
//
// Spinning saves a wake-up, which takes tens of microseconds, and far longer on a busy hypervisor.
// But beside another program a spinner loses whole time slices, where a sleeper would have
// preempted that program. So a thread gives up long spins when another thread has had its
// core. Waits of a few milliseconds are no reason by themselves: sleeping makes all waits longer,
// so a thread that went by those alone would never spin again. See
// journal/spinning-and-sessions.md.
//
// A long round trip is a reason, since no sleep can have caused it. Spins that mostly end in sleep
// save no wake-up, and a busy hypervisor makes it slower. See journal/distant-machines.md.
#pragma once

#include "base/types.h"
#include "os/preemption_watch.h"

namespace sluice::os {

class WaitHistory {
 public:
  // A packet wakes a sleeping rank by way of its agent, in 0.1 to 0.3 ms. After this spin that is a
  // few percent of the wait.
  static constexpr Duration kLongSpin = std::chrono::milliseconds(4);
  static constexpr Duration kLongSpinWhenCrowded = std::chrono::milliseconds(2);
  // Enough for a reply from another core, and over before the first yield.
  static constexpr Duration kShortSpin = std::chrono::microseconds(20);

  Duration spin_limit(Time now) const;
  // Whether it ended in the spin or in sleep.
  void on_wait(Duration length);
  void on_yield(Time began, Time ended);
  // Another thread has had the core for a time slice, in the middle of a spin.
  void on_crowded_out(Time now);

  Duration round_trip{};  // to the nearest machine, if that is known

 private:
  friend class Spin;

  PreemptionWatch preemptions_;
  Duration typical_wait_{};
  Duration crowding_{};
  Time crowded_until_{};
  Duration abstention_{};  // from long spins, after the latest yield that lost a time slice
  Time abstains_until_{};
};

// One wait. It enters the history when this is destroyed, so keep it through any sleep that
// follows.
class Spin {
 public:
  explicit Spin(WaitHistory& history) : history_(history) {}
  Spin(const Spin&) = delete;
  Spin& operator=(const Spin&) = delete;
  ~Spin();

  // Call it between looks that found nothing. False once it is time to sleep.
  bool goes_on(Time now);
  // For a spin that is cut short for some other reason.
  void give_up() { has_given_up_ = true; }
  bool has_given_up() const { return has_given_up_; }

 private:
  bool see(Time now);  // true if it has lost a time slice since the last call

  WaitHistory& history_;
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
