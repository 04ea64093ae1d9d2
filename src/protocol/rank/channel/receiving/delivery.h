// Getting a matched message's bytes into its receive, wherever they are. None of it uses the pool.
#pragma once

#include "protocol/common/rank_counters.h"
#include "protocol/rank/bulk/bulk_path.h"
#include "protocol/rank/channel/channels.h"
#include "protocol/rank/channel/receiving/collector_role.h"

namespace sluice {

// Matching says which message a receive gets, but the bytes of a rendezvous are still with the
// sender then. Delivery fetches them and completes the receive.
//
// The Receiver or Search hands over each matched receive once, after it has left the posted queue,
// by one of five methods. With from_packet() the data is at hand, and with complete() it is in the
// buffer already; both finish the receive at once. With from_sender() it goes through these steps:
//   1. A path for large messages may take it, and gives it back through on_fetch_ended().
//   2. send_due() sends the clear-to-send, which names the bytes that are still missing.
//   3. If any are, on_chunk() copies them in as they arrive.
// Delivery and the paths may write to the receive's buffer at any time until the receive is done.
//
// A program that hears of a finished receive may unmap the send's buffer, and that news can pass
// the release. So a receive with an `open_request` always ends with a chunk, if only an empty one.
// The sender lets go of its buffer as it sends the last chunk.
class Delivery {
 public:
  Delivery(const EndpointConfig& config, Port& port, Channels& channels, const BulkPaths& paths,
           const CollectorRole& role, RankCounters& counters)
      : least_bulk_bytes_(config.bulk.least_bytes),
        release_delay_(config.bulk.release_delay),
        port_(port),
        channels_(channels),
        paths_(paths),
        role_(role),
        counters_(counters) {}

  // A peer whose messages are long enough to be pushed may be worth a connection.
  void note_packet(const PacketHeader& header, ConstBytes payload) const {
    if (payload.size() < least_bulk_bytes_ || header.has(kRendezvous)) return;
    if (Pusher* pusher = paths_.pusher()) pusher->on_eager_message(header.envelope());
  }

  void from_packet(ReceiveRequest& receive, const Envelope& envelope, ConstBytes data);
  // The data is still with the sender. One of the paths fetches it, or else it is pulled in chunks.
  void from_sender(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id,
                   std::uint64_t address);
  // The same for data that no path can read.
  void from_senders_copy(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id);
  // For a rendezvous whose data came with its envelope, and is in the buffer already.
  void release_sender(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id) {
    from_senders_copy(receive, envelope, id);
    receive.arrived_bytes = receive.pulled_bytes;
  }
  // For a caller that brings the data itself, and then calls the second.
  void begin_fetch(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id);
  void on_fetch_ended(ReceiveRequest& receive);
  // Asks the peer to break off the chunks that it still owes, so that a path can fetch the rest.
  void recall_chunks(RankId peer);
  bool is_fetching() const { return fetches_running_ > 0; }
  bool awaits_data() const { return is_fetching() || awaiting_chunks_ > 0; }
  void complete(ReceiveRequest& receive, const Envelope& envelope);

  // A release costs both agents a wake-up, and with a rank on every core that interrupts a rank.
  // If a path has told the sender already, the release matters only in case that news was lost. So
  // such releases are deferred, and sent together.
  void send_deferred_releases();
  void drop_release(RankId peer, std::uint32_t id);
  void advance() {
    if (!deferred_.empty() && port_.now() >= deadline()) send_deferred_releases();
  }
  Time deadline() const { return deferred_.empty() ? kNever : deferred_.front().due; }

  void on_chunk(Channel& channel, const PacketHeader& header, ConstBytes data);
  // Sends the channel's releases, clear-to-sends and recall. False if the path filled first.
  bool send_due(Channel& channel);

 private:
  struct Release {
    Channel* channel;
    std::uint32_t id;
    Time due;
  };

  void defer_release(Channel& channel, std::uint32_t id);
  std::uint8_t invitation_for(const Channel& channel) const;

  std::size_t least_bulk_bytes_;
  Duration release_delay_;
  Port& port_;
  Channels& channels_;
  const BulkPaths& paths_;
  const CollectorRole& role_;
  RankCounters& counters_;
  std::uint64_t fetches_running_ = 0;
  std::uint64_t awaiting_chunks_ = 0;  // receives
  std::vector<Release> deferred_;
};

// The payload of a packet with kRendezvous, or of a clear-to-send that has an offset.
std::uint64_t word_in(ConstBytes payload);

}  // namespace sluice
