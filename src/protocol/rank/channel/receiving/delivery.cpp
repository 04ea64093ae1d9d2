#include "protocol/rank/channel/receiving/delivery.h"

#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice {
namespace {

constexpr std::size_t kMostDeferredReleases = 64;

}  // namespace

std::uint64_t word_in(ConstBytes payload) {
  std::uint64_t word = 0;
  require_of_peer(payload.size() == sizeof word, "packet of the wrong size");
  std::memcpy(&word, payload.data(), sizeof word);
  return word;
}

void Delivery::from_packet(ReceiveRequest& receive, const Envelope& envelope, ConstBytes data) {
  receive.buffer.write(0, data.first(std::min<std::uint64_t>(data.size(), receive.buffer.bytes)));
  complete(receive, envelope);
}

void Delivery::from_sender(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id,
                           std::uint64_t address) {
  begin_fetch(receive, envelope, id);
  if (!paths_.fetch(receive, address)) on_fetch_ended(receive);
}

void Delivery::from_senders_copy(ReceiveRequest& receive, const Envelope& envelope,
                                 std::uint32_t id) {
  receive.matched = envelope;
  receive.id = id;
  receive.pulled_bytes = std::min(envelope.bytes, receive.buffer.bytes);
  Channel& channel = channels_.get(envelope.source, lane_of(envelope.context));
  channel.in.delivery.clear_to_send_due_.push_back(receive);
  channels_.note_output(channel);
}

void Delivery::begin_fetch(ReceiveRequest& receive, const Envelope& envelope, std::uint32_t id) {
  receive.matched = envelope;
  receive.id = id;
  receive.pulled_bytes = std::min(envelope.bytes, receive.buffer.bytes);
  ++fetches_running_;
  ++channels_.get(receive.matched.source, lane_of(receive.matched.context)).in.delivery.on_paths_;
}

// The rest of the message is pulled in chunks. If there is no rest, the clear-to-send only releases
// the sender.
void Delivery::on_fetch_ended(ReceiveRequest& receive) {
  Channel& channel = channels_.get(receive.matched.source, lane_of(receive.matched.context));
  DeliveryState& state = channel.in.delivery;
  SLUICE_CHECK(state.on_paths_ > 0 && receive.arrived_bytes <= receive.pulled_bytes);
  --fetches_running_;
  --state.on_paths_;
  // The sender of a held channel ignores the news if it has not read the take yet.
  if (receive.sender_was_told && !channel.in.hold.is_held() &&
      state.releases_due_.size() < kMostDeferredReleases) {
    defer_release(channel, receive.id);
    return complete(receive, receive.matched);
  }
  state.clear_to_send_due_.push_back(receive);
  channels_.note_output(channel);
}

void Delivery::defer_release(Channel& channel, std::uint32_t id) {
  SLUICE_MARK("delivery: a release was deferred");
  ++channel.pins;
  deferred_.push_back({&channel, id, port_.now() + release_delay_});
  if (deferred_.size() == kMostDeferredReleases) send_deferred_releases();
}

void Delivery::drop_release(RankId peer, std::uint32_t id) {
  std::erase_if(deferred_,
                [&](const Release& each) { return each.id == id && each.channel->peer == peer; });
}

void Delivery::send_deferred_releases() {
  for (const Release& release : deferred_) {
    release.channel->in.delivery.releases_due_.push_back(release.id);
    channels_.note_output(*release.channel);
    --release.channel->pins;
  }
  deferred_.clear();
}

void Delivery::recall_chunks(RankId peer) {
  for (const Lane lane : {Lane::kProgram, Lane::kCollective}) {
    Channel& channel = channels_.get(peer, lane);
    DeliveryState& state = channel.in.delivery;
    if (state.clear_to_send_due_.empty() && state.awaiting_chunks_.empty()) continue;
    state.recall_is_due_ = true;
    channels_.note_output(channel);
  }
}

void Delivery::complete(ReceiveRequest& receive, const Envelope& envelope) {
  ++counters_.messages_delivered;
  counters_.bytes_delivered += std::min(envelope.bytes, receive.buffer.bytes);
  receive.matched = envelope;
  mark_done(receive);
}

std::uint8_t Delivery::invitation_for(const Channel& channel) const {
  if (channel.lane != Lane::kProgram) return 0;
  return flags_of(role_.invitation(port_.is_local(channel.peer)));
}

bool Delivery::send_due(Channel& channel) {
  DeliveryState& state = channel.in.delivery;
  for (auto& ids = state.releases_due_; !ids.empty(); ids.pop_back()) {
    const PacketHeader release{
        .kind = PacketKind::kClearToSend, .flags = invitation_for(channel), .id = ids.back()};
    if (!channels_.send(channel, release)) return false;
  }
  while (ReceiveRequest* receive = state.clear_to_send_due_.front()) {
    const std::uint64_t offset = receive->arrived_bytes;
    const bool needs_data = offset < receive->pulled_bytes;
    const bool needs_empty_chunk =
        !needs_data && receive->open_request != 0 && !receive->sender_has_copy;
    const bool resumes = needs_data && offset > 0;
    const bool is_urgent =
        needs_data || needs_empty_chunk || is_from_window_server(receive->matched);
    const Urgency otherwise = receive->sender_has_copy ? Urgency::kQuiet : Urgency::kNormal;
    PacketHeader header{.kind = PacketKind::kClearToSend,
                        .flags = invitation_for(channel),
                        .urgency = is_urgent ? Urgency::kUrgent : otherwise,
                        .id = receive->id,
                        .amount = needs_data ? receive->pulled_bytes : 0};
    if (needs_empty_chunk) header.flags |= kWantsChunk;
    const auto fill = [&](Bytes payload) {
      if (resumes) std::memcpy(payload.data(), &offset, sizeof offset);
    };
    if (!channels_.send(channel, header, resumes ? sizeof offset : 0, fill)) return false;
    if (resumes) SLUICE_MARK("delivery: chunks took over in the middle of a message");
    state.clear_to_send_due_.erase(*receive);
    if (needs_empty_chunk) {
      SLUICE_MARK("delivery: a receive waited for its sender to let go");
      receive->arrived_bytes = receive->pulled_bytes = 0;
    }
    if (needs_data || needs_empty_chunk) {
      state.awaiting_chunks_.push_back(*receive);
      ++awaiting_chunks_;
    } else {
      complete(*receive, receive->matched);
    }
  }
  return channels_.send_if_due(channel, state.recall_is_due_,
                               {.kind = PacketKind::kRecall, .urgency = Urgency::kUrgent});
}

void Delivery::on_chunk(Channel& channel, const PacketHeader& header, ConstBytes data) {
  DeliveryState& state = channel.in.delivery;
  ReceiveRequest* receive = state.awaiting_chunks_.front();
  require_of_peer(receive && header.id == receive->id && header.amount == receive->arrived_bytes,
                  "chunk out of order");
  if (header.has(kRendezvous)) {
    SLUICE_MARK("delivery: chunks were broken off for a path");
    const std::uint64_t key = word_in(data);
    --awaiting_chunks_;
    return from_sender(state.awaiting_chunks_.pop_front(), receive->matched, receive->id, key);
  }
  require_of_peer(data.size() <= receive->pulled_bytes - receive->arrived_bytes,
                  "chunk beyond what was cleared to send");
  receive->buffer.write(receive->arrived_bytes, data);
  receive->arrived_bytes += data.size();
  if (receive->matched.bytes >= least_bulk_bytes_ && !port_.is_local(channel.peer)) {
    counters_.bulk_bytes_by_agent += data.size();
  }
  if (receive->arrived_bytes == receive->pulled_bytes) {
    --awaiting_chunks_;
    complete(state.awaiting_chunks_.pop_front(), receive->matched);
  }
}

}  // namespace sluice
