// A rank's channels, made on first use, and the way out for their packets.
#pragma once

#include <memory>
#include <vector>

#include "protocol/rank/base/port.h"
#include "protocol/rank/channel/channel.h"
#include "protocol/rank/channel/endpoint_config.h"

namespace sluice {

class Channels {
 public:
  Channels(const EndpointConfig& config, Port& port)
      : port_(port),
        self_(config.self),
        counter_origin_(config.counter_origin),
        table_(2 * static_cast<std::size_t>(config.ranks)) {}

  Channel& get(RankId peer, Lane lane) {
    const std::size_t index = 2 * static_cast<std::size_t>(peer) + static_cast<std::size_t>(lane);
    SLUICE_CHECK(peer >= 0 && index < table_.size());
    std::unique_ptr<Channel>& channel = table_[index];
    if (!channel) [[unlikely]] {
      channel = std::make_unique<Channel>();
      in_use_.push_back(channel.get());
      channel->peer = peer;
      channel->lane = lane;
      channel->in.next_sequence = channel->out.next_sequence = counter_origin_;
    }
    return *channel;
  }

  // Replies are never queued, only noted in their channel, so handling a packet needs no memory.
  using OutputQueue = IntrusiveList<Channel, &Channel::with_output>;
  void note_output(Channel& channel) { with_output_.include(channel); }
  OutputQueue& with_output() { return with_output_; }

  // Sends one packet, whose payload is written by fill(). False if the path has no room.
  template <class Fill>
  bool send(Channel& channel, PacketHeader header, std::size_t payload_bytes, Fill fill) {
    const std::optional<Bytes> payload = port_.reserve(channel.peer, payload_bytes);
    if (!payload) return false;
    fill(*payload);
    header.source = self_;
    header.destination = channel.peer;
    header.ack = on_wire(channel.in.next_sequence);
    if (channel.lane == Lane::kCollective) header.flags |= kCollectiveLane;
    port_.commit(header);
    channel.in.unacknowledged_slots = 0;
    if (channel.in.ack_due <= header.urgency) channel.in.ack_due.reset();
    ++packets_sent_;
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

  const Port& port() const { return port_; }
  std::uint64_t packets_sent() const { return packets_sent_; }
  const std::vector<const Channel*>& in_use() const { return in_use_; }

 private:
  Port& port_;
  RankId self_;
  std::uint32_t counter_origin_;
  std::vector<std::unique_ptr<Channel>> table_;
  std::vector<const Channel*> in_use_;
  OutputQueue with_output_;
  std::uint64_t packets_sent_ = 0;
};

}  // namespace sluice
