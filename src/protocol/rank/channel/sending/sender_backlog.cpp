// A held channel at its sender: nothing leaves the backlog until the receiver grants or takes it.
#include "base/mark.h"
#include "protocol/rank/channel/sending/sender.h"

namespace sluice {
namespace {

// The tags that are nearest to this one, half of them on either side if there are enough.
std::optional<TagListing> listing_around(SendQueue& queue, TagKey middle, std::size_t most) {
  TagListing listing;
  if (!queue.oldest_unsent()) return listing;
  const auto* const index = queue.unsent().by_tag();
  if (!index) return std::nullopt;
  const auto& messages = *index;
  auto first = messages.lower_bound(middle);
  auto end = first;
  for (std::size_t tags = 0; tags < most; ++tags) {
    const bool can_go_down = first != messages.begin();
    if (end != messages.end() && (tags % 2 == 0 || !can_go_down)) {
      end = messages.upper_bound(end->first.key);
    } else if (can_go_down) {
      first = messages.lower_bound(std::prev(first)->first.key);
    } else {
      break;
    }
  }
  if (first != messages.begin()) listing.range.begin_after(std::prev(first)->first.key);
  if (end != messages.end()) listing.range.end_before(end->first.key);
  while (first != end) {
    const TagKey key = first->first.key;
    TagCount& listed = listing.tags.emplace_back(TagCount{key.first, key.second});
    for (; first != end && first->first.key == key && listed.count < TagListing::kMany; ++first) {
      ++listed.count;
    }
    if (listed.count == TagListing::kMany) first = messages.upper_bound(key);
  }
  return listing;
}

// Calls visit() for the earliest messages that fit, in order, until it returns false.
void visit_earliest(SendQueue& queue, const Pattern& pattern,
                    FunctionRef<bool(OutgoingMessage&)> visit) {
  if (!queue.oldest_unsent()) return;
  if (pattern.tag != kAnyTag) {
    const TagKey key{pattern.context, pattern.tag};
    const auto* const index = queue.unsent().by_tag();
    if (!index) return;
    const auto& messages = *index;
    auto each = messages.lower_bound(key);
    while (each != messages.end() && each->first.key == key && visit(*each->second)) ++each;
    return;
  }
  constexpr int kMostPassed = 4096;
  OutgoingMessage* each = queue.earliest_unsent(pattern);
  for (int passed = 0; each && passed < kMostPassed; each = MessageList::next(*each)) {
    if (each->context != pattern.context) {
      ++passed;
    } else if (!visit(*each)) {
      return;
    }
  }
}

bool is_copy(const OutgoingMessage& message) {
  return !message.request || message.request->displaced_copy;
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

void Sender::on_query(Channel& channel, Query query) {
  channel.out.hold.on_query(std::move(query));
  channels_.note_output(channel);
}

void Sender::on_take(Channel& channel, std::uint32_t id, bool had_data, bool crosses_grant) {
  OutgoingMessage* message = kept_.find(channel, id);
  if (crosses_grant && (!message || message->accepted)) {
    SLUICE_MARK("grant: it had sent a message that was taken");
    if (!message || !had_data) return;
    require_of_peer(message->place == Place::kAwaitingClearToSend, "take of a message in chunks");
    return kept_.finish(channel, *message);
  }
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

bool Sender::send_offer(Channel& channel, OutgoingMessage& message, PacketHeader header,
                        bool with_data) {
  kept_.give_id(channel, message);
  if (is_copy(message)) header.sequence |= kOfCopy;
  return send_message(channel, message, header, with_data && !message.rendezvous);
}

bool Sender::send_listing(Channel& channel) {
  const Query& query = channel.out.hold.query();
  if (query.listed_tags == 0) return true;
  const std::optional<TagListing> listing =
      listing_around(channel.out.queue, {query.pattern.context, query.pattern.tag},
                     std::min<std::size_t>(query.listed_tags, max_payload_ / sizeof(TagCount)));
  if (!listing) return true;
  const ConstBytes tags = std::as_bytes(std::span(listing->tags));
  const auto fill_in = [&](Bytes payload) { std::ranges::copy(tags, payload.begin()); };
  if (!channels_.send(channel, listing->header(), tags.size(), fill_in)) return false;
  channel.out.hold.on_listed(listing->tags.size());
  return true;
}

// A wish is served in one go, since the backlog may change before the path has room again.
bool Sender::send_previews(Channel& channel) {
  SenderHold& hold = channel.out.hold;
  const Query& query = hold.query();
  while (!query.wishes.empty() && query.preview_bytes > 0) {
    const TagCount wish = query.wishes.back();
    PacketHeader header{.kind = PacketKind::kPreview,
                        .sequence = wish.tag == kAnyTag ? kForAnyTag : OfferFlag{}};
    std::uint32_t sent = 0;
    std::uint64_t bytes = 0;
    bool has_room = true;
    const auto preview = [&](OutgoingMessage& message) {
      // If it was offered before, it may have been received by now, and its buffer be gone.
      if (query.may_overlap && message.id != 0 && !message.rendezvous && !is_copy(message)) {
        return false;
      }
      has_room = send_offer(channel, message, header, true);
      if (!has_room) return false;
      header.sequence |= kFollows;
      bytes += message.rendezvous ? 0 : message.bytes;
      return ++sent < wish.count && bytes < query.preview_bytes;
    };
    visit_earliest(channel.out.queue, {.context = wish.context, .tag = wish.tag}, preview);
    if (has_room || sent > 0) hold.end_wish(bytes);
    if (!has_room) return false;
  }
  return true;
}

bool Sender::serve_query(Channel& channel) {
  Outbound& out = channel.out;
  if (!send_listing(channel) || !send_previews(channel)) return false;
  OutgoingMessage* earliest = out.queue.earliest_unsent(out.hold.query().pattern);
  if (earliest) {
    const PacketHeader offer{.kind = PacketKind::kOffer, .urgency = Urgency::kUrgent};
    if (!send_offer(channel, *earliest, offer, out.hold.query().with_data)) return false;
  } else if (!channels_.send(channel,
                             {.kind = PacketKind::kNoMatch, .urgency = Urgency::kUrgent})) {
    return false;
  }
  out.hold.end_query(earliest != nullptr);
  return true;
}

}  // namespace sluice
