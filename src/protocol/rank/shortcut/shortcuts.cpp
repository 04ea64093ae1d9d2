#include "protocol/rank/shortcut/shortcuts.h"

#include "base/mark.h"
#include "protocol/common/encoding.h"

namespace sluice {

std::optional<Bytes> Shortcuts::reserve(RankId destination, std::size_t payload_bytes) {
  // A peer may have invited us first. We then have a Shortcut to it, but have yet to send on that.
  if (!config_.are_allowed || !qualifies(destination))
    return wire_.reserve_in_outbox(payload_bytes);
  const Time now = wire_.now();
  const bool is_one_way = !is_mutual(destination);
  Shortcut* shortcut = by_peer_[destination].get();
  if (shortcut) shortcut->set_one_way(is_one_way);
  if (!(shortcut && shortcut->is_active()) && make_place(is_one_way, now)) {
    shortcut = active_.emplace_back(&shortcut_to(destination));
    shortcut->set_active(true);
    shortcut->set_one_way(is_one_way);
  }
  return shortcut ? shortcut->reserve(payload_bytes, now) : wire_.reserve_in_outbox(payload_bytes);
}

void Shortcuts::commit(const PacketHeader& header) {
  if (!config_.are_allowed) return wire_.commit_to_outbox(header);
  Shortcut* shortcut = by_peer_[header.destination].get();
  if (shortcut && qualifies(header.destination)) {
    shortcut->commit(header);
  } else {
    wire_.commit_to_outbox(header);
  }
  count(header, tallies_[header.destination].sent);
}

void Shortcuts::count(const PacketHeader& header, std::uint8_t& messages) const {
  if (messages < config_.limits.messages_to_qualify && header.kind == PacketKind::kMessage &&
      (header.amount <= config_.limits.longest_payload || is_collective_envelope(header))) {
    ++messages;
  }
}

void Shortcuts::count_received(const PacketHeader& header) {
  const ShortcutLimits& limits = config_.limits;
  Tally& tally = tallies_[header.source];
  count(header, tally.received);
  if (tally.fed == limits.messages_to_feed || header.kind != PacketKind::kMessage ||
      header.amount < limits.shortest_feed || header.amount > limits.longest_payload) {
    return;
  }
  ++tally.fed;
}

bool Shortcuts::is_mutual(RankId peer) const {
  const Tally& tally = tallies_[peer];
  return std::min(tally.sent, tally.received) == config_.limits.messages_to_qualify;
}

// Once true it stays so, since from its invitation on a Shortcut must number every packet.
bool Shortcuts::qualifies(RankId peer) const {
  const Tally& tally = tallies_[peer];
  if (is_mutual(peer) || tally.fed == config_.limits.messages_to_feed) return true;
  return tally.sent == config_.limits.messages_to_qualify && by_peer_[peer] &&
         by_peer_[peer]->is_invited();
}

Shortcut& Shortcuts::shortcut_to(RankId peer) {
  std::unique_ptr<Shortcut>& shortcut = by_peer_[peer];
  if (!shortcut) shortcut = std::make_unique<Shortcut>(config_, peer, wire_, counters_);
  return *shortcut;
}

// A peer's shortcut to us opens only if we answer it, so this also bounds how many send to us.
bool Shortcuts::make_place(bool is_one_way, Time now) {
  if (active_.size() < config_.limits.most_active) return true;
  auto leaver =
      std::ranges::find_if(active_, [&](const Shortcut* other) { return other->is_idle(now); });
  if (leaver != active_.end()) {
    SLUICE_MARK("shortcut: an idle one gave up its place");
  } else {
    // Partners wait for each other's messages, so they gain more from a place than a feeder does.
    if (is_one_way) return false;
    leaver = std::ranges::find_if(active_, &Shortcut::is_one_way);
    if (leaver == active_.end() || !(*leaver)->fall_back()) return false;
    SLUICE_MARK("shortcut: a one-way one gave up its place");
  }
  (*leaver)->set_active(false);
  active_.erase(leaver);
  return true;
}

void Shortcuts::on_carried(const PacketHeader& header, ConstBytes payload, PacketSink sink) {
  require_of_peer(header.source >= 0 && header.source < config_.ranks, "packet from no rank");
  if (header.kind == PacketKind::kShortcutSetup) {
    if (config_.are_allowed) shortcut_to(header.source).on_setup(header);
    return;
  }
  if (!config_.are_allowed) return sink(header, payload);
  count_received(header);
  Shortcut* shortcut = by_peer_[header.source].get();
  shortcut ? shortcut->on_carried(header, payload, sink) : sink(header, payload);
}

void Shortcuts::on_datagram(ConstBytes datagram, PacketSink sink) {
  if (datagram.size() < kEmptyDatagramBytes) return;
  ConstBytes bytes = datagram;
  const RankId source = take_value<DatagramHeader>(bytes).source;
  if (source < 0 || source >= config_.ranks || !by_peer_[source]) return;
  by_peer_[source]->on_datagram(datagram, [&](const PacketHeader& header, ConstBytes payload) {
    count_received(header);
    sink(header, payload);
  });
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
