// How an agent and a rank read each other's heartbeat. A process that is only short of processor
// time cannot beat, so one that the kernel shows as runnable counts as having done so.
#pragma once

#include "base/types.h"
#include "os/clock.h"

namespace sluice::shm {

// `known` is the last answer. `heartbeat()` reads the word, which a stray store may have changed.
Time last_sign_of_life(Time known, auto heartbeat, auto is_runnable) {
  // The kernel is asked long before the limit, so that a wait and a short stop do not add up.
  constexpr Duration kOverdue = std::chrono::seconds(1);
  const auto read = [&] {
    const Time shown = heartbeat();
    if (shown > known && shown <= os::now()) known = shown;
    return known;
  };
  const Time now = os::now();
  if (now - read() <= kOverdue) return known;
  // It may just have had its turn, and gone back to sleep.
  return is_runnable() ? now : read();
}

}  // namespace sluice::shm
