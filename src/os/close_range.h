#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "os/newer_linux.h"

namespace sluice::os {

// Not through close(), which tools intercept in the belief that all threads share one table.
inline void close_from_to(int first, int last) {
  if (first > last || syscall(kCloseRange, first, last, 0) == 0) return;
  const long end = std::min(last + 1L, sysconf(_SC_OPEN_MAX));
  for (long fd = first; fd < end; ++fd) syscall(SYS_close, fd);
}

inline void close_from(int first) { close_from_to(first, INT_MAX); }

}  // namespace sluice::os
