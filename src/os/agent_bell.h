// The descriptor by which ranks wake an agent that waits in epoll, for edges.
//
// It is a timerfd, and not an eventfd, because that is rung by write(). If a program has put a
// file of its own in the bell's place (kept_descriptor.h), the calls here fail and leave it alone.
#pragma once

#include <sys/ioctl.h>
#include <sys/timerfd.h>

#include <cstdint>

#include "os/file_descriptor.h"

namespace sluice::os {

// TFD_IOC_SET_TICKS, whose header cannot be included beside the C library's.
inline constexpr unsigned long kSetTimerTicks = _IOW('T', 0, std::uint64_t);

inline FileDescriptor make_agent_bell() {
  return FileDescriptor(
      checked(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create"));
}

// Some kernels are built without the first call. The second is slower by a timer's interrupt.
inline bool ring_agent_bell(int bell) {
  const std::uint64_t ticks = 1;
  const itimerspec at_once{.it_value = {.tv_nsec = 1}};
  return ioctl(bell, kSetTimerTicks, &ticks) == 0 ||
         timerfd_settime(bell, 0, &at_once, nullptr) == 0;
}

}  // namespace sluice::os
