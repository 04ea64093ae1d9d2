// Comparing counters that wrap around.
#pragma once

#include <concepts>
#include <type_traits>

namespace sluice {

// The two must be less than half of the counter's range apart.
template <std::unsigned_integral Counter>
constexpr bool precedes(Counter a, Counter b) {
  return static_cast<std::make_signed_t<Counter>>(a - b) < 0;
}

}  // namespace sluice
