// What the search past a full pool may remember. A program that needs more only waits longer.
#pragma once

#include <cstddef>

namespace sluice {

// Only the simulator changes these, so that its small programs exceed them.
struct SearchLimits {
  // For the patterns that are being polled, and again for their offers. See
  // receiving/pattern_cache.h.
  std::size_t cached_patterns = 256;
  std::size_t cached_patterns_per_rank = 2;
  std::size_t patterns_per_back_tier = 32;
  // Of all channels together. See receiving/tag_hints.h.
  std::size_t tag_hints = 4096;
};

}  // namespace sluice
