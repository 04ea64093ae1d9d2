// Getting a matched message's bytes into its receive, wherever they are. None of it uses the pool.
#pragma once

#include "protocol/channel/channels.h"

namespace sluice {

class Delivery {
 public:
  Delivery(Port& port, Channels& channels, RankCounters& counters)
      : port_(port), channels_(channels), counters_(counters) {}

  void from_packet(ReceiveRequest& receive, const Envelope& envelope, ConstBytes data);
  // The data is still with the sender. It is read from there, or else pulled in chunks.
  void from_sender(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id,
                   std::uint64_t address);
  void complete(ReceiveRequest& receive, const Envelope& envelope);

  void on_chunk(Channel& channel, const PacketHeader& header, ConstBytes data);
  bool send_pulls(Channel& channel);

 private:
  Port& port_;
  Channels& channels_;
  RankCounters& counters_;
};

// The payload of a packet with kEnvelopeOnly.
std::uint64_t address_in(ConstBytes payload);

}  // namespace sluice
