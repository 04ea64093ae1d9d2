#include "protocol/rank/channel/receiving/receiver.h"

#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice {
namespace {

// Acknowledgements only free the sender's copies, so they wait for a lift or for this much.
constexpr std::uint64_t kSlotsPerAck = 128 * kKiB / SlotArena::kSlotBytes;

std::uint64_t pool_slots(const PacketHeader& header) {
  return SlotArena::slots_for(header.has(kRendezvous) ? 0 : header.message_bytes());
}

// In the place of the address of a rendezvous whose data lies behind its envelope, in the pool.
constexpr std::uint64_t kEnclosed = ~std::uint64_t{0};

// The part of a message's payload that is the program's.
ConstBytes data_in(const PacketHeader& header, ConstBytes payload) {
  return payload.subspan(header.has(kRendezvous) ? std::min(sizeof kEnclosed, payload.size()) : 0);
}

// Only an eager message, or a noncontiguous one, comes without the address of its data.
bool is_stand_in(const UnexpectedMessage& message) {
  return message.id != 0 && message.address == 0 && message.envelope.bytes <= kMaxPayload;
}

}  // namespace

Receiver::Receiver(const EndpointConfig& config, Port& port, Channels& channels,
                   const BulkPaths& paths)
    : self_(config.self),
      least_long_bytes_(config.bulk.least_bytes),
      port_(port),
      channels_(channels),
      matcher_(config, port, channels),
      role_(config),
      walk_(config, port, channels, counters_),
      delivery_(config, port, channels, paths, role_, counters_),
      prefetcher_(config, port, matcher_, channels, delivery_, role_, counters_),
      episode_(config.recovery, port, counters_),
      demand_(port),
      grants_(matcher_.pool(), channels),
      search_(config, channels, matcher_, delivery_, episode_, grants_, demand_, counters_) {}

// The envelope and the id are for take_despite_cancel(). A match replaces them.
void Receiver::aim_at_probed_message(ReceiveRequest& receive) {
  const std::optional<Sighting> meant = matcher_.sightings().find(receive.pattern);
  if (!meant) return;
  matcher_.sightings().forget(meant->envelope);
  receive.entry.pattern.source = meant->envelope.source;
  receive.matched = meant->envelope;
  receive.id = meant->id;
}

[[gnu::always_inline]] inline void Receiver::post(ReceiveRequest& receive) {
  grants_.on_receive_started(receive.pattern);
  note_habit(receive.pattern);
  prefetcher_.on_receive_started(receive.pattern);
  receive.entry.pattern = receive.pattern;
  if (!matcher_.sightings().empty()) [[unlikely]] {
    aim_at_probed_message(receive);
  }
  const Pattern& pattern = receive.entry.pattern;
  if (UnexpectedMessage* message = matcher_.earliest_unexpected(pattern)) {
    const bool is_wildcard = pattern.source == kAnySource;
    const UnexpectedMessage* next = (is_wildcard ? message->in_lane : message->in_channel).next;
    if (next && !receive.pattern.admits(next->envelope.context, next->envelope.tag)) next = nullptr;
    matcher_.unlink(*message);
    consume(*message, receive);
    if (next) matcher_.prefetch(*next);
    return search_.on_receive_started(receive.pattern);
  }
  receive.entry.receive = &receive;
  matcher_.post(receive.entry);
  if (!Matcher::is_aimed(receive)) matcher_.sightings().on_posted(pattern);
  search_.on_posted(receive);
  search_.on_receive_started(receive.pattern);
}

void Receiver::start(ReceiveRequest& receive) {
  if (!matcher_.sightings().empty() || !postponed_.empty()) [[unlikely]] {
    if (postponed_.must_wait(receive.pattern)) return postponed_.add(receive);
  }
  post(receive);
}

// The search for one may settle the next, with an offer that is at hand.
bool Receiver::post_postponed() {
  bool has_posted = false;
  while (ReceiveRequest* ready = postponed_.take_ready()) {
    for (; ready; ready = postponed_.take_ready()) post(*ready);
    serve_held_channels();
    has_posted = true;
  }
  return has_posted;
}

void Receiver::start(ReceiveRequest& receive, const ClaimedMessage& message) {
  if (message.set_aside != 0) return search_.deliver(receive, message);
  if (message.id != 0 && claims_.remove(message.envelope.source, message.id)) {
    receive.open_request = ReceiveRequest::kUnnumbered;  // the copy may not have been made yet
    delivery_.from_senders_copy(receive, message.envelope, message.id);
    if (message.unexpected) release(*message.unexpected);
    return;
  }
  if (message.unexpected) return consume(*message.unexpected, receive);
  delivery_.from_sender(receive, message.envelope, message.id, 0);
}

bool Receiver::has_all_from_self(const Channel& channel) const {
  const SendQueue& earlier = channel.out.queue;
  return !earlier.oldest_unsent() && earlier.next_sequence() == channel.in.acks.next_expected() &&
         episode_.held_count() == 0;
}

bool Receiver::take_from_self(Channel& channel, SendRequest& send) {
  const Envelope envelope{channel.peer, send.context, send.tag, send.stamp, send.data.bytes};
  ReceiveRequest* const receive = matcher_.earliest_receive(channel, envelope);
  if (!receive || (send.data.layout && receive->buffer.layout)) return false;
  matcher_.match(*receive, envelope);
  const std::uint64_t bytes = std::min(envelope.bytes, receive->buffer.bytes);
  send.data.layout ? send.data.read(0, {receive->buffer.base, bytes})
                   : receive->buffer.write(0, {send.data.base, bytes});
  delivery_.complete(*receive, envelope);
  mark_done(send);
  return true;
}

bool Receiver::store_from_self(Channel& channel, const SendRequest& send) {
  const std::uint64_t slots = SlotArena::slots_for(send.data.bytes);
  if (send.data.layout || !grants_.admits(send.context, slots, episode_.is_running())) return false;
  if (is_for_window_server(send.context, send.tag)) return false;  // its packet wakes the server
  demand_.on_arrival(slots);
  PacketHeader header{.kind = PacketKind::kMessage,
                      .source = channel.peer,
                      .context = send.context,
                      .tag = send.tag,
                      .sequence = channel.in.acks.next_expected()};
  header.amount = send.data.bytes;
  header.set_stamp(send.stamp);
  if (send.stamp == 0) header.set_serial(send.message.serial);
  accept(channel, header, {send.data.base, send.data.bytes}, nullptr);
  return true;
}

void Receiver::consume(UnexpectedMessage& message, ReceiveRequest& receive) {
  if (message.address == kEnclosed) {
    matcher_.payloads().copy_out(message, receive.buffer);
    delivery_.release_sender(receive, message.envelope, message.id);
  } else if (message.id != 0) {
    if (!prefetcher_.deliver(receive, message))
      delivery_.from_sender(receive, message.envelope, message.id, message.address);
  } else {
    matcher_.payloads().copy_out(message, receive.buffer);
    delivery_.complete(receive, message.envelope);
  }
  release(message);
}

void Receiver::release(UnexpectedMessage& message) {
  if (is_stand_in(message)) --stand_ins_;
  if (message.id != 0 && message.address != kEnclosed) prefetcher_.on_leaving(message);
  matcher_.release(message);
  check_shortage();
}

void Receiver::check_shortage() {
  if (demand_.is_short() && episode_.held().empty() && stand_ins_ == 0) demand_.end_shortage();
}

// A program can have its last message, and end its timestep, before the channel has reopened.
void Receiver::on_collective() {
  if (demand_.is_short() && stand_ins_ == 0 && episode_.backlogs_seem_emptied()) {
    demand_.restart_shortage(matcher_.pool().used());
  }
  demand_.on_collective();
}

// A program may poll by starting and cancelling receives, each of which is gone before a held
// sender can answer for it. So a cancel acts as a matched probe, whose answer is kept for the next
// one. An aimed receive is as good as matched, since later ones may have passed it.
void Receiver::cancel(ReceiveRequest& receive) {
  if (!postponed_.remove(receive)) {
    if (!PostedQueue::is_linked(receive.entry) || Matcher::is_aimed(receive)) return;
    matcher_.unpost(receive.entry);
    matcher_.sightings().on_unposted(receive.pattern);
    if (search_.claim_for(receive)) return;
  }
  receive.matched = {};
  receive.cancelled = true;
  mark_done(receive);
}

void Receiver::on_probe_succeeded(const Pattern& pattern, const Envelope& found) {
  search_.on_probe_succeeded(pattern, found);
  grants_.on_probe_succeeded(pattern);
  note_habit(pattern);
}

std::optional<Envelope> Receiver::probe(const Pattern& pattern, WaitMode wait_mode) {
  if (postponed_.overlap(pattern)) return std::nullopt;
  if (const std::optional<Sighting> seen = matcher_.sightings().find_for_probe(pattern)) {
    if (pattern != seen->probed) search_.stop_probing(pattern);
    on_probe_succeeded(pattern, seen->envelope);
    return seen->envelope;
  }
  if (const UnexpectedMessage* message = matcher_.earliest_unexpected(pattern)) {
    search_.stop_probing(pattern);
    on_probe_succeeded(pattern, message->envelope);
    matcher_.sightings().supersede(pattern);
    return message->envelope;
  }
  const std::optional<Offer> offer = search_.probe(pattern, wait_mode);
  if (!offer) return std::nullopt;
  on_probe_succeeded(pattern, offer->envelope);
  matcher_.sightings().supersede(pattern);
  if (pattern.source == kAnySource) matcher_.sightings().add({pattern, offer->envelope, offer->id});
  return offer->envelope;
}

std::optional<ClaimedMessage> Receiver::claim(const Pattern& asked, WaitMode wait_mode) {
  if (postponed_.must_wait(asked)) return std::nullopt;
  const std::optional<Sighting> meant = matcher_.sightings().find(asked);
  Pattern pattern = asked;
  if (meant) {
    pattern.source = meant->envelope.source;
    search_.narrow_probe(asked, pattern);
  }
  if (UnexpectedMessage* message = matcher_.earliest_unexpected(pattern)) {
    search_.stop_probing(pattern);
    grants_.on_receive_started(asked);
    note_habit(asked);
    matcher_.unlink(*message);
    search_.on_receive_started(asked);
    if (message->id != 0) claims_.add(message->envelope.source, message->id);
    return ClaimedMessage{.envelope = message->envelope, .unexpected = message, .id = message->id};
  }
  const std::optional<ClaimedMessage> claimed = search_.claim(pattern, wait_mode);
  if (!claimed) return std::nullopt;
  search_.on_receive_started(asked);
  grants_.on_receive_started(asked);
  note_habit(asked);
  if (claimed->id != 0) claims_.add(claimed->envelope.source, claimed->id);
  return claimed;
}

void Receiver::on_packet(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  switch (header.kind) {
    case PacketKind::kMessage:
      return on_message(channel, header, payload);
    case PacketKind::kGrantEnd:
      return on_grant_end(channel, backlog_in(header));
    case PacketKind::kBacklogSize:
      return on_backlog_size(channel, backlog_in(header));
    case PacketKind::kOffer:
      if (header.has(kWantsAck)) demand_.on_sender_waiting();
      search_.on_offer(channel, header, payload);
      return grants_.on_answer(channel);
    case PacketKind::kPreview:
      return search_.on_preview(channel, header, payload);
    case PacketKind::kListing:
      return search_.on_listing(channel, header, payload);
    case PacketKind::kNoMatch:
      search_.on_no_match(channel);
      return grants_.on_answer(channel);
    case PacketKind::kNewSend:
      return search_.on_notice(channel, header);
    case PacketKind::kChunk:
      return delivery_.on_chunk(channel, header, payload);
    case PacketKind::kFetched:
      require_of_peer(channel.lane == Lane::kProgram, "fetched data of a collective");
      return prefetcher_.on_fetched(header, payload);
    case PacketKind::kLead:
      require_of_peer(channel.lane == Lane::kProgram, "lead of a collective");
      // Its envelope would be rejected.
      if (channel.in.hold.is_held()) return void(counters_.bytes_resent += payload.size());
      return prefetcher_.on_lead(header, payload);
    case PacketKind::kAckRequest:
      return owe_ack(channel, Urgency::kUrgent);
    case PacketKind::kCancel:
      return on_cancel_request(channel, header.id, header.amount);
    case PacketKind::kFlush:
      delivery_.send_deferred_releases();
      channel.in.flush.on_flush(header.id);
      return channels_.note_output(channel);
    case PacketKind::kLastFlush:
      channel.in.flush.on_last_flush();
      return with_last_flush_.push_back(&channel);
    default:
      throw ProtocolViolation("packet of an unknown kind");
  }
}

Pusher::Admission Receiver::on_pushed(const PushedEnvelope& pushed) {
  using enum Pusher::Admission;
  const Envelope& envelope = pushed.envelope;
  Channel& channel = channels_.get(envelope.source, lane_of(envelope.context));
  const Inbound& in = channel.in;
  const std::int32_t missing = in.acks.messages_before(pushed.sequence);
  if (pushed.generation != in.acks.generation() || missing < 0) return kTooLate;
  if (missing > 0 || in.hold.is_held()) return kTooEarly;
  PacketHeader header{.kind = PacketKind::kMessage,
                      .flags = kRendezvous,
                      .source = envelope.source,
                      .context = envelope.context,
                      .tag = envelope.tag,
                      .sequence = pushed.sequence,
                      .id = pushed.id};
  header.amount = envelope.bytes;
  header.set_stamp(envelope.stamp);
  is_taking_push_ = true;
  on_message(channel, header, std::as_bytes(std::span(&Pusher::kKey, 1)));
  is_taking_push_ = false;
  return in.hold.is_held() ? kRejected : kAccepted;
}

// A rank's own message is there as soon as its receive is, so a receive from any source would never
// wait long enough to query a held sender.
bool Receiver::must_queue_with_held_senders(const ReceiveRequest& receive) const {
  const Pattern& pattern = receive.entry.pattern;
  return pattern.source == kAnySource && lane_of(pattern.context) == Lane::kProgram &&
         episode_.is_running() && episode_.held_count() > 0;
}

void Receiver::on_message(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  Inbound& in = channel.in;
  require_of_peer(
      lane_of(header.context) == channel.lane &&
          (header.has(kRendezvous) ? header.id != 0 : header.message_bytes() <= kMaxPayload),
      "malformed message");
  if (header.has(kRendezvous) && in.acks.messages_before(header.sequence) < 0) {
    SLUICE_MARK("push: its announcement was not needed");
    return;
  }
  if (header.has(kWantsAck)) demand_.on_sender_waiting();
  if ((header.has(kRendezvous) || payload.size() >= least_long_bytes_) &&
      may_be_result(header.context))
    role_.on_long_message(channel.peer, header.message_bytes(), prefetcher_.waiting_senders());
  delivery_.note_packet(header, payload);

  if (header.has(kGranted)) {
    in.hold.on_granted_message(pool_slots(header));
    grants_.on_granted_message(pool_slots(header));
    if (!search_.on_granted(channel, header)) {
      counters_.bytes_resent += data_in(header, payload).size();
      return in.acks.accept(header.sequence);
    }
    demand_.on_arrival(in.hold.grant().rendezvous ? eager_slots(header.message_bytes())
                                                  : pool_slots(header));
    return accept(channel, header, payload, matcher_.earliest_receive(channel, header.envelope()));
  }
  if (header.has(kWantsAck)) owe_ack(channel, Urgency::kUrgent);
  // Behind a rejected message everything is rejected, so that nothing overtakes its resend.
  if (in.hold.is_held() || header.has(kTrimmed)) return reject(channel, header, payload);

  ReceiveRequest* receive = matcher_.earliest_receive(channel, header.envelope());
  if (receive && channel.peer == self_ && must_queue_with_held_senders(*receive)) [[unlikely]] {
    SLUICE_MARK("receive: a message to itself was held like the others");
    return reject(channel, header, payload);
  }
  if (!receive && !grants_.admits(header.context, pool_slots(header), episode_.is_running())) {
    return reject(channel, header, payload);
  }
  demand_.on_arrival(pool_slots(header));
  accept(channel, header, payload, receive);
  if (in.acks.add_unacknowledged(pool_slots(header)) >= kSlotsPerAck) {
    owe_ack(channel, Urgency::kQuiet);
  }
}

[[gnu::always_inline]] inline void Receiver::accept(Channel& channel, const PacketHeader& header,
                                                    ConstBytes payload, ReceiveRequest* receive) {
  channel.in.acks.accept(header.sequence);
  matcher_.payloads().on_arrival(header.message_bytes());
  if (header.has(kRendezvous)) return accept_rendezvous(channel, header, payload, receive);
  const Envelope envelope = header.envelope();
  require_of_peer(payload.size() == envelope.bytes, "message of the wrong size");
  if (!receive) {
    store(channel, envelope, payload).serial = header.serial();
    return;
  }
  matcher_.match(*receive, envelope);
  delivery_.from_packet(*receive, envelope, payload);
}

void Receiver::accept_rendezvous(Channel& channel, const PacketHeader& header, ConstBytes payload,
                                 ReceiveRequest* receive) {
  const Envelope envelope = header.envelope();
  const ConstBytes data = data_in(header, payload);
  const bool is_unasked = header.has(kWithData);
  const bool is_enclosed = !is_unasked && !data.empty();
  const std::uint64_t address = is_enclosed ? kEnclosed : is_unasked ? 0 : word_in(payload);
  require_of_peer(
      is_unasked ? !data.empty() && data.size() <= envelope.bytes && may_be_result(envelope.context)
                 : address != kEnclosed || data.size() == envelope.bytes,
      "message of the wrong size");
  require_of_peer(is_unasked || SlotArena::slots_for(data.size()) == 1, "overfull envelope");

  if (!receive) {
    UnexpectedMessage& message = store(channel, envelope, is_enclosed ? data : ConstBytes());
    message.id = header.id;
    message.address = address;
    if (is_stand_in(message)) ++stand_ins_;
    if (address != kEnclosed) prefetcher_.on_stored(message, data, !is_taking_push_);
    return;
  }
  matcher_.match(*receive, envelope);
  if (is_unasked && prefetcher_.deliver_unasked(*receive, header, data)) return;
  if (address != kEnclosed) return delivery_.from_sender(*receive, envelope, header.id, address);
  receive->buffer.write(0, data.first(std::min<std::uint64_t>(data.size(), receive->buffer.bytes)));
  delivery_.release_sender(*receive, envelope, header.id);
}

UnexpectedMessage& Receiver::store(Channel& channel, const Envelope& envelope, ConstBytes data) {
  prefetcher_.make_room(SlotArena::slots_for(data.size()));
  return matcher_.store(channel, envelope, data);
}

void Receiver::reject(Channel& channel, const PacketHeader& header, ConstBytes payload) {
  ++counters_.messages_rejected;
  counters_.bytes_resent += data_in(header, payload).size();
  const bool was_held = channel.in.hold.is_held();
  channel.in.hold.reject(pool_slots(header), {header.context, header.tag});
  if (was_held) {
    SLUICE_MARK("receive: rejected behind a rejected message");
    return;
  }
  channels_.note_output(channel);
  channel.in.acks.on_rejection();
  if (channel.lane == Lane::kProgram) prefetcher_.drop_lead(channel.peer);
  demand_.begin_shortage(matcher_.pool().used());
  episode_.on_held(channel, !header.has(kTrimmed) && !header.has(kLate));
  grants_.on_held(channel);
  search_.on_held(channel);
  publish_closed();
}

void Receiver::on_backlog_size(Channel& channel, const BacklogSize& backlog) {
  channel.in.hold.on_backlog_size(backlog);
  if (!channel.in.hold.has_grant()) grants_.enqueue(channel);
}

void Receiver::on_grant_end(Channel& channel, const BacklogSize& backlog) {
  grants_.on_grant_end(channel.in.hold.on_grant_end(backlog));
  search_.on_grant_end(channel);
  if (channel.in.hold.is_held()) {
    search_.on_idle(channel);
    return grants_.enqueue(channel);
  }
  episode_.on_reopened(channel);
  search_.on_reopened(channel);
  check_shortage();
}

// A receive that is aimed at a probed message has let other senders' messages pass, so it can no
// longer do without that one.
bool Receiver::take_despite_cancel(Channel& channel, std::uint32_t id) {
  ReceiveRequest* const receive = Matcher::receive_aimed_at(channel, id);
  if (!receive) return false;
  matcher_.unpost(receive->entry);
  delivery_.from_sender(*receive, Envelope(receive->matched), id, 0);
  return true;
}

void Receiver::on_cancel_request(Channel& channel, std::uint32_t id, std::uint64_t serial) {
  require_of_peer(!channel.in.acks.owes_cancel_ack(), "cancel request out of turn");
  UnexpectedMessage* message = Matcher::find_unexpected(channel, id, serial);
  CancelOutcome outcome =
      claims_.note_cancel(channel.peer, id) ? CancelOutcome::kClaimed : CancelOutcome::kNotInPool;
  if (message) {
    outcome = CancelOutcome::kWasInPool;
    if (id == 0) SLUICE_MARK("cancel: an eager message left the pool");
    matcher_.unlink(*message);
    release(*message);
  }
  if (id != 0) search_.on_left_backlog(channel, id);
  if (id != 0) prefetcher_.drop_lead(channel.peer, id);
  matcher_.sightings().forget(channel.peer, id);
  channel.in.acks.owe_cancel_ack(id, outcome,
                                 /*takes=*/id != 0 && take_despite_cancel(channel, id));
  channels_.note_output(channel);
}

void Receiver::owe_ack(Channel& channel, Urgency urgency) {
  channel.in.acks.owe_ack(urgency);
  channels_.note_output(channel);
}

bool Receiver::serve_held_channels() {
  bool answered_probe = false;
  if (!episode_.awaits_recovery()) {
    const Time now = port_.now();
    grants_.issue(now, [&](const Channel& channel, bool is_receiving) {
      return search_.reads_ahead(channel, is_receiving);
    });
    answered_probe = search_.advance(now);
  }
  publish_closed();
  return answered_probe;
}

// Every message of such a channel has been matched, or is in the pool, or is in the backlog.
void Receiver::answer_last_flushes() {
  std::erase_if(with_last_flush_, [&](Channel* channel) {
    Inbound& in = channel->in;
    if (!in.delivery.is_idle() || (in.hold.is_held() && !search_.is_over(*channel))) return false;
    in.flush.answer_last();
    channels_.note_output(*channel);
    return true;
  });
}

Time Receiver::deadline() const {
  if (episode_.awaits_recovery()) return delivery_.deadline();
  return std::min({grants_.deadline(), search_.deadline(), delivery_.deadline()});
}

void Receiver::publish_closed() {
  const bool closed = episode_.is_running() && grants_.is_scarce();
  if (std::exchange(closed_, closed) != closed) port_.set_closed(closed);
}

// The order matters. A clear-to-send follows its take, and so do the next request and the
// acknowledgement of a cancel. An acknowledgement that the sender is waiting for comes last, so
// that it does not wake the sender before the rejection is there to read.
bool Receiver::emit(Channel& channel) {
  Inbound& in = channel.in;
  const auto send = channels_.sending_on(channel);
  return in.hold.send_rejection(send) && in.takes.send_due(send) && in.acks.send_take(send) &&
         delivery_.send_due(channel) && prefetcher_.send_due(channel) &&
         search_.send_request(channel) && in.acks.send_due(send) && in.flush.send_due(send);
}

void Receiver::describe(EndpointStatus& status, bool with_peers) const {
  status.pool_used_bytes = matcher_.pool().used() * SlotArena::kFootprint;
  status.held_channels = static_cast<std::int32_t>(episode_.held_count());
  status.pool_is_full = episode_.is_running();
  status.has_work |= episode_.awaits_recovery() || delivery_.is_fetching();
  if (!with_peers) return;
  for (const Channel* channel : channels_.in_use()) {
    const Inbound& in = channel->in;
    if (in.queues.has_posted() || in.delivery.awaits_data()) status.receives.add(channel->peer);
  }
  const auto is_awaited = [](const PostedEntry& one) {
    return one.pattern.context != kWindowContext;
  };
  for (const Lane lane : {Lane::kProgram, Lane::kCollective}) {
    if (matcher_.wildcard_queue(lane).find(is_awaited)) status.receives = {kAnySource, 1};
  }
}

RankCounters Receiver::counters() const {
  RankCounters counters = counters_;
  counters.held_ns += episode_.held_so_far().count();
  counters.pool_peak_bytes = matcher_.pool().peak_bytes();
  if (counters.overflow_episodes > 0) {
    counters.pool_wanted_bytes =
        demand_.peak_slots(episode_.backlog_slots()) * SlotArena::kFootprint;
  }
  return counters;
}

}  // namespace sluice
