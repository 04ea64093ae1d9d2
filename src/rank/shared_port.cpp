#include "rank/shared_port.h"

#include "os/clock.h"

namespace sluice {

std::optional<Bytes> SharedPort::reserve(RankId destination, std::size_t payload_bytes) {
  const std::optional<std::int32_t> index = local_index(destination);
  if (!index) return remote_.shortcuts().reserve(destination, payload_bytes);
  if (attachment_.must_await_resume()) return std::nullopt;
  attachment_.show_writing_to(&segment_.inbox(*index));
  const auto room = segment_.reserve_in_inbox(*index, attachment_.index(), payload_bytes);
  if (!room) {
    attachment_.show_writing_to(nullptr);
    return std::nullopt;
  }
  reserved_ = *room;
  return room->payload;
}

void SharedPort::commit(const PacketHeader& packet) {
  const std::optional<std::int32_t> index = local_index(packet.destination);
  if (!index) return remote_.shortcuts().commit(packet);
  PacketHeader header = packet;
  if (can_wait_for_its_sender(header)) {
    header.urgency = Urgency::kNormal;
    if (std::ranges::find(unhurried_, *index) == unhurried_.end()) unhurried_.push_back(*index);
  }
  const auto [urgency, packets] = shm::PacketRing::commit(reserved_, header);
  attachment_.show_writing_to(nullptr);
  segment_.board(*index).notify(urgency, packets);
}

// Within a machine the receiver does the copying. Its progress thread would take the core from
// its program, or leave the data in another core's cache, and nobody needs that until the sender
// waits.
bool SharedPort::can_wait_for_its_sender(const PacketHeader& header) const {
  return header.kind == PacketKind::kMessage && header.flags == kRendezvous &&
         unhurried_.size() < kMostUnhurried;
}

void SharedPort::hurry_receivers() {
  for (const std::int32_t index : unhurried_) {
    segment_.inbox(index).note_urgent_packet();
    segment_.board(index).demand_attention();
  }
  unhurried_.clear();
}

void SharedPort::volunteer_to_copy() {
  if (unhurried_.size() != 1 || attachment_.facts().cores == shm::CoreSupply::kShort) return;
  attachment_.board().copies_for.store(unhurried_.front() + 1, std::memory_order_relaxed);
}

// Not in an exchange, where both cores have a copy to make already.
bool SharedPort::accepts_help_from(std::int32_t sender) const {
  const auto copies_for = [&](std::int32_t index) {
    return segment_.board(index).copies_for.load(std::memory_order_relaxed);
  };
  const std::int32_t self = attachment_.index();
  return copies_for(sender) == self + 1 && copies_for(self) == 0 && unhurried_.empty();
}

// Thousands may be waiting, and only a few dozen packets fit, so it wakes a word of them at a time.
void SharedPort::wake_inbox_waiters() {
  attachment_.inbox().publish_pops();
  shm::Flag& has_waiters = attachment_.board().inbox_has_waiters;
  if (!has_waiters.load() || !has_waiters.exchange(false)) return;
  const auto words = segment_.inbox_waiters(attachment_.index());
  std::uint64_t waiters = 0;
  std::size_t word = 0;
  for (std::size_t looked = 0; looked < words.size() && waiters == 0; ++looked) {
    word = next_waiter_word_++ % words.size();
    waiters = words[word].exchange(0);
  }
  if (std::ranges::any_of(words, [](const auto& others) { return others.load() != 0; })) {
    has_waiters.store(true);
  }
  for (; waiters != 0; waiters &= waiters - 1) {
    const auto index = static_cast<std::int32_t>(64 * word) + std::countr_zero(waiters);
    if (index == segment_.agent_index()) {
      attachment_.tell_agent();
    } else if (index < segment_.rank_count()) {
      segment_.board(index).demand_attention();
    }
  }
}

bool SharedPort::is_closed(RankId destination) const {
  const std::optional<std::int32_t> index = local_index(destination);
  return index && segment_.board(*index).closed.load(std::memory_order_relaxed);
}

void SharedPort::set_closed(bool closed) {
  is_closed_ = closed;
  attachment_.board().closed.store(closed);
  if (segment_.facts().job.shape.nodes > 1) attachment_.tell_agent();
}

void SharedPort::renew_hints() {
  if (attachment_.board().closed.load() != is_closed_) set_closed(is_closed_);
}

void SharedPort::raise_alert(Time rejected_at) {
  last_alert_ = rejected_at != last_alert_ ? rejected_at : rejected_at - Duration{1};
  attachment_.board().rejected_at.store(last_alert_);
  attachment_.tell_agent();
}

bool SharedPort::read_memory(RankId owner, std::uint64_t address, Bytes out) {
  constexpr std::size_t kWorthASystemCall = 16 * kKiB;
  const std::optional<std::int32_t> index = local_index(owner);
  return index && out.size() >= kWorthASystemCall && !accepts_help_from(*index) &&
         peer_memory_.read(segment_.board(*index), address, out);
}

Time SharedPort::now() const { return os::now(); }

}  // namespace sluice
