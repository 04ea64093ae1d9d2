#pragma once

#include <cxxabi.h>

namespace sluice::os {

// Under LD_AUDIT or dlopen(), a thread gets a library's thread-local variables from malloc() when
// it first uses one, and the process aborts if that fails. This fetches ours, and those that an
// exception needs, so that the calling thread can later report a lack of memory.
inline void allocate_thread_variables() {
  static thread_local void* volatile exceptions = nullptr;
  if (!exceptions) exceptions = abi::__cxa_get_globals();
}

}  // namespace sluice::os
