#pragma once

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

}  // namespace sluice
