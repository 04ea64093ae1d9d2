// What an endpoint needs of the world around it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"
#include "protocol/common/packet.h"
#include "protocol/common/walk.h"

namespace sluice {

// An endpoint must not touch shared memory, sockets or clocks, or the simulator could not run it.
// It gets all of that from a Port, which a real rank and the simulator each implement.
//
// The port promises that the packets from one rank to another arrive exactly once and in order. On
// the way one may only be trimmed, or be marked as late (see packet.h).
//
// It is called from inside the endpoint's methods, on the caller's thread. It must not wait for a
// peer, and must not call the endpoint. The memory that reserve() returns is the port's, and the
// endpoint may write to it only until commit().
class Port {
 public:
  virtual ~Port() = default;

  // A hint that a packet for this rank will be reserved in a moment.
  virtual void expect_packet(RankId /*destination*/, std::size_t /*payload_bytes*/) {}
  // Room for a packet's payload, which the caller fills and commits at once. Nothing if the path is
  // full or the job is stopped; the endpoint is then pumped again when that has changed.
  virtual std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes) = 0;
  virtual void commit(const PacketHeader& header) = 0;
  // Between those two, fills a long payload. A real port may know a faster way than a plain copy.
  virtual void fill(RankId /*destination*/, ConstBytes data, Bytes payload) {
    // Not std::ranges::copy, which GCC 12 turns into a loop over bytes if its source is const.
    std::copy_n(data.data(), data.size(), payload.begin());
  }
  // A port may gather packets until the rank waits or leaves its call. This sends them now.
  virtual void flush() {}

  // A payload is valid only while its packet is being handled. If this returns true, that one stays
  // valid until unpin(). It may be refused at any time, and must then be copied.
  virtual bool pin(ConstBytes /*payload*/) { return false; }
  virtual void unpin(ConstBytes /*payload*/) {}

  // A hint that packets for this rank are waiting to be read.
  virtual bool has_unread_packet() const { return false; }

  virtual bool is_local(RankId rank) const = 0;  // on this machine
  // Whether a rank on this machine is closed. False for others: their packets are trimmed later.
  virtual bool is_closed(RankId destination) const = 0;
  // Tells senders that unsolicited messages to this rank are being rejected.
  virtual void set_closed(bool closed) = 0;

  // A hint for the agent.
  virtual void show_walk(Walk /*walk*/) {}

  // Starts a recovery, which is answered by Endpoint::on_recovered.
  virtual void raise_alert(Time rejected_at) = 0;

  // Copies straight from another rank's memory. False if it is out of reach, or better pulled.
  virtual bool read_memory(RankId owner, std::uint64_t address, Bytes out) = 0;

  virtual Time now() const = 0;
};

}  // namespace sluice
