#include "protocol/rank/channel/sending/sender.h"

#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice {

Sender::Sender(const EndpointConfig& config, Port& port, Channels& channels, const BulkPaths& paths)
    : port_(port),
      channels_(channels),
      paths_(paths),
      max_payload_(config.max_payload),
      least_pushed_bytes_(config.bulk.least_bytes),
      limits_(config.collector),
      kept_(config, channels) {}

bool Sender::is_rendezvous(const SendRequest& send) const {
  return send.mode == SendMode::kSynchronous || send.data.bytes > max_payload_;
}

void Sender::prepare(const SendRequest& send) {
  port_.expect_packet(send.destination, send.data.bytes > max_payload_ ? 0 : send.data.bytes);
  channels_.get(send.destination, lane_of(send.context));
  if (is_rendezvous(send) || send.data.bytes >= least_pushed_bytes_) kept_.reserve_id();
}

inline void Sender::describe_message(SendRequest& send) const {
  OutgoingMessage& message = send.message;
  message.request = &send;
  message.context = send.context;
  message.tag = send.tag;
  message.stamp = send.stamp;
  message.bytes = send.data.bytes;
  SLUICE_CHECK(message.bytes >> kAmountBits == 0);
  message.rendezvous = is_rendezvous(send);
}

void Sender::start(SendRequest& send) {
  Channel& channel = channels_.get(send.destination, lane_of(send.context));
  Outbound& out = channel.out;
  OutgoingMessage& message = send.message;
  describe_message(send);
  const bool is_in_burst =
      out.rendezvous.invitation_ != Invitation::kNone && out.queue.has_in_flight();
  if (message.bytes >= least_pushed_bytes_ && !is_in_burst && push(channel, send)) return;
  if (message.rendezvous) message.invitation = invitation_for(channel, send);
  const bool is_invited = message.invitation != Invitation::kNone;
  // An eager message may be copied at any time, so no path may read its buffer.
  if (message.rendezvous && !is_invited) paths_.expose(send);
  out.flush.note_message();
  if (send_at_once(channel, send)) return;
  out.queue.add(message);
  out.hold.note_new_send(message.tag_key());

  // The packet leaves first, so that making the copy adds nothing to its latency.
  const bool copies =
      message.rendezvous ? is_invited && can_run_ahead(send) : kept_.copy_fits(send);
  // But data with gaps is gathered only once, so there the packet is made from the copy.
  if (copies && send.data.layout && !out.hold.is_held()) kept_.copy(send);
  about_to_be_copied_ = copies ? &message : nullptr;
  if (!Channels::OutputQueue::is_listed(channel) && !emit(channel)) channels_.note_output(channel);
  about_to_be_copied_ = nullptr;

  if (send.done) return;
  if (copies) return kept_.copy(send);
  if (message.rendezvous) return;
  if (send.room_for_copy) {
    kept_.copy(send);
  } else if (send.mode == SendMode::kBlocking) {
    kept_.wait_for_room(send);
  }
  request_acks();
}

// Nearly every eager message finds its channel open with nothing else due, and needs no queueing.
[[gnu::flatten]] bool Sender::send_at_once(Channel& channel, SendRequest& send) {
  SendQueue& queue = channel.out.queue;
  OutgoingMessage& message = send.message;
  PacketHeader header{.kind = PacketKind::kMessage, .sequence = queue.next_sequence()};
  if (message.rendezvous || send.data.layout || channel.out.hold.is_held() ||
      Channels::OutputQueue::is_listed(channel) || queue.oldest_unsent() ||
      queue.has_unannounced() || kept_.has_waiting() || !kept_.copy_fits(send) ||
      !send_message(channel, message, header, true)) {
    return false;
  }
  queue.number(message);
  queue.add_in_flight(kept_.make_copy(send));
  unacknowledged_.include(channel);
  mark_done(send);
  return true;
}

// It needs no copy. Its serial still lets a cancel find it in the pool.
void Sender::on_stored_by_self(Channel& channel, SendRequest& send) {
  on_ack(channel, channel.out.queue.next_sequence());
  describe_message(send);
  channel.out.queue.number(send.message);
  send.message.place = Place::kFinished;
  mark_done(send);
}

// A collective's receives are all waited for, so its lane needs none.
void Sender::flush_for_the_last_time() {
  channels_.revive_those_that_have_sent();
  for (const Channel* used : channels_.in_use()) {
    Channel& channel = channels_.get(used->peer, used->lane);
    if (channel.lane != Lane::kProgram || !channel.out.flush.request_last()) continue;
    ++last_flushes_;
    channel.out.queue.request_announcement();
    channels_.note_output(channel);
  }
}

void Sender::on_last_flush_ack(Channel& channel) {
  channel.out.flush.on_last_answer();
  --last_flushes_;
}

// Receivers acknowledge lazily, so copies of messages long since accepted may be taking up room.
void Sender::request_acks() {
  while (!unacknowledged_.empty()) {
    Channel& channel = unacknowledged_.pop_front();
    if (!channel.out.queue.has_in_flight()) continue;
    channel.out.queue.request_ack();
    channels_.note_output(channel);
  }
}

// A program can supply messages, or large sends, faster than the path takes them. So the
// requests go first, of which only one each can be due, and then messages and chunks take turns.
bool Sender::emit(Channel& channel) {
  Outbound& out = channel.out;
  const auto send = channels_.sending_on(channel);
  if (out.queue.has_unannounced() && !send_announcements(channel)) return false;
  if (!out.queue.send_ack_request(send) || !out.flush.send_due(send)) return false;
  if (!out.hold.is_held() && !out.cancels.send_next(send)) return false;  // else with the backlog
  bool& chunks_have_turn = out.rendezvous.chunks_have_turn_;
  for (int turns = 0; turns < 2; ++turns) {
    const std::uint64_t sent_before = channels_.packets_sent();
    const bool finished =
        chunks_have_turn
            ? stream_chunks(channel) && (out.rendezvous.fetched_.empty() || send_fetched(channel))
            : send_messages(channel);
    if (finished || channels_.packets_sent() != sent_before) chunks_have_turn = !chunks_have_turn;
    if (!finished) return false;
  }
  return out.flush.send_last(send);
}

// The end of a grant may reopen the channel.
bool Sender::send_messages(Channel& channel) {
  const SenderHold& hold = channel.out.hold;
  if (hold.is_held() && !serve_backlog(channel)) return false;
  return hold.is_held() || transmit_unsent(channel);
}

// Messages queue up when their receiver is the bottleneck, so it is asked for an acknowledgement
// only behind the last of them. Its lazy ones complete the earlier sends meanwhile.
bool Sender::transmit_unsent(Channel& channel) {
  SendQueue& queue = channel.out.queue;
  while (OutgoingMessage* message = queue.oldest_unsent()) {
    const bool program_waits = message->copy == kNoSlot && message != about_to_be_copied_;
    const bool needs_ack = !message->rendezvous && (program_waits || kept_.has_waiting());
    const bool wants_ack = needs_ack && message == queue.newest_unsent();
    PacketHeader header{.kind = PacketKind::kMessage, .sequence = queue.next_sequence()};
    if (wants_ack) header.flags |= kWantsAck;
    if (wants_ack || (message->rendezvous && program_waits)) header.urgency = Urgency::kUrgent;
    if (message->invitation == Invitation::kSendUnasked) {
      if (!send_lead(channel, *message)) return false;
      header.flags |= kWithData;
    }
    if (!send_message(channel, *message, header, !message->rendezvous)) return false;

    queue.transmit_oldest();
    if (needs_ack) queue.put_off_ack_request(!wants_ack);
    if (needs_ack) {
      unacknowledged_.exclude(channel);
    } else {
      unacknowledged_.include(channel);
    }
  }
  return queue.send_put_off_ack_request(channels_.sending_on(channel));
}

// The receiver needs to know this to tell how much more a larger pool would have been sent.
bool Sender::keeps_program_waiting(const Outbound& out) const {
  const OutgoingMessage& newest = *out.queue.newest_unsent();
  return kept_.has_waiting() || (newest.copy == kNoSlot && !newest.rendezvous);
}

bool Sender::send_message(Channel& channel, OutgoingMessage& message, PacketHeader& header,
                          bool with_data) {
  header.context = message.context;
  header.tag = message.tag;
  header.amount = message.bytes;
  header.set_stamp(message.stamp);
  header.id = message.id;
  if (is_for_window_server(message.context, message.tag)) header.urgency = Urgency::kUrgent;
  if (channel.out.hold.is_held() && keeps_program_waiting(channel.out)) header.flags |= kWantsAck;
  if (with_data) {
    if (is_worth_trimming(header, message.bytes) && channel.lane == Lane::kProgram &&
        port_.is_closed(channel.peer)) {
      SLUICE_MARK("send: trimmed for a closed rank on this machine");
      header.flags |= kTrimmed;
      return channels_.send(channel, header);
    }
    if (header.kind == PacketKind::kMessage && message.stamp == 0)
      header.set_serial(message.serial);
    return channels_.address_and_send(channel, header, message.bytes,
                                      [&](Bytes payload) { fill(channel, message, 0, payload); });
  }
  header.flags |= kRendezvous;
  header.id = kept_.give_id(channel, message);
  const std::uint64_t key_of_copy =
      message.rendezvous && message.invitation == Invitation::kNone ? Pusher::kKey : 0;
  const std::uint64_t key = message.request ? message.request->bulk_key : key_of_copy;
  const bool encloses_data = header.kind == PacketKind::kMessage && fits_its_envelope(message);
  std::size_t enclosed = encloses_data ? message.bytes : 0;
  if (header.has(kWithData)) enclosed = message.bytes - lead_bytes(message);
  return channels_.send(channel, header, sizeof key + enclosed, [&](Bytes payload) {
    std::memcpy(payload.data(), &key, sizeof key);
    if (enclosed > 0) fill(channel, message, message.bytes - enclosed, payload.subspan(sizeof key));
  });
}

// An envelope takes a whole slot of the pool. If a synchronous send's data fits there too, its
// receiver need not ask for that.
bool Sender::fits_its_envelope(const OutgoingMessage& message) const {
  return message.is_read_from_program() && SlotArena::slots_for(message.bytes) == 1 &&
         sizeof(std::uint64_t) + message.bytes <= max_payload_ &&
         message.bytes < least_pushed_bytes_;
}

void Sender::fill(const Channel& channel, const OutgoingMessage& message, std::uint64_t offset,
                  Bytes payload) {
  constexpr std::size_t kLongPayloadBytes = 16 * kKiB;
  const SendRequest* const send = message.request;
  if (!send || send->displaced_copy) return kept_.read(message, offset, payload);
  channels_.deferred_copies().on_written(message.serial, offset, payload);
  if (payload.size() < kLongPayloadBytes || send->data.layout)
    return send->data.read(offset, payload);
  port_.fill(channel.peer, {send->data.base + offset, payload.size()}, payload);
}

void Sender::on_ack(Channel& channel, std::uint32_t next_expected) {
  channel.out.queue.on_ack(next_expected,
                           [&](OutgoingMessage& message) { on_accepted(channel, message); });
}

void Sender::on_accepted(Channel& channel, OutgoingMessage& message) {
  SendRequest* send = message.request;
  if (message.rendezvous) {
    message.place = Place::kAwaitingClearToSend;
    message.accepted = true;
  } else {
    kept_.finish(channel, message);
  }
  if (send && std::exchange(send->cancelling, false)) cancel(*send);
}

void Sender::on_clear_to_send(Channel& channel, std::uint32_t id, std::uint64_t offset,
                              std::uint64_t end, bool wants_chunk) {
  OutgoingMessage* message = kept_.find(channel, id);
  const bool is_release = end == 0 && !wants_chunk;
  if (!message && is_release && channel.out.rendezvous.releases_to_come_ > 0) {
    --channel.out.rendezvous.releases_to_come_;
    return;
  }
  require_of_peer(message && message->place == Place::kAwaitingClearToSend && message->accepted &&
                      end <= message->bytes,
                  "clear-to-send for a message that is not awaiting one");
  if (is_release) return kept_.finish(channel, *message);
  require_of_peer(offset == 0 || (offset < end && message->rendezvous && message->request),
                  "clear-to-send with an impossible offset");
  if (SendRequest* send = message->request) {
    kept_.stop_waiting(*send);
    BulkPaths::conceal(*send);
    send->streamed_bytes = offset;
    send->pulled_bytes = end;
  } else {
    message->bytes = end;
  }
  message->place = Place::kStreaming;
  channel.out.rendezvous.streaming_.push_back(*message);
  channels_.note_output(channel);
}

void Sender::on_recall(Channel& channel) {
  for (OutgoingMessage* each = channel.out.rendezvous.streaming_.front(); each;
       each = MessageList::next(*each)) {
    each->recalled = each->is_read_from_program() && each->request->pulled_bytes > 0;
  }
}

// Word of this has come another way than the channel's packets, and may have overtaken some of
// them.
void Sender::on_fetched(RankId peer, std::uint32_t id) {
  OutgoingMessage* const found = kept_.find(peer, id);
  if (!found || !found->rendezvous) return;
  OutgoingMessage& message = *found;
  Channel& channel = channels_.get(peer, lane_of(message.context));
  // Its receiver has evidently accepted it, and so everything before it.
  if (message.place == Place::kInFlight)
    on_ack(channel, on_wire(message.transmission.sequence + 1));
  if (message.place == Place::kAwaitingClearToSend && message.accepted) {
    ++channel.out.rendezvous.releases_to_come_;
    return kept_.finish(channel, message);
  }
  SLUICE_MARK("bulk: a message was fetched before its sender had read the take");
}

bool Sender::stream_chunks(Channel& channel) {
  MessageList& streaming = channel.out.rendezvous.streaming_;
  while (OutgoingMessage* message = streaming.front()) {
    SendRequest* send = message->request;
    if (send && message->recalled) {
      if (!break_off_chunks(channel, *send)) return false;
      continue;
    }
    std::uint64_t& offset = send ? send->streamed_bytes : channel.out.rendezvous.streamed_of_copy_;
    const std::uint64_t end = send ? send->pulled_bytes : message->bytes;
    const std::size_t bytes = std::min<std::uint64_t>(end - offset, max_payload_);
    PacketHeader header{.kind = PacketKind::kChunk, .id = message->id, .amount = offset};
    if (offset + bytes == end && is_for_window_server(message->context, message->tag)) {
      header.urgency = Urgency::kUrgent;
    }
    const auto fill_chunk = [&](Bytes payload) { fill(channel, *message, offset, payload); };
    if (!channels_.send(channel, header, bytes, fill_chunk)) return false;
    offset += bytes;
    if (offset < end) continue;
    channel.out.rendezvous.streamed_of_copy_ = 0;
    kept_.finish(channel, streaming.pop_front());
  }
  return true;
}

// The send goes back to awaiting a clear-to-send, and a last chunk tells the receiver its new key.
// If no path will have the send, its chunks simply go on.
bool Sender::break_off_chunks(Channel& channel, SendRequest& send) {
  OutgoingMessage& message = send.message;
  paths_.expose(send);
  if (send.exposed_on) {
    const PacketHeader header{.kind = PacketKind::kChunk,
                              .flags = kRendezvous,
                              .urgency = Urgency::kUrgent,
                              .id = message.id,
                              .amount = send.streamed_bytes};
    const std::uint64_t key = send.bulk_key;
    if (!channels_.send(channel, header, sizeof key,
                        [&](Bytes payload) { std::memcpy(payload.data(), &key, sizeof key); })) {
      BulkPaths::conceal(send);
      return false;
    }
    channel.out.rendezvous.streaming_.erase(message);
    message.place = Place::kAwaitingClearToSend;
  }
  message.recalled = false;
  return true;
}

}  // namespace sluice
