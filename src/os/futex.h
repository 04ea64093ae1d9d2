// Sleeping until a word changes that other processes may share, even one that is mapped read-only.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>

#include "base/types.h"

namespace sluice::os {

inline void futex_wait(const std::atomic<std::uint32_t>& word, std::uint32_t seen,
                       Duration at_most) {
  const std::int64_t ns = std::max(at_most, Duration{}).count();
  const timespec timeout{ns / 1'000'000'000, ns % 1'000'000'000};
  syscall(SYS_futex, &word, FUTEX_WAIT, seen, &timeout);
}

inline void futex_wake_all(const std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
}

}  // namespace sluice::os
