// What a Port promises: packets between two ranks arrive once, in order, and at worst trimmed or
// marked as late.
// A fault in the fabric or the links shows here, close to its cause.
#pragma once

#include <deque>
#include <string>
#include <unordered_map>

#include "world/ring.h"

namespace sluice::sim {

struct World;

std::string describe_packet(const Packet& packet);

class PathCheck {
 public:
  explicit PathCheck(World& world) : world_(world) {}

  void on_sent(const Packet& packet);
  void on_delivered(const Packet& packet);
  // P5: what the machines have been given and not yet delivered stays within their credit.
  void on_submitted(const Packet& packet);

 private:
  std::deque<Packet>& path_of(const PacketHeader& header);

  World& world_;
  std::uint64_t bytes_in_fabric_ = 0;
  std::unordered_map<std::uint64_t, std::deque<Packet>> paths_;
};

}  // namespace sluice::sim
