// A held channel at its sender: nothing leaves the backlog until the receiver grants or takes it.
#include "base/mark.h"
#include "protocol/rank/channel/sending/sender.h"

namespace sluice {
namespace {

PacketHeader describe_backlog(PacketKind kind, Urgency urgency, const Outbound& out) {
  const std::uint64_t oldest = out.unsent.empty() ? 0 : pool_slots(*out.unsent.front());
  return {.kind = kind,
          .urgency = urgency,
          .id = static_cast<std::uint32_t>(oldest),
          .amount = out.unsent_slots};
}

}  // namespace

// The packet's ack has been applied, so all that is still in flight was refused.
void Sender::on_reject(Channel& channel) {
  Outbound& out = channel.out;
  require_of_peer(!out.held && !out.in_flight.empty(), "rejection of nothing");
  out.held = true;
  ++out.generation;
  out.notices_left = 0;
  out.notice_due.reset();
  out.backlog_size_due = false;
  while (OutgoingMessage* message = out.in_flight.back()) {
    out.in_flight.erase(*message);
    --out.next_sequence;
    message->place = Place::kUnsent;
    out.unsent.push_front(*message);
    out.unsent_slots += pool_slots(*message);
    SendRequest* send = message->request;
    if (send && std::exchange(send->cancelling, false)) cancel(*send);
  }
}

void Sender::on_grant(Channel& channel, const Grant& grant) {
  require_of_peer(channel.out.held && !channel.out.grant, "grant out of turn");
  channel.out.grant = grant;
  channel.out.query.reset();  // a grant overrides a query
  channels_.note_output(channel);
}

void Sender::on_query(Channel& channel, const Query& query) {
  require_of_peer(channel.out.held && !channel.out.grant && !channel.out.query,
                  "query out of turn");
  channel.out.query = query;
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
  if (out.held && out.unsent.front() == &message) {
    out.backlog_size_due = true;
    channels_.note_output(channel);
  }
  out.unsent.erase(message);
  out.unsent_slots -= pool_slots(message);
  message.place = Place::kAwaitingClearToSend;
}

// Naming the tag saves the receiver from querying again for all its posted receives, but costs a
// packet for every send. So that goes on for only as many sends as there would be such queries.
void Sender::prepare_notice(Outbound& out, const OutgoingMessage& added) {
  if (--out.notices_left > 0 && !out.notice_due) {
    out.notice_due = NewSendNotice{added.tag_key()};
    return;
  }
  if (out.held && out.notices_left > 0) SLUICE_MARK("notice: merged with one that was still due");
  out.notices_left = 0;
  out.notice_due = NewSendNotice{};
}

bool Sender::send_notice(Channel& channel) {
  std::optional<NewSendNotice>& notice = channel.out.notice_due;
  PacketHeader header{.kind = PacketKind::kNewSend, .urgency = Urgency::kUrgent};
  if (notice && notice->one_send) {
    header.flags = kOneSend;
    std::tie(header.context, header.tag) = *notice->one_send;
  }
  return channels_.send_if_due(channel, notice, header);
}

bool Sender::serve_backlog(Channel& channel) {
  Outbound& out = channel.out;
  const Urgency size_urgency = out.unsent.empty() ? Urgency::kNormal : Urgency::kQuiet;
  const bool reported =
      send_notice(channel) &&
      channels_.send_if_due(channel, out.backlog_size_due,
                            describe_backlog(PacketKind::kBacklogSize, size_urgency, out)) &&
      send_cancel_request(channel);
  if (!reported) return false;
  // Until the receiver has read a cancel request it may still take that message, so none may pass
  // it.
  if (!out.cancel_requests.empty()) {
    if (out.query || out.grant) SLUICE_MARK("cancel: a reply waited for a cancel request");
    return true;
  }
  return (!out.query || serve_query(channel)) && (!out.grant || serve_grant(channel));
}

// A granted message cannot be refused, so the grant is its acknowledgement.
bool Sender::serve_grant(Channel& channel) {
  Outbound& out = channel.out;
  if (out.grant->rendezvous && !send_granted_envelope(channel)) return false;
  while (!out.unsent.empty() && pool_slots(*out.unsent.front()) <= out.grant->slots) {
    OutgoingMessage& message = *out.unsent.front();
    const PacketHeader header{
        .kind = PacketKind::kMessage, .flags = kGranted, .sequence = on_wire(out.next_sequence)};
    if (!send_message(channel, message, header, !message.rendezvous)) return false;
    message.transmission = {out.next_sequence++, out.generation};
    out.grant->slots -= pool_slots(message);
    out.unsent_slots -= pool_slots(message);
    on_accepted(channel, out.unsent.pop_front());
  }
  if (!channels_.send(channel, describe_backlog(PacketKind::kGrantEnd, Urgency::kUrgent, out))) {
    return false;
  }
  out.grant.reset();
  out.held = !out.unsent.empty();
  return true;
}

// The message then goes by rendezvous, like a large one.
bool Sender::send_granted_envelope(Channel& channel) {
  Outbound& out = channel.out;
  if (OutgoingMessage* oldest = out.unsent.front()) {
    const PacketHeader header{
        .kind = PacketKind::kMessage, .flags = kGranted, .sequence = on_wire(out.next_sequence)};
    if (!send_message(channel, *oldest, header, false)) return false;
    SLUICE_MARK("grant: of an envelope, since the message is larger than the pool");
    ++out.next_sequence;
    remove_from_backlog(channel, *oldest);
    out.backlog_size_due = false;  // the grant's end says the same
    oldest->accepted = true;
  }
  out.grant = Grant{};
  return true;
}

bool Sender::serve_query(Channel& channel) {
  Outbound& out = channel.out;
  OutgoingMessage* earliest = out.unsent.earliest_for(out.query->pattern);
  if (earliest) {
    kept_.give_id(channel, *earliest);
    const PacketHeader offer{.kind = PacketKind::kOffer, .urgency = Urgency::kUrgent};
    const bool with_data = out.query->with_data && !earliest->rendezvous;
    if (!send_message(channel, *earliest, offer, with_data)) return false;
  } else {
    const PacketHeader no_match{.kind = PacketKind::kNoMatch, .urgency = Urgency::kUrgent};
    if (!channels_.send(channel, no_match)) return false;
    ++out.notices_left;
  }
  out.query.reset();
  return true;
}

}  // namespace sluice
