// A held channel at its sender: nothing leaves the backlog until the receiver grants or takes it.
#include "base/mark.h"
#include "protocol/rank/channel/sending/sender.h"

namespace sluice {
namespace {

// A program may poll thousands of tags in turn, so the answer speaks for the neighbouring tags too.
PacketHeader no_match(SendQueue& queue, const Pattern& pattern) {
  PacketHeader header{.kind = PacketKind::kNoMatch, .urgency = Urgency::kUrgent};
  if (pattern.tag < 0) return header;
  const TagRange unused = queue.unused_tags_around({pattern.context, pattern.tag});
  header.id = static_cast<std::uint32_t>(pattern.tag - unused.least);
  header.amount = static_cast<std::uint64_t>(unused.greatest - pattern.tag);
  return header;
}

}  // namespace

// The packet's ack has been applied, so all that is still in flight was refused.
void Sender::on_reject(Channel& channel) {
  require_of_peer(channel.out.queue.has_in_flight(), "rejection of nothing");
  channel.out.hold.on_reject();
  channel.out.queue.rewind([&](OutgoingMessage& message) {
    SendRequest* send = message.request;
    if (send && std::exchange(send->cancelling, false)) cancel(*send);
  });
}

void Sender::on_grant(Channel& channel, const Grant& grant) {
  channel.out.hold.on_grant(grant);
  channels_.note_output(channel);
}

void Sender::on_query(Channel& channel, const Query& query) {
  channel.out.hold.on_query(query);
  channels_.note_output(channel);
}

void Sender::on_take(Channel& channel, std::uint32_t id, bool had_data) {
  OutgoingMessage* message = kept_.find(channel, id);
  require_of_peer(message && !message->accepted && message->place != Place::kInFlight,
                  "take of a message that is not in the backlog");
  if (message->place == Place::kUnsent) {
    remove_from_backlog(channel, *message);
  } else {
    SLUICE_MARK("cancel: a take crossed the cancel request");
  }
  message->accepted = true;
  if (had_data) kept_.finish(channel, *message);
}

void Sender::remove_from_backlog(Channel& channel, OutgoingMessage& message) {
  Outbound& out = channel.out;
  if (out.hold.is_held() && out.queue.oldest_unsent() == &message) {
    out.hold.note_oldest_removed();
    channels_.note_output(channel);
  }
  out.queue.remove_unsent(message);
  message.place = Place::kAwaitingClearToSend;
}

bool Sender::serve_backlog(Channel& channel) {
  Outbound& out = channel.out;
  SLUICE_CHECK(!out.queue.has_in_flight());
  const auto send = channels_.sending_on(channel);
  if (!out.hold.send_reports(out.queue.backlog(), send) || !out.cancels.send_next(send)) {
    return false;
  }
  if (!out.hold.is_serving_query() && !out.hold.is_serving_grant()) return true;
  // Until the receiver has read a cancel request it may still take that message, so none may pass
  // it.
  if (out.cancels.has_waiting()) {
    SLUICE_MARK("cancel: a reply waited for a cancel request");
    return true;
  }
  return out.hold.is_serving_query() ? serve_query(channel) : serve_grant(channel);
}

// A granted message cannot be refused, so the grant is its acknowledgement.
bool Sender::serve_grant(Channel& channel) {
  SendQueue& queue = channel.out.queue;
  SenderHold& hold = channel.out.hold;
  if (hold.grant().rendezvous && !send_granted_envelope(channel)) return false;
  while (OutgoingMessage* message = queue.oldest_unsent()) {
    if (!hold.grant_admits(pool_slots(*message), message->tag)) break;
    PacketHeader header{
        .kind = PacketKind::kMessage, .flags = kGranted, .sequence = queue.next_sequence()};
    if (!send_message(channel, *message, header, !message->rendezvous)) return false;
    hold.spend_slots(pool_slots(*message));
    on_accepted(channel, queue.resend_oldest());
  }
  const PacketHeader end = backlog_report(PacketKind::kGrantEnd, Urgency::kUrgent, queue.backlog());
  if (!channels_.send(channel, end)) return false;
  hold.end_grant(!queue.oldest_unsent());
  return true;
}

// The message then goes by rendezvous, like a large one.
bool Sender::send_granted_envelope(Channel& channel) {
  Outbound& out = channel.out;
  if (OutgoingMessage* oldest = out.queue.oldest_unsent()) {
    PacketHeader header{
        .kind = PacketKind::kMessage, .flags = kGranted, .sequence = out.queue.next_sequence()};
    if (!send_message(channel, *oldest, header, false)) return false;
    SLUICE_MARK("grant: of an envelope, since the message is larger than the pool");
    out.queue.skip_sequence();
    remove_from_backlog(channel, *oldest);
    oldest->accepted = true;
  }
  out.hold.spend_envelope();
  return true;
}

bool Sender::serve_query(Channel& channel) {
  Outbound& out = channel.out;
  OutgoingMessage* earliest = out.queue.earliest_unsent(out.hold.query().pattern);
  if (earliest) {
    kept_.give_id(channel, *earliest);
    PacketHeader offer{.kind = PacketKind::kOffer, .urgency = Urgency::kUrgent};
    const bool with_data = out.hold.query().with_data && !earliest->rendezvous;
    if (!send_message(channel, *earliest, offer, with_data)) return false;
  } else if (!channels_.send(channel, no_match(out.queue, out.hold.query().pattern))) {
    return false;
  }
  out.hold.end_query(earliest != nullptr);
  return true;
}

}  // namespace sluice
