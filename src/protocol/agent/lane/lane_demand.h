// Decides when to dial a lane. One is wanted once its ranks have sent enough messages through the
// agents. Hundreds of machines may want lanes to a collector that has no slot left, and some paths
// never keep a lane for long. So each peer is dialled once at a time, and ever more seldom while
// that comes to nothing.
#pragma once

#include <vector>

#include "base/function_ref.h"
#include "protocol/lane/lane_limits.h"

namespace sluice {

struct LaneName {
  NodeId peer = 0;
  std::int32_t number = 0;

  bool operator==(const LaneName&) const = default;
};

class LaneDemand {
 public:
  LaneDemand(std::int32_t nodes, std::uint32_t messages_to_open)
      : messages_to_open_(messages_to_open), peers_(nodes) {}

  void on_message(LaneName lane);
  // `dial` returns false if the lane cannot be dialled just now.
  void advance(Time now, FunctionRef<bool(LaneName)> dial);

  bool is_dialling(LaneName lane) const { return peers_[lane.peer].dialling == lane.number; }
  void on_dial_ended(NodeId peer) { peers_[peer].dialling.reset(); }
  // A dial has failed, or a lane has closed soon after it opened.
  void on_failure(NodeId peer, Time now);
  // If the two dials of a lane cross, one is refused. That is no reason to hold back the other
  // lanes.
  void on_dialled_by(NodeId peer) { peers_[peer].paused_until = {}; }
  void on_success(NodeId peer) { peers_[peer].pause = {}; }

 private:
  struct Peer {
    std::array<std::uint32_t, kMostLanesToAPeer> messages{};
    std::optional<std::int32_t> dialling;
    Duration pause{};
    Time paused_until{};
  };

  std::uint32_t messages_to_open_;
  std::vector<Peer> peers_;
  std::vector<LaneName> wanted_;
};

}  // namespace sluice
