// The receiving half of every channel.
#pragma once

#include "protocol/common/endpoint_status.h"
#include "protocol/rank/channel/receiving/claims.h"
#include "protocol/rank/channel/receiving/postponed_receives.h"
#include "protocol/rank/channel/receiving/prefetcher.h"
#include "protocol/rank/channel/receiving/search.h"
#include "protocol/rank/channel/receiving/walk_watch.h"

namespace sluice {

// A message may arrive when there is neither a receive for it nor room in the pool. The Receiver
// decides for each message whether it is delivered, stored or rejected, and sees to it that every
// rejected one is sent again. It leaves the details to the classes that it owns:
//
//   Matcher     the posted queue, the unexpected queue and the pool
//   Delivery    gets a matched message's bytes into its receive
//   Prefetcher  brings long messages' data ahead of their receives, if the CollectorRole says so
//   WalkWatch   tells the agent which senders the program will need next
//   Episode     lists the held channels, and starts a recovery
//   Grants      shares the pool's free slots among the held channels
//   Search      finds messages for posted receives in the backlogs of held senders
//   Claims      knows which messages matched probes have left with their senders
//   Sightings   knows which held messages probes have reported
//   PostponedReceives  keeps those that cannot yet tell whether they get such a message
//   PoolDemand  estimates for the report how large the pool should have been
//
// Only the Endpoint calls it, so the Endpoint's rules for threads and buffers apply to all of
// these. Calls and packets change the channels' state, which notes the replies that are due. Each
// pump then calls plan() once, which decides on grants and queries, and emit() for the channels
// that have packets due.
class Receiver {
 public:
  Receiver(const EndpointConfig& config, Port& port, Channels& channels, const BulkPaths& paths);

  void start(ReceiveRequest& receive);
  void start(ReceiveRequest& receive, const ClaimedMessage& message);
  void cancel(ReceiveRequest& receive);
  // If the first holds for this rank's channel to itself, its next send needs no packet. The second
  // copies it into a posted receive. Failing that, the third puts an eager one into the pool.
  bool has_all_from_self(const Channel& channel) const;
  bool take_from_self(Channel& channel, SendRequest& send);
  bool store_from_self(Channel& channel, const SendRequest& send);
  std::optional<Envelope> probe(const Pattern& pattern, WaitMode wait_mode);
  void prepare_claim() { claims_.reserve(); }
  std::optional<ClaimedMessage> claim(const Pattern& pattern, WaitMode wait_mode);

  void on_packet(Channel& channel, const PacketHeader& header, ConstBytes payload);
  Pusher::Admission on_pushed(const PushedEnvelope& pushed);
  void on_fetch_ended(ReceiveRequest& receive) { delivery_.on_fetch_ended(receive); }
  void on_path_opened(RankId peer) { delivery_.recall_chunks(peer); }
  void on_finished_by_sender(RankId peer, std::uint32_t id) { delivery_.drop_release(peer, id); }
  void on_path_closed() { delivery_.send_deferred_releases(); }
  void on_recovered() { episode_.on_recovered(); }
  void on_collective();
  void on_send(const SendRequest& send) {
    if (send.data.bytes >= least_long_bytes_ && may_be_result(send.context)) role_.on_long_send();
  }
  // No more receives will be started.
  void on_finalizing() { is_finalizing_ = true; }

  // Decides what to grant and query, now that receives have freed slots and replies have come.
  // Returns true if that answered a probe, or posted a postponed receive.
  bool plan() {
    delivery_.advance();
    prefetcher_.plan();
    bool has_news = (!episode_.held().empty() || closed_) && serve_held_channels();
    if (!postponed_.empty()) [[unlikely]] {
      has_news |= post_postponed();
    }
    if (is_finalizing_ && postponed_.empty()) answer_last_flushes();
    return has_news;
  }
  bool has_nothing_to_plan() const {
    return episode_.held_count() == 0 && !closed_ && !is_finalizing_ && postponed_.empty() &&
           delivery_.deadline() == kNever && prefetcher_.has_nothing_to_plan();
  }
  Time deadline() const;
  // Sends the replies and requests that the channel has due. False if the path filled first.
  bool emit(Channel& channel);

  PoolPressure pressure(bool program_is_away) const { return grants_.pressure(program_is_away); }
  const CollectorRole& role() const { return role_; }
  RankCounters counters() const;
  std::uint64_t messages_delivered() const { return counters_.messages_delivered; }
  void describe(EndpointStatus& status, bool with_peers) const;
  RankId only_awaited_source() const {
    const PostedEntry* const entry = matcher_.only_named_entry();
    const bool is_short =
        entry && entry->receive && entry->receive->buffer.bytes < least_long_bytes_;
    return is_short ? entry->pattern.source : kNobody;
  }
  std::uint64_t take_recent_pool_peak() { return matcher_.take_recent_peak_bytes(); }

 private:
  void post(ReceiveRequest& receive);
  bool post_postponed();
  void aim_at_probed_message(ReceiveRequest& receive);
  bool take_despite_cancel(Channel& channel, std::uint32_t id);
  bool must_queue_with_held_senders(const ReceiveRequest& receive) const;
  void on_message(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void accept(Channel& channel, const PacketHeader& header, ConstBytes payload,
              ReceiveRequest* receive);
  void accept_rendezvous(Channel& channel, const PacketHeader& header, ConstBytes payload,
                         ReceiveRequest* receive);
  UnexpectedMessage& store(Channel& channel, const Envelope& envelope, ConstBytes data);
  void on_probe_succeeded(const Pattern& pattern, const Envelope& found);
  void note_habit(const Pattern& pattern) {
    role_.on_receive(pattern);
    walk_.on_receive(pattern);
  }
  void reject(Channel& channel, const PacketHeader& header, ConstBytes payload);
  void on_backlog_size(Channel& channel, const BacklogSize& backlog);
  void on_grant_end(Channel& channel, const BacklogSize& backlog);
  void on_cancel_request(Channel& channel, std::uint32_t id, std::uint64_t serial);
  void owe_ack(Channel& channel, Urgency urgency);
  void consume(UnexpectedMessage& message, ReceiveRequest& receive);
  void release(UnexpectedMessage& message);
  void check_shortage();
  bool serve_held_channels();
  void answer_last_flushes();
  void publish_closed();

  const RankId self_;
  const std::size_t least_long_bytes_;
  Port& port_;
  Channels& channels_;
  RankCounters counters_;
  Matcher matcher_;
  CollectorRole role_;
  WalkWatch walk_;
  Delivery delivery_;
  Prefetcher prefetcher_;
  Episode episode_;
  PoolDemand demand_;
  std::uint64_t stand_ins_ = 0;  // envelopes in the pool for eager messages that it had no room for
  Grants grants_;
  Search search_;
  Claims claims_;
  PostponedReceives postponed_{matcher_.sightings()};
  bool is_taking_push_ = false;  // its data is on its way already
  bool closed_ = false;
  bool is_finalizing_ = false;
  std::vector<Channel*> with_last_flush_;
};

}  // namespace sluice
