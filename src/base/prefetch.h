#pragma once

#include "base/types.h"

namespace sluice {

// Takes a cache line from the other cores ahead of a store. Without -mprfchw, the builtin would
// only ask for a shared copy. Every x86-64 processor accepts the instruction.
inline void prefetch_for_writing(const void* address) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

inline constexpr std::uint64_t kMostBytesPrefetched = 32 * kKiB;

inline void prefetch_message(ConstBytes data) {
  constexpr int kSecondLevel = 2;  // the first is too small for it and the program's data
  constexpr std::size_t kLineBytes = 64;
  for (std::size_t at = 0; at < data.size(); at += kLineBytes)
    __builtin_prefetch(&data[at], 0, kSecondLevel);
  asm volatile("");  // or GCC takes this function for one without effect, and drops its calls
}

}  // namespace sluice
