// The sending half of every channel. sender.cpp has the open channel, sender_backlog.cpp the held
// one, sender_push.cpp the messages that bypass it, sender_collector.cpp the data that goes ahead
// of its receive, and sender_cancel.cpp the cancelling of a send.
#pragma once

#include "protocol/rank/channel/sending/kept_messages.h"

namespace sluice {

// A receiver may reject any message that it has not granted, so the Sender keeps each one until it
// knows that it was accepted. A message's `place` says how far it has come:
//
//   kUnsent               It waits for room on the path, or in the backlog of a held channel.
//   kInFlight             It has been transmitted. A rejection makes it kUnsent again. If it is
//                         eager, an acknowledgement finishes it.
//   kAwaitingClearToSend  The receiver has accepted or taken its envelope, and the data is still
//                         here. A message that was cancelled after an offer waits here too.
//   kStreaming            It is being sent in chunks, and the last chunk finishes it.
//   kHandedOver           It was finished as an eager message, and is now being cancelled.
//
// Only the Endpoint calls it, so the Endpoint's rules for threads and buffers apply. For every
// packet it calls on_ack() first, since the other handlers rely on knowing what has been accepted.
// The handlers send nothing: they note what is due, and emit() sends it in the next pump. Only
// start() tries to send at once, to keep the latency of a message low.
class Sender {
 public:
  Sender(const EndpointConfig& config, Port& port, Channels& channels, const BulkPaths& paths);

  void prepare(const SendRequest& send);
  void start(SendRequest& send);
  bool is_rendezvous(const SendRequest& send) const;
  // In place of start(), for a send that this rank has put into its own pool.
  void on_stored_by_self(Channel& channel, SendRequest& send);
  void cancel(SendRequest& send);
  static bool is_cancelling(const Outbound& out);
  void flush_for_the_last_time();
  bool awaits_last_flush() const { return last_flushes_ > 0; }

  void on_ack(Channel& channel, std::uint32_t next_expected);
  void on_reject(Channel& channel);
  void on_grant(Channel& channel, const Grant& grant);
  void on_query(Channel& channel, Query query);
  void on_take(Channel& channel, std::uint32_t id, bool had_data, bool crosses_grant);
  void on_clear_to_send(Channel& channel, std::uint32_t id, std::uint64_t offset, std::uint64_t end,
                        bool wants_chunk);
  void on_invitation(Channel& channel, Invitation invitation) {
    channel.out.rendezvous.invitation_ = invitation;
  }
  void on_fetch(Channel& channel, std::uint32_t id, Tag number);
  void on_recall(Channel& channel);
  void on_fetched(RankId peer, std::uint32_t id);
  void announce_pushes(RankId peer);
  void on_cancel_ack(Channel& channel, std::uint32_t id, CancelOutcome outcome);
  void on_last_flush_ack(Channel& channel);
  void on_retiring(Channel& channel) { unacknowledged_.exclude(channel); }

  // Sends all that the channel has due. False if the path filled first, as with each step below.
  bool emit(Channel& channel);

  KeptMessages& kept() { return kept_; }

 private:
  using Place = OutgoingMessage::Place;

  void describe_message(SendRequest& send) const;
  bool fits_its_envelope(const OutgoingMessage& message) const;
  bool push(Channel& channel, SendRequest& send);
  bool send_at_once(Channel& channel, SendRequest& send);
  bool send_announcements(Channel& channel);
  bool send_messages(Channel& channel);
  bool transmit_unsent(Channel& channel);
  bool serve_backlog(Channel& channel);
  bool serve_grant(Channel& channel);
  bool send_granted_envelope(Channel& channel);
  bool serve_query(Channel& channel);
  bool send_listing(Channel& channel);
  bool send_previews(Channel& channel);
  bool send_offer(Channel& channel, OutgoingMessage& message, PacketHeader header, bool with_data);
  bool stream_chunks(Channel& channel);
  bool break_off_chunks(Channel& channel, SendRequest& send);
  bool keeps_program_waiting(const Outbound& out) const;
  bool send_message(Channel& channel, OutgoingMessage& message, PacketHeader& header,
                    bool with_data);
  void fill(const Channel& channel, const OutgoingMessage& message, std::uint64_t offset,
            Bytes payload);

  Invitation invitation_for(const Channel& channel, const SendRequest& send);
  bool can_run_ahead(const SendRequest& send);
  std::uint64_t lead_bytes(const OutgoingMessage& message) const;
  bool send_lead(Channel& channel, OutgoingMessage& message);
  bool send_fetched(Channel& channel);
  bool send_pieces(Channel& channel, const OutgoingMessage& message, PacketHeader header,
                   std::uint64_t& offset, std::uint64_t end);

  void on_accepted(Channel& channel, OutgoingMessage& message);
  void on_cancel_too_late(OutgoingMessage& message, bool is_claimed);
  bool reopen_handed_over(SendRequest& send);
  void remove_from_backlog(Channel& channel, OutgoingMessage& message);
  void request_acks();

  Port& port_;
  Channels& channels_;
  const BulkPaths& paths_;
  std::size_t max_payload_;
  std::size_t least_pushed_bytes_;
  CollectorLimits limits_;
  KeptMessages kept_;
  IntrusiveList<Channel, &Channel::unacknowledged> unacknowledged_;
  const OutgoingMessage* about_to_be_copied_ = nullptr;
  std::size_t last_flushes_ = 0;  // that have not been answered
};

}  // namespace sluice
