// What an endpoint is doing at one moment, for those who look into a running job.
#pragma once

#include <algorithm>

#include "protocol/common/envelope.h"

namespace sluice {

inline constexpr RankId kNobody = -1;

// One of the peers on which something is pending, and how many there are.
struct PeerSample {
  RankId rank = kNobody;  // the lowest, or kAnySource
  std::int32_t count = 0;

  void add(RankId peer) {
    if (count++ == 0 || peer < rank) rank = peer;
  }
  auto operator<=>(const PeerSample&) const = default;
};

// Why a send has not completed. The later, the more it has to do with Sluice's limits.
enum class SendObstacle : std::int32_t {
  kNone,
  kUnmatched,  // synchronous, or too large for any buffer: it needs its receive
  kPoolFull,   // nonblocking, and its receiver has no room for it
  kAtLimit,    // blocking, and its copy does not fit under the send limit
};

struct EndpointStatus {
  std::uint64_t packets_sent = 0;
  std::uint64_t packets_received = 0;
  std::uint64_t pool_used_bytes = 0;
  std::int32_t held_channels = 0;
  bool pool_is_full = false;
  bool has_work = false;  // it has packets to send, awaits a recovery, or fetches a message
  std::uint16_t unused = 0;
  PeerSample receives;
  PeerSample sends;  // those that meet the obstacle
  SendObstacle obstacle = SendObstacle::kNone;
  RankId last_probed = kNobody;

  void add_send(RankId peer, SendObstacle met) {
    if (met > obstacle) sends = {};
    obstacle = std::max(obstacle, met);
    if (met == obstacle) sends.add(peer);
  }
};

}  // namespace sluice
