// The time limits behind the failure promise: 9.5 s of silence is delay, 11.5 s is fatal.
#pragma once

#include "base/types.h"

namespace sluice {

// A pause looks up to one heartbeat longer than it was, and a healed link needs a moment to be
// dialled again. The limit leaves room for both.
inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);
inline constexpr Duration kSilenceLimit = std::chrono::milliseconds(10'900);

// How long a machine waits for a neighbour that it has never heard from.
inline constexpr Duration kFirstContactLimit = std::chrono::seconds(25);

}  // namespace sluice
