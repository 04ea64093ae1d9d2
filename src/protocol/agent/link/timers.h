// The lengths of time that a link goes by, apart from the user's silence limit.
#pragma once

#include "protocol/common/liveness.h"

namespace sluice::link {

using namespace std::chrono_literals;

// Sending: see framing/stream.h.

// A packet costs far more than the memory that it would free, so acknowledgements wait for a ride.
inline constexpr Duration kAcknowledgeAfter = 200ms;
// Some networks forget a path that is not used for half a minute, and are slow to find it again.
inline constexpr Duration kKeepAliveInterval = 12s;
// Frames that are sent after hearing nothing for so long say so.
inline constexpr Duration kDeafAfter = 2s;

// Judging: see health/health.h.

// How long a link waits before it asks: two heartbeats, and longer on a congested network.
inline constexpr Duration kMoment = 2 * kHeartbeatInterval;
inline constexpr Duration kCongestedMoment = 2500ms;
inline constexpr Duration kLongestWait = 2 * kCongestedMoment;
inline constexpr Duration kMissedKeepAlive = kKeepAliveInterval + 3s;
// Under congestion, or once a stall has outlasted any short fault, a connection is left to TCP for
// this much longer. Some kernels try shorter packets, but only after 3 to 5 s.
inline constexpr Duration kLeftAlone = 6s;
// A stall may exceed the silence limit by that much, and by its excuses. That leaves 5 of P6's 30 s
// for the news to spread.
inline constexpr Duration kMostExcusedStall = 8s;
// A sign of congestion holds for the first of these, and no stall is a failure before the second.
inline constexpr Duration kCongestionLasts = 1s;
inline constexpr Duration kAfterCongestion = 20s;
// But congestion that never ends must not hide a dead path for ever.
inline constexpr Duration kLongestStarvation = 5min;

// Asking: see health/pinger.h.

// Pings follow each other closely, to catch a short gap between two cuts. But they slow down with
// the round trip, and with the number of the machine's links that are in doubt.
inline constexpr Duration kShortestPingInterval = 20ms;
inline constexpr Duration kPingIntervalForEachLink = 5ms;
inline constexpr Duration kRoundTripLifetime = 10s;
// A firewall may drop all datagrams, so after this many the link also asks by dialling.
inline constexpr int kPingsBeforeDialling = 8;

// Dialling: see connecting/dialer.h.

inline constexpr Duration kDialInterval = 250ms;
inline constexpr Duration kUnhurriedDialInterval = 1s;
// Both ends may want a connection at once. One gives way, and waits longer once it has been called.
inline constexpr Duration kGiveWay = 20ms;
inline constexpr Duration kPeersDialTimeout = 100ms;
inline constexpr Duration kRestAfterSuccess = 5ms;  // a wire that breaks at once is no busy loop

}  // namespace sluice::link
