// Chooses the few machines with which this one has the most to do, such as its halo neighbours.
// They get more standing credit, and a direct link in place of a relay.
//
// Traffic is counted in rounds: a pair completes one whenever a certain amount has gone each way.
// An incast goes one way only, and completes none. The first pairs to complete a round take the
// free places. After that, a pair displaces one that has been quiet while it completed three rounds
// of its own. So the places follow a program from one phase to the next, and yet stay put during an
// alltoall, in which every pair gets its turn.
#pragma once

#include <array>
#include <vector>

#include "base/function_ref.h"
#include "protocol/agent/flow/flow.h"

namespace sluice {

class HeavyPairs {
 public:
  HeavyPairs(const CreditLimits& limits, std::int32_t nodes)
      : limits_(limits), pairs_(nodes), places_(limits.heavy_pairs) {}

  void on_sent(NodeId peer, const PacketHeader& packet, std::size_t payload_bytes) {
    count(peer, pairs_[peer].sent, packet, payload_bytes);
  }
  void on_received(NodeId peer, const PacketHeader& packet, std::size_t payload_bytes) {
    count(peer, pairs_[peer].received, packet, payload_bytes);
  }
  // Names each peer that has lost its place or won one, the loser first.
  void advance(Time now, FunctionRef<void(NodeId)> on_changed);

  bool contains(NodeId peer) const { return pairs_[peer].is_heavy; }

 private:
  struct Pair {
    std::uint64_t sent = 0;  // in the current round
    std::uint64_t received = 0;
    Time last_round = Time::min();
    // The last two rounds that were not part of the same burst, the earlier one first.
    std::array<Time, 2> spaced_rounds{Time::min(), Time::min()};
    bool is_heavy = false;
  };
  struct Place {
    std::optional<NodeId> holder;
    Time safe_until = Time::min();
  };

  void count(NodeId peer, std::uint64_t& counter, const PacketHeader& packet,
             std::size_t payload_bytes);
  bool has_completed_round(const Pair& pair) const;
  Place* find_place(Time quiet_since, Time now);

  const CreditLimits& limits_;
  std::vector<Pair> pairs_;
  std::vector<Place> places_;
  std::vector<NodeId> completed_;
};

}  // namespace sluice
