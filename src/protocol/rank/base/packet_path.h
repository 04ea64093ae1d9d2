// A way for packets to reach a rank on another machine, other than through the Port.
//
// The Port always works, but its packets pass through agents or lanes. A PacketPath is faster and
// promises less. It may decline a packet, and it may give up at any time, provided that it then
// gives back every packet that it does not know to have arrived. Routes numbers the packets of each
// pair of ranks, sends what comes back through the Port, and drops whatever arrives twice. So a
// path never has to know what has become of a packet, and it needs no agreement with its peer.
//
// A path must deliver only authentic packets, in the order in which it took them, and keep a
// bounded number. It must send nothing while the job is stopped, and the agent must be able to see
// what it has in flight, for a recovery's drain.
#pragma once

#include <cstring>
#include <optional>

#include "base/check.h"
#include "protocol/common/packet.h"

namespace sluice {

// Paths keep, carry and give back packets as a row of these, each followed by its payload.
struct NumberedPacket {
  std::uint32_t number = 0;  // counts all packets from its source to its destination, and wraps
  std::uint32_t payload_bytes = 0;
  PacketHeader header;

  // Takes the first off a row, and returns its payload. Throws ProtocolViolation.
  ConstBytes take_from(ConstBytes& row) {
    require_of_peer(row.size() >= sizeof *this, "packet that is cut short");
    std::memcpy(this, row.data(), sizeof *this);
    require_of_peer(payload_bytes <= row.size() - sizeof *this, "packet that is cut short");
    const ConstBytes payload = row.subspan(sizeof *this, payload_bytes);
    row = row.subspan(sizeof *this + payload_bytes);
    return payload;
  }
};

// Only Routes and the Endpoint call it. It calls Routes::deliver() only from receive().
class PacketPath {
 public:
  struct Room {
    bool is_declined = false;  // then all earlier packets have arrived, or have been given back
    std::optional<Bytes> payload{};  // nothing if the path is full; the rank is woken for room
  };

  virtual ~PacketPath() = default;

  // Two ranks have begun to answer each other's messages, and then have done so for a while.
  virtual void expect_conversation() = 0;
  virtual void on_conversation(RankId peer) = 0;

  // As in Port, for a peer that the path has named to Routes::set_offered().
  virtual Room reserve(RankId peer, std::size_t payload_bytes) = 0;
  virtual void commit(std::uint32_t number, const PacketHeader& header) = 0;
  // Gives back this peer's packets, and declines new ones for a while.
  virtual void make_way(RankId peer) = 0;

  // Every pump begins with the first, and ends with the second. Each does a bounded amount of work,
  // and returns whether it did any. They throw ProtocolViolation.
  virtual bool receive() = 0;
  virtual bool flush() = 0;
};

}  // namespace sluice
