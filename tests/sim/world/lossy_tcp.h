// What a simulated kernel tells a TailWatch. Every fourth machine seems to lose segments all the
// time, and never to get an acknowledgement, so its writers nudge as often as they may.
#pragma once

#include "protocol/common/tail_watch.h"

namespace sluice::sim {

inline TcpState tcp_state_on(NodeId node, Time now) {
  if (node % 4 != 1) return {};
  return {
      .segments_lost = static_cast<std::uint32_t>(now.time_since_epoch() / std::chrono::seconds(1)),
      .has_unacknowledged = true};
}

}  // namespace sluice::sim
