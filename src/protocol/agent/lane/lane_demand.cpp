#include "protocol/agent/lane/lane_demand.h"

namespace sluice {

void LaneDemand::on_message(LaneName lane) {
  std::uint32_t& messages = peers_[lane.peer].messages[lane.number];
  if (messages < messages_to_open_ && ++messages == messages_to_open_) wanted_.push_back(lane);
}

// A lane that is not dialled has to earn its next chance, so this needs no timer.
void LaneDemand::advance(Time now, FunctionRef<bool(LaneName)> dial) {
  for (const LaneName lane : std::exchange(wanted_, {})) {
    Peer& peer = peers_[lane.peer];
    if (peer.dialling) {
      wanted_.push_back(lane);
      continue;
    }
    peer.messages[lane.number] = 0;
    if (now >= peer.paused_until && dial(lane)) peer.dialling = lane.number;
  }
}

void LaneDemand::on_failure(NodeId node, Time now) {
  constexpr Duration kShortestPause = std::chrono::milliseconds(5);
  // So a machine that refuses everybody is dialled about 25 times a second.
  const Duration longest =
      std::chrono::milliseconds(40) * std::max<std::int64_t>(std::ssize(peers_), 25);
  Peer& peer = peers_[node];
  if (now < peer.paused_until) return;  // its lanes tend to fail together
  peer.pause = std::clamp(4 * peer.pause, kShortestPause, longest);
  peer.paused_until = now + peer.pause;
}

}  // namespace sluice
