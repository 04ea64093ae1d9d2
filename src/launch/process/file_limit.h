// The limit on open files. We may need far more than the usual 1,024; ranks keep the user's.
#pragma once

#include <sys/resource.h>

#include <cstddef>

namespace sluice::launch {

// The limit that this process was started with.
inline const rlimit& original_file_limit() {
  static const rlimit original = [] {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    return limit;
  }();
  return original;
}

// Raises the soft limit to the hard one, and returns it.
inline std::size_t raise_file_limit() {
  const rlimit& original = original_file_limit();
  const rlimit raised{original.rlim_max, original.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : original.rlim_cur;
}

}  // namespace sluice::launch
