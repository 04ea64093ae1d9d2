// Sharing cores.
#pragma once

#include "base/types.h"

namespace sluice::os {

int usable_cores();

// Asks that the calling thread, which runs briefly, get its core soon after it wakes.
void prefer_prompt_wakeups();

inline void pause_in_spin() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace sluice::os
