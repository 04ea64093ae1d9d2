// A rank's channels, and the way out for their packets.
#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "protocol/common/packet_path.h"
#include "protocol/rank/base/port.h"
#include "protocol/rank/channel/deferred_copies.h"
#include "protocol/rank/channel/endpoint_config.h"
#include "protocol/rank/channel/inbound.h"
#include "protocol/rank/channel/outbound.h"
#include "protocol/rank/channel/output_turns.h"

namespace sluice {

enum class Lane : std::uint8_t { kProgram, kCollective };

inline Lane lane_of(ContextId context) { return static_cast<Lane>(context & 1); }

// What a rank knows about one peer on one lane, in each direction. Its size is constant: however
// much a peer has to send, the backlog stays with that peer.
struct Channel {
  Channel(RankId to, Lane on, const SentCounts& sent, const AcceptedCounts& accepted)
      : peer(to), lane(on), out(sent), in(accepted) {}

  // Whether its counts say all that there is to know. Any new state must be covered here.
  bool is_idle() const;

  const RankId peer;
  const Lane lane;
  std::uint64_t pins = 0;  // pointers that others keep to it, and that its state does not show
  Outbound out;
  Inbound in;

  // Its places in the lists of channels that other classes keep.
  ListHook<Channel> with_output{};     // Channels
  ListHook<Channel> unacknowledged{};  // Sender
  ListHook<Channel> held{};            // Episode
  ListHook<Channel> to_examine{};      // Search
  ListHook<Channel> awaiting_turn{};   // Search
};

// Owns the channels. Most pairs of ranks never talk, so a channel is made on first use. A rank
// that has very many retires the idle ones, and keeps only their counts until they are used again.
// That happens only as a packet arrives, and until then a channel stays at its address.
//
// The path to a peer may be full just when a packet is due, and a queue of such packets would have
// no bound. So a packet that is due is only noted in its channel's state, and the channel is listed
// with note_output(). Endpoint::pump() later has the Receiver and the Sender build the packets of
// each listed channel, and send() writes them straight into the port's memory.
class Channels {
 public:
  Channels(const EndpointConfig& config, Port& port)
      : port_(port),
        self_(config.self),
        counter_origin_(config.counter_origin),
        retires_beyond_(config.channels_never_retired),
        table_(2 * static_cast<std::size_t>(config.ranks)),
        deferred_(config.outbox, config.max_payload / 32 + 1) {}

  Channel& get(RankId peer, Lane lane) {
    const std::size_t index = index_of(peer, lane);
    SLUICE_CHECK(peer >= 0 && index < table_.size());
    std::unique_ptr<Channel>& channel = table_[index];
    if (!channel) make(peer, lane);
    return *channel;
  }

  // Call it for each packet that arrives. It spaces the sweeps so that each packet pays little.
  bool is_time_to_retire() {
    return in_use_.size() > retires_beyond_ && packets_until_sweep_-- == 0;
  }
  // Calls forget() for each channel just before it goes.
  void retire_idle(FunctionRef<void(Channel&)> forget);
  // The program's channels that have ever carried its messages are then all in use.
  void revive_those_that_have_sent();

  using OutputQueue = OutputTurns<Channel, &Channel::with_output>;
  void note_output(Channel& channel) {
    with_output_.include(channel, port_.is_local(channel.peer));
  }
  OutputQueue& with_output() { return with_output_; }

  // Sends one packet, whose payload is written by fill(). False if the path has no room.
  template <class Fill>
  bool send(Channel& channel, PacketHeader header, std::size_t payload_bytes, Fill fill) {
    return address_and_send(channel, header, payload_bytes, fill);
  }
  // A processor stalls when it copies fields that it has only just stored one by one. So this
  // completes the caller's own header, and does so well before the port reads it.
  template <class Fill>
  bool address_and_send(Channel& channel, PacketHeader& header, std::size_t payload_bytes,
                        Fill fill) {
    header.source = self_;
    header.destination = channel.peer;
    header.ack = channel.in.acks.next_expected();
    if (channel.lane == Lane::kCollective) header.flags |= kCollectiveLane;
    using enum PacketPath::Room::Answer;
    const auto room =
        first_path_ ? first_path_->reserve(channel.peer, payload_bytes) : PacketPath::Room{};
    const std::optional<Bytes> payload =
        room.answer == kDeclined ? reserve_in_port(channel.peer, payload_bytes) : room.payload;
    if (!payload || room.answer == kWait) return false;
    fill(*payload);
    room.answer == kDeclined ? port_.commit(header) : first_path_->commit(header);
    channel.in.acks.note_packet_sent(header.urgency);
    ++packets_sent_;
    return true;
  }

  // That path is then asked before the port, and sends whatever it hands on with the second.
  void try_first(PacketPath& path) { first_path_ = &path; }
  bool send_by_port(const PacketHeader& header, ConstBytes payload) {
    const std::optional<Bytes> room = reserve_in_port(header.destination, payload.size());
    if (!room) return false;
    std::copy_n(payload.data(), payload.size(), room->data());
    port_.commit(header);
    return true;
  }

  // Sends a packet with no payload if `due` is set, and then clears it. False if it is still due.
  template <class Due>
  bool send_if_due(Channel& channel, Due& due, const PacketHeader& header) {
    if (!due) return true;
    if (!send(channel, header)) return false;
    due = {};
    return true;
  }
  bool send(Channel& channel, const PacketHeader& header) {
    return send(channel, header, 0, [](Bytes) {});
  }
  // The same, as a SendPacket.
  auto sending_on(Channel& channel) {
    return [this, &channel](const PacketHeader& header) { return send(channel, header); };
  }

  DeferredCopies& deferred_copies() { return deferred_; }
  const Port& port() const { return port_; }
  std::uint64_t packets_sent() const { return packets_sent_; }
  const std::vector<const Channel*>& in_use() const { return in_use_; }

 private:
  struct Counts {
    SentCounts out;
    AcceptedCounts in;
  };

  static std::size_t index_of(RankId peer, Lane lane) {
    return 2 * static_cast<std::size_t>(peer) + static_cast<std::size_t>(lane);
  }
  [[gnu::cold]] void make(RankId peer, Lane lane);
  std::optional<Bytes> reserve_in_port(RankId destination, std::size_t payload_bytes) {
    const std::optional<Bytes> room = port_.reserve(destination, payload_bytes);
    if (room) deferred_.before_writing(*room);
    return room;
  }

  Port& port_;
  PacketPath* first_path_ = nullptr;
  RankId self_;
  std::uint32_t counter_origin_;
  std::size_t retires_beyond_;
  std::vector<std::unique_ptr<Channel>> table_;
  std::vector<const Channel*> in_use_;
  std::unordered_map<std::size_t, Counts> retired_;  // by their places in the table
  std::size_t packets_until_sweep_ = 0;
  DeferredCopies deferred_;
  OutputQueue with_output_;
  std::uint64_t packets_sent_ = 0;
};

}  // namespace sluice
