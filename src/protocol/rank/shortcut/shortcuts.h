// Lets small packets go straight from rank to rank as UDP datagrams, past both agents.
//
// A message through the agents is handled by four processes in turn, and with a rank on every core
// two of them have no core. That is most of the time of a dot product or a halo exchange. So two
// ranks that keep sending each other small messages open a *shortcut*.
//
// One agent also limits a collector: it receives every result for it, while the collector mostly
// waits. So a rank that many peers keep sending longer messages, its *feeders*, invites the first
// few to one-way shortcuts. Those tend to be the ones that send most. Its agent takes in the
// results of all the others, so the two share the intake.
//
// Nothing rests on a datagram's arrival. The sender keeps a copy until it is acknowledged, and at
// any doubt repeats it through the agents, whose path remains the reliable one. This class sits
// between an Endpoint and that path, for peers on other machines, and keeps the promise of a Port:
// every packet arrives exactly once and in order.
#pragma once

#include <memory>

#include "protocol/rank/shortcut/shortcut.h"

namespace sluice {

// A rank has one of these, which its port calls. It is not thread-safe, and runs under the same
// mutex as the endpoint. To send, the port calls reserve(), the payload is filled in, and commit()
// follows before any other call. The reserved memory is in the outbox or in a copy that this class
// keeps, and is valid only until then. To receive, the rank passes in the packets from other
// machines, whichever way they came. The sink gets those whose turn it is, and must not keep their
// payloads.
class Shortcuts {
 public:
  Shortcuts(const ShortcutConfig& config, ShortcutWire& wire)
      : config_(config), wire_(wire), tallies_(config.ranks), by_peer_(config.ranks) {}

  // As in Port.
  std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes);
  void commit(const PacketHeader& header);
  bool would_take(RankId destination, std::size_t payload_bytes) const {
    return by_peer_[destination] && by_peer_[destination]->would_take(payload_bytes);
  }

  // For every packet that the agents bring, and for whatever the socket receives. Both throw
  // ProtocolViolation, but never for a datagram that a stranger has made.
  void on_carried(const PacketHeader& header, ConstBytes payload, PacketSink sink);
  void on_datagram(ConstBytes datagram, PacketSink sink);

  // Call it at the deadline, and when ShortcutWire says so.
  void advance();
  Time deadline() const;

  const ShortcutCounters& counters() const { return counters_; }

 private:
  // Small messages to and from a peer, up to the number that qualifies it.
  struct Tally {
    std::uint8_t sent = 0;
    std::uint8_t received = 0;
    std::uint8_t fed = 0;  // the longer ones among those received
  };

  void count(const PacketHeader& header, std::uint8_t& messages) const;
  void count_received(const PacketHeader& header);
  bool is_mutual(RankId peer) const;
  bool qualifies(RankId peer) const;
  Shortcut& shortcut_to(RankId peer);
  bool make_place(bool is_one_way, Time now);

  const ShortcutConfig config_;
  ShortcutWire& wire_;
  ShortcutCounters counters_;
  std::vector<Tally> tallies_;
  std::vector<std::unique_ptr<Shortcut>> by_peer_;
  std::vector<Shortcut*> active_;
};

}  // namespace sluice
