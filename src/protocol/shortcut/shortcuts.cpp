#include "protocol/shortcut/shortcuts.h"

#include "base/mark.h"
#include "protocol/encoding.h"

namespace sluice {

std::optional<Bytes> Shortcuts::reserve(RankId destination, std::size_t payload_bytes) {
  // A peer may have invited us first. We then have a Shortcut to it, but have yet to send on that.
  if (!qualifies(destination)) return wire_.reserve_in_outbox(payload_bytes);
  const Time now = wire_.now();
  Shortcut* shortcut = by_peer_[destination].get();
  if (!(shortcut && shortcut->is_active()) && make_place(now)) {
    shortcut = active_.emplace_back(&shortcut_to(destination));
    shortcut->set_active(true);
  }
  return shortcut ? shortcut->reserve(payload_bytes, now) : wire_.reserve_in_outbox(payload_bytes);
}

void Shortcuts::commit(const PacketHeader& header) {
  Shortcut* shortcut = by_peer_[header.destination].get();
  if (shortcut && qualifies(header.destination)) return shortcut->commit(header);
  wire_.commit_to_outbox(header);
  count(header, tallies_[header.destination].sent);
}

void Shortcuts::count(const PacketHeader& header, std::uint8_t& messages) const {
  if (messages < config_.limits.messages_to_qualify && header.kind == PacketKind::kMessage &&
      header.amount <= config_.limits.longest_payload) {
    ++messages;
  }
}

bool Shortcuts::qualifies(RankId peer) const {
  const Tally& tally = tallies_[peer];
  return std::min(tally.sent, tally.received) == config_.limits.messages_to_qualify;
}

Shortcut& Shortcuts::shortcut_to(RankId peer) {
  std::unique_ptr<Shortcut>& shortcut = by_peer_[peer];
  if (!shortcut) shortcut = std::make_unique<Shortcut>(config_, peer, wire_, counters_);
  return *shortcut;
}

// A peer's shortcut to us opens only if we answer it, so this also bounds how many send to us.
bool Shortcuts::make_place(Time now) {
  if (active_.size() < config_.limits.most_active) return true;
  const auto idle =
      std::ranges::find_if(active_, [&](const Shortcut* other) { return other->is_idle(now); });
  if (idle == active_.end()) return false;
  SLUICE_MARK("shortcut: an idle one gave up its place");
  (*idle)->set_active(false);
  active_.erase(idle);
  return true;
}

void Shortcuts::on_carried(const PacketHeader& header, ConstBytes payload, PacketSink sink) {
  require_of_peer(header.source >= 0 && header.source < config_.ranks, "packet from no rank");
  if (header.kind == PacketKind::kInvitation) {
    return shortcut_to(header.source).on_invitation(header);
  }
  count(header, tallies_[header.source].received);
  Shortcut* shortcut = by_peer_[header.source].get();
  shortcut ? shortcut->on_carried(header, payload, sink) : sink(header, payload);
}

void Shortcuts::on_datagram(ConstBytes datagram, PacketSink sink) {
  if (datagram.size() < kEmptyDatagramBytes) return;
  ConstBytes bytes = datagram;
  const RankId source = take_value<DatagramHeader>(bytes).source;
  if (source < 0 || source >= config_.ranks || !by_peer_[source]) return;
  by_peer_[source]->on_datagram(datagram, sink);
}

void Shortcuts::advance() {
  for (Shortcut* shortcut : active_) shortcut->advance(wire_.now());
}

Time Shortcuts::deadline() const {
  Time earliest = kNever;
  for (const Shortcut* shortcut : active_) earliest = std::min(earliest, shortcut->deadline());
  return earliest;
}

}  // namespace sluice
