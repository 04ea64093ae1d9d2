// The link between two racks. While it is congested, each direction has a rate and a queue that
// drops at its tail, and all packets that cross share them.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "scenario.h"

namespace sluice::sim {

class Bottleneck {
 public:
  // The machines between which a stream of bytes flows: from, and to.
  using Path = std::pair<NodeId, NodeId>;

  Bottleneck(Timeline& timeline, const Scenario& scenario, Random random);

  bool separates(NodeId one, NodeId other) const;
  void congest(Duration length);

  // How long a packet that leaves this machine now takes to cross. Nothing if it is dropped.
  std::optional<Duration> admit(NodeId from, std::size_t payload_bytes, bool is_spared);
  // The same between any two machines. It is zero if they stand in one rack.
  std::optional<Duration> delay_of_datagram(NodeId from, NodeId to, std::size_t bytes) {
    return separates(from, to) ? admit(from, bytes, false) : 0s;
  }

  // Among millions of seeds, chance alone would now and then lose every attempt on some path for as
  // long as a fatal fault does. So a path whose links have got nowhere for several seconds is
  // spared further losses until they do.
  void on_link_loss(Path path);
  void on_link_progress(Path path) { starved_since_.erase(path); }
  bool spares(Path path) const;

  // Whether anything of the job's is in a queue, or was dropped and waits to be sent again.
  bool holds_traffic_up() const { return repairs_ > 0 || timeline_.now() < holds_until_; }
  void hold_up_until(Instant until) { holds_until_ = std::max(holds_until_, until); }
  void begin_repair() { ++repairs_; }
  void end_repair() { --repairs_; }

 private:
  struct Queue {
    struct Packet {
      Instant leaves_at;
      std::size_t room;
    };
    std::deque<Packet> packets;
    std::size_t room_taken = 0;
    Instant last_arrival{};
  };

  std::size_t room_for(std::size_t packet_bytes) const;
  void push(Queue& queue, std::size_t packet_bytes);
  void add_foreign_packets(Queue& queue, int loss_percent);

  Timeline& timeline_;
  const Scenario::Racks& racks_;
  const Delay latency_;
  Random random_;
  std::array<Queue, 2> queues_;  // by the sender's rack
  Instant congested_until_{};
  Instant holds_until_{};
  int repairs_ = 0;
  std::map<Path, Instant> starved_since_;
};

}  // namespace sluice::sim
