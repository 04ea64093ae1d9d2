// Sharing cores.
#pragma once

#include "base/types.h"

namespace sluice::os {

int usable_cores();

// Asks that the calling thread, which runs briefly, get its core soon after it wakes.
void prefer_prompt_wakeups();

// With a core to itself, a process polls for a while before it sleeps: waking up takes far longer.
class Spin {
 public:
  // It always yields in the end, because other programs may be using the cores after all, and the
  // awaited process be queued behind this one.
  explicit Spin(Duration yields_after = std::chrono::microseconds(25))
      : yields_after_(yields_after) {}
  // Call it between looks that found nothing. False once it is time to sleep.
  bool goes_on(Time now);

 private:
  Duration yields_after_;
  Time began_ = kNever;
};

inline void pause_in_spin() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace sluice::os
