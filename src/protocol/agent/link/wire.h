// The two sides of the link layer: byte streams below it, and whole records above it.
#pragma once

#include <optional>
#include <string_view>

#include "base/types.h"
#include "protocol/common/tail_watch.h"

namespace sluice {

// Byte streams that may be reset, stall, be corrupted or come from strangers.
// No call here calls back into the links.
class Wire {
 public:
  virtual ~Wire() = default;
  // Until this call, only the first contacts are dialled: see lifecycle/machine_list.h.
  virtual void learn_address(NodeId /*peer*/, std::string_view /*address*/) {}
  // Answered later by LinkSet::on_connected, on_refused or on_closed, or never.
  virtual ConnectionId dial(NodeId peer) = 0;
  // The handshake has shown who is at the other end.
  virtual void identify(ConnectionId /*connection*/, NodeId /*peer*/) {}
  // Returns how much was taken. After a short write, LinkSet::on_writable follows.
  virtual std::size_t write(ConnectionId connection, std::span<const ConstBytes> pieces) = 0;
  // It reaches the peer's LinkSet::on_datagram once, late, twice or never. Links work on a wire
  // that carries none, at the price of more dials.
  virtual void send_datagram(NodeId /*peer*/, ConstBytes /*datagram*/) {}
  // Frames that are not across yet may be dropped.
  virtual void close(ConnectionId connection) = 0;
  virtual void fill_random(Bytes out) = 0;
  // How much the longest packet of this connection carries.
  virtual std::size_t packet_bytes(ConnectionId /*connection*/) const { return 1448; }
  // Whether the peer's kernel has yet to acknowledge some.
  virtual bool has_packets_in_flight(ConnectionId /*connection*/) const { return false; }
  // A wire that does not know gets no nudges.
  virtual TcpState tcp_state(ConnectionId /*connection*/) const { return {}; }
  // How long ago any came, even one that is out of order or has no bytes.
  virtual std::optional<Duration> age_of_last_packet(ConnectionId /*connection*/) const {
    return std::nullopt;
  }
  // For all that the process has open.
  virtual std::size_t descriptor_limit() const { return SIZE_MAX; }
};

// Connections that go round a dead path, as records of other links: see detour/detours.h. These two
// calls are like the Wire's.
class DetourWire {
 public:
  static constexpr ConnectionId kFirstDetour = ConnectionId{1} << 63;  // above any of the Wire's

  virtual ~DetourWire() = default;
  virtual std::size_t write(ConnectionId connection, std::span<const ConstBytes> pieces) = 0;
  virtual void close(ConnectionId connection) = 0;
};

// Connections that share the links' wire and port, but belong to no link. A call about a connection
// that is not one of theirs does nothing.
class LinkGuests {
 public:
  virtual ~LinkGuests() = default;
  // A caller has said hello. False if that is not an authentic hello of a guest.
  virtual bool adopt(ConnectionId connection, ConstBytes hello, Time now) = 0;
  virtual void on_connected(ConnectionId connection) = 0;
  virtual void on_bytes(ConnectionId connection, ConstBytes bytes) = 0;
  virtual void on_writable(ConnectionId connection) = 0;
  virtual void on_closed(ConnectionId connection) = 0;
  virtual std::optional<std::size_t> most_bytes_to_read(ConnectionId connection) const = 0;
};

// These may call LinkSet::open and append.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // One or more whole records, back to back, exactly once and in the order of their appending.
  // They lie at any alignment, and only until this returns.
  virtual void on_records(NodeId peer, ConstBytes records, Time now) = 0;
  // A frame is about to leave for that peer in any case, so a short record can ride along for free.
  virtual void on_frame_leaving(NodeId /*peer*/) {}
  // The first time that the link is authenticated, and again after each rest.
  virtual void on_link_up(NodeId peer) = 0;
  // The peer has been silent, or has taken no data, past the limit. Reported once. The text follows
  // the peer's name, as in "was silent for 20.0 s".
  virtual void on_link_lost(NodeId peer, std::string_view what_happened, Time now) = 0;
  // Asked when this machine wakes from a pause: how much of it was no stop, but a wait for a turn.
  virtual Duration waited_for_processor_since(Time /*then*/) const { return {}; }
  // A short fault of a link of the tree has just ended. Every other machine should be told, and
  // pass it to LinkSet::note_outage().
  virtual void on_outage(Duration /*length*/) {}
  // The link would take a detour, if one were found: see LinkSet::dial_detour(). Rounds count from
  // 0.
  virtual void on_path_stalled(NodeId /*peer*/, int /*round*/, Time /*now*/) {}
};

}  // namespace sluice
