// How near a rank is to an overflow. What is on its way at one has to be drained, and is sent
// again, so the nearer it is, the less credit its machine gives.
#pragma once

#include <cstdint>

namespace sluice {

enum class PoolPressure : std::uint8_t {
  kLow,
  kHigh,      // a burst that is already on its way could fill the pool
  kCritical,  // the last few slots are filling, and the program is not there to free any
};

}  // namespace sluice
