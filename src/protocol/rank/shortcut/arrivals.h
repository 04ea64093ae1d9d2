// The receiving end of a shortcut: merges one peer's datagrams with its packets from the agents.
//
// Both ends number the packets from the setup packet on, whichever way they travel. One that comes
// through the agents is always the next, unless it is a repeat, because its sender first repeats
// every earlier one that is in doubt. A datagram may be early, and then waits here.
#pragma once

#include <deque>
#include <vector>

#include "protocol/common/datagram.h"
#include "protocol/rank/shortcut/shortcut_wire.h"

namespace sluice {

// A repeat shows the low bits of its number. The receiver can be ahead of it by at most as many
// packets as its sender keeps copies of, since later datagrams wait for the repeat to arrive.
inline constexpr std::uint32_t kMostUnacknowledged = 32;
inline constexpr std::uint8_t kRepeatBit = 0x80;

class Arrivals {
 public:
  explicit Arrivals(std::uint32_t counter_origin)
      : accepted_(counter_origin), carried_(counter_origin) {}

  void on_carried(PacketHeader header, ConstBytes payload, PacketSink sink);
  // `packet` is a header and its payload. It is dropped if more than `window_bytes` would wait.
  void on_datagram(const DatagramHeader& header, ConstBytes packet, std::size_t window_bytes,
                   PacketSink sink);

  std::uint64_t accepted() const { return accepted_; }

 private:
  struct Early {
    DatagramHeader header;
    std::vector<std::byte> packet;
  };

  // False if it must wait.
  bool settle(const DatagramHeader& header, ConstBytes packet, PacketSink sink);
  void settle_early(PacketSink sink);

  std::uint64_t accepted_;
  std::uint64_t carried_;
  std::deque<Early> early_;
  std::size_t early_bytes_ = 0;
};

}  // namespace sluice
