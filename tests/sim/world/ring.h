// A bounded queue of packets, standing in for a ring in shared memory.
#pragma once

#include <algorithm>
#include <deque>

#include "program/user_memory.h"
#include "protocol/common/packet.h"

namespace sluice::sim {

struct Packet {
  PacketHeader header;
  ByteString payload;
};

class Ring {
 public:
  explicit Ring(std::size_t capacity) : capacity_(capacity) {}

  bool empty() const { return packets_.empty(); }
  const Packet& front() const { return packets_.front(); }
  bool has_room(std::size_t payload_bytes) const {
    return used_ + sizeof(PacketHeader) + payload_bytes <= capacity_;
  }
  bool is_filling() const { return 2 * used_ > capacity_; }
  bool is_quiet() const {
    return std::ranges::all_of(
        packets_, [](const Packet& packet) { return packet.header.urgency == Urgency::kQuiet; });
  }

  void push(Packet packet) {
    used_ += sizeof(PacketHeader) + packet.payload.size();
    packets_.push_back(std::move(packet));
  }
  Packet pop() {
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    used_ -= sizeof(PacketHeader) + packet.payload.size();
    return packet;
  }

 private:
  std::size_t capacity_;
  std::size_t used_ = 0;
  std::deque<Packet> packets_;
};

}  // namespace sluice::sim
