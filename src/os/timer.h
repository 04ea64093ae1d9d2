// A timer that an epoll set can wait for.
#pragma once

#include <sys/timerfd.h>

#include "base/types.h"
#include "os/file_descriptor.h"

namespace sluice::os {

inline FileDescriptor open_timer() {
  return FileDescriptor(checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create"));
}

// It goes off once, or never if `delay` is zero. False if the descriptor is no longer a timer.
inline bool set_timer(int timer, Duration delay) {
  constexpr std::chrono::seconds kSecond(1);
  const itimerspec once{.it_value = {delay / kSecond, (delay % kSecond).count()}};
  return timerfd_settime(timer, 0, &once, nullptr) == 0;
}

}  // namespace sluice::os
