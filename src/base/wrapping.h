// Comparing counters that wrap around.
#pragma once

#include <concepts>
#include <cstdint>
#include <type_traits>

namespace sluice {

// A busy job wraps a 32-bit counter only after hours. So such counters start here in every job, and
// a mistake shows in the first minutes of a test. See journal/endurance.md.
inline constexpr std::uint32_t kCounterOrigin = -16'384U;

// The two must be less than half of the counter's range apart.
template <std::unsigned_integral Counter>
constexpr bool precedes(Counter a, Counter b) {
  return static_cast<std::make_signed_t<Counter>>(a - b) < 0;
}

}  // namespace sluice
