// Sending a long message's data ahead of its receive, at a collector's wish. The message is still a
// rendezvous, and is kept until it is released. See receiving/prefetcher.h.
#include "base/mark.h"
#include "protocol/rank/channel/sending/sender.h"

namespace sluice {
namespace {

constexpr std::size_t kKeyBytes = sizeof(std::uint64_t);

}  // namespace

// What this message does with the channel's invitation.
Invitation Sender::invitation_for(const Channel& channel, const SendRequest& send) {
  const Invitation invitation = channel.out.rendezvous.invitation_;
  if (invitation == Invitation::kNone || !may_be_result(send.context) || send.data.bytes == 0 ||
      send.data.bytes > limits_.longest_prefetched || max_payload_ <= kKeyBytes ||
      fits_its_envelope(send.message)) {
    return Invitation::kNone;
  }
  if (invitation == Invitation::kSendUnasked && !channel.out.hold.is_held()) return invitation;
  return !port_.is_local(channel.peer) && can_run_ahead(send) ? Invitation::kRunAhead
                                                              : Invitation::kNone;
}

bool Sender::can_run_ahead(const SendRequest& send) {
  return send.mode != SendMode::kSynchronous && !send.is_buffered && kept_.spare_copy_fits(send);
}

// The envelope takes as much as it can, since that part can go straight into a posted receive.
std::uint64_t Sender::lead_bytes(const OutgoingMessage& message) const {
  return message.bytes - std::min<std::uint64_t>(message.bytes, max_payload_ - kKeyBytes);
}

bool Sender::send_lead(Channel& channel, OutgoingMessage& message) {
  RendezvousState::Progress& lead = channel.out.rendezvous.lead_;
  const std::uint32_t id = kept_.give_id(channel, message);
  if (lead.id != id) lead = {id};
  return send_pieces(channel, message, {.kind = PacketKind::kLead}, lead.sent_bytes,
                     lead_bytes(message));
}

bool Sender::send_pieces(Channel& channel, const OutgoingMessage& message, PacketHeader header,
                         std::uint64_t& offset, std::uint64_t end) {
  const Urgency last_urgency = header.urgency;
  header.id = message.id;
  if (message.has_run_ahead || &message == about_to_be_copied_) header.flags |= kFromCopy;
  header.sequence = static_cast<std::uint32_t>(message.bytes);
  while (offset < end) {
    const std::size_t bytes = std::min<std::uint64_t>(end - offset, max_payload_);
    header.amount = offset;
    header.urgency = offset + bytes == end ? last_urgency : Urgency::kNormal;
    const auto fill_piece = [&](Bytes payload) { fill(channel, message, offset, payload); };
    if (!channels_.send(channel, header, bytes, fill_piece)) return false;
    offset += bytes;
  }
  return true;
}

void Sender::on_fetch(Channel& channel, std::uint32_t id, Tag number) {
  if (!kept_.find(channel, id)) return;
  std::vector<RendezvousState::Progress>& fetched = channel.out.rendezvous.fetched_;
  const auto earlier = std::ranges::find(fetched, id, &RendezvousState::Progress::id);
  if (earlier == fetched.end()) {
    fetched.push_back({id, number});
  } else {
    SLUICE_MARK("prefetch: a message was fetched again before it had left");
    *earlier = {id, number};
  }
  channels_.note_output(channel);
}

// A message may have been cancelled, released or cleared to send since it was fetched.
bool Sender::send_fetched(Channel& channel) {
  auto& fetched = channel.out.rendezvous.fetched_;
  const auto unfinished = std::ranges::find_if_not(fetched, [&](RendezvousState::Progress& next) {
    const OutgoingMessage* const message = kept_.find(channel, next.id);
    if (!message || message->place != Place::kAwaitingClearToSend) return true;
    // A receive may have matched it by now, and this rank's program waits for the release.
    const PacketHeader header{.kind = PacketKind::kFetched,
                              .urgency = message->request ? Urgency::kUrgent : Urgency::kNormal,
                              .tag = next.fetch_number};
    return send_pieces(channel, *message, header, next.sent_bytes, message->bytes);
  });
  fetched.erase(fetched.begin(), unfinished);
  return fetched.empty();
}

}  // namespace sluice
