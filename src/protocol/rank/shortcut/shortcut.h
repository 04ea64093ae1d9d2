// The shortcut between this rank and one peer: which way each packet goes, and the copies from
// which lost datagrams are repeated.
//
// It is *open* while the peer is known to have read its socket since we last fell back on the
// agents. Only then do packets travel as datagrams. While it is closed, an occasional empty
// datagram asks the peer for that proof. So a blocked port, or a peer that is computing, costs one
// repeat and no more.
#pragma once

#include "protocol/rank/shortcut/arrivals.h"

namespace sluice {

struct ShortcutConfig {
  RankId self = 0;
  std::int32_t ranks = 1;
  link::Key key{};
  ShortcutLimits limits{};
  // If not, this rank keeps no record of its peers, and ignores their invitations.
  bool are_allowed = true;
};

struct ShortcutCounters {
  std::uint64_t packets = 0;  // sent as datagrams
  std::uint64_t repeats = 0;  // of those, sent again through the agents
};

inline bool is_collective_envelope(const PacketHeader& header) {
  return header.has(kCollectiveLane) && header.has(kRendezvous);
}

class Shortcut {
 public:
  Shortcut(const ShortcutConfig& config, RankId peer, ShortcutWire& wire,
           ShortcutCounters& counters);

  // As in Port. Only an active shortcut sends datagrams.
  std::optional<Bytes> reserve(std::size_t payload_bytes, Time now);
  void commit(const PacketHeader& header);
  // Whether a message of this size would now travel as a datagram.
  bool would_take(std::size_t payload_bytes) const {
    return is_open() && has_room_for(payload_bytes);
  }

  void on_setup(const PacketHeader& header);
  void on_carried(const PacketHeader& header, ConstBytes payload, PacketSink sink);
  void on_datagram(ConstBytes datagram, PacketSink sink);

  void advance(Time now);
  Time deadline() const;

  bool is_active() const { return is_active_; }
  void set_active(bool active) { is_active_ = active; }
  bool is_invited() const { return peer_address_.has_value(); }
  // Whether it was opened for a feeder, and its two ranks have not become partners since.
  bool is_one_way() const { return is_one_way_; }
  void set_one_way(bool one_way) { is_one_way_ = one_way; }
  // Gives the agents every packet that is in doubt, so that the next one may follow them there.
  // False if the outbox has no room for all of them.
  bool fall_back();
  bool is_idle(Time now) const { return copies_.empty() && now - used_at_ >= limits_.idle_after; }

 private:
  struct Copy {
    std::vector<std::byte> datagram;
    std::uint64_t number = 0;
    std::uint64_t serial = 0;  // 0 if it was never sent as a datagram
    Time made_at{};

    Bytes packet();
  };

  bool can_send_datagrams() const { return is_active_ && own_address_ && peer_address_; }
  bool is_open() const;
  bool has_room_for(std::size_t payload_bytes) const;
  bool transmit(Bytes datagram, std::uint64_t number, bool wants_answer);
  void carry(const PacketHeader& header);
  void drop_oldest_copy();
  void send_setup();
  void keep_in_touch();
  void answer_if_due(std::size_t packet_bytes);
  void on_news(const DatagramHeader& header);

  const ShortcutLimits& limits_;
  const RankId self_;
  const RankId peer_;
  ShortcutWire& wire_;
  ShortcutCounters& counters_;
  const DatagramMac sealer_;
  const DatagramMac verifier_;
  bool is_active_ = false;
  bool is_one_way_ = false;
  Time used_at_{};
  std::optional<DatagramAddress> own_address_;   // once the peer has been told of it
  std::optional<DatagramAddress> peer_address_;  // once we have

  // Sending.
  std::uint64_t next_number_;
  std::uint64_t carried_;
  std::uint64_t serial_ = 0;
  std::optional<Copy> reserved_;
  std::deque<Copy> copies_;
  std::size_t window_used_ = 0;
  std::uint32_t phase_of_copies_ = 0;
  bool is_falling_back_ = false;  // the outbox had no room for all the copies
  bool carried_a_quiet_packet_ = false;
  std::size_t longest_payload_;
  std::uint64_t heard_by_peer_ = 0;
  std::uint64_t must_be_heard_ = 1;
  std::uint32_t missed_by_peer_ = 0;
  Time suspended_until_{};
  Time asked_at_{};
  Duration asking_interval_{};

  // Receiving.
  Arrivals arrivals_;
  std::uint64_t heard_ = 0;
  std::uint32_t missed_ = 0;
  bool owes_answer_ = false;
  std::size_t unanswered_bytes_ = 0;  // of the peer's window
  Time unanswered_since_{};
};

}  // namespace sluice
