#include "rank/local_rendezvous.h"

namespace sluice {
namespace {

// Longer than a wake-up takes, and than the gaps between the calls of one exchange.
constexpr Duration kPatience = std::chrono::microseconds(50);
constexpr std::size_t kWorthASystemCall = 16 * kKiB;
// Between far cores both copies go through memory, which a machine full of halos soon saturates.
constexpr std::size_t kMostInFarHalos = kMiB;
constexpr Duration kPatiencePerByte = std::chrono::nanoseconds(1);  // in an exchange
constexpr Duration kMostExtraPatience = std::chrono::milliseconds(2);

// More than this at a time leaves the caches, and the extra copy then costs more than it saves.
std::size_t most_from_a_busy_sender(const Attachment& attachment) {
  constexpr int kFewRanks = 8;
  return attachment.segment().rank_count() <= kFewRanks ? 4 * kMiB : 2 * kMiB;
}

}  // namespace

LocalRendezvous::LocalRendezvous(const Attachment& attachment)
    : attachment_(attachment),
      peer_memory_(attachment),
      copier_(attachment.segment().rank_count()) {
  unhurried_.reserve(kMostUnhurried);  // a packet that is being committed cannot fail
}

void LocalRendezvous::on_unhurried(std::int32_t index, const PacketHeader& header,
                                   shm::PacketRing::Place place) {
  if (header.has(kRendezvous) && header.amount >= kWorthASystemCall) {
    only_receiver_ = announced_bytes_ == 0 || only_receiver_ == index + 1 ? index + 1 : 0;
    announced_bytes_ += header.amount;
    program_is_sending_ |= !is_from_window_server(header.envelope());
    const bool is_exchange = announced_bytes_ > header.amount && only_receiver_ == 0;
    const bool are_far_halos =
        is_exchange && !header.has(kCollectiveLane) && copier_.has_far_peer();
    is_too_much_ |=
        announced_bytes_ > (are_far_halos ? kMostInFarHalos : most_from_a_busy_sender(attachment_));
    // The peers have as much to pack as this rank had, and may have begun later.
    if (is_exchange)
      extra_patience_ = std::min<Duration>(announced_bytes_ * kPatiencePerByte, kMostExtraPatience);
  }
  const Time now = os::now();
  const Time due = now + kPatience;
  const auto known = std::ranges::find(unhurried_, index, &Unhurried::index);
  if (known == unhurried_.end()) return unhurried_.push_back({index, place, due});
  // Looking takes a cache line from the peer, so it is left until the time is nearly up.
  if (known->due < now + kPatience / 2 &&
      attachment_.segment().inbox(index).has_read(known->place)) {
    known->due = due;
  }
  known->place = place;
}

Time LocalRendezvous::deadline() const {
  if (unhurried_.empty()) return kNever;
  return std::ranges::min(unhurried_, {}, &Unhurried::due).due + extra_patience_;
}

void LocalRendezvous::hurry(Time due_by) {
  std::erase_if(unhurried_, [&](const Unhurried& peer) {
    if (peer.due + extra_patience_ > due_by) return false;
    shm::PacketRing& inbox = attachment_.segment().inbox(peer.index);
    if (inbox.has_read(peer.place)) return true;
    inbox.note_urgent_packet();
    attachment_.segment().board(peer.index).demand_attention();
    return true;
  });
}

void LocalRendezvous::volunteer() { show(!is_too_much_, only_receiver_); }

void LocalRendezvous::end_spell() {
  announced_bytes_ = 0;
  program_is_sending_ = false;
  extra_patience_ = {};
  absences_.on_spell_over();
  show(!is_too_much_ && !absences_.next_may_be_long(), 0);
}

// Receivers read these words, so they are written only when they change.
void LocalRendezvous::show(bool is_at_hand, std::int32_t copies_for) const {
  if (attachment_.facts().cores == shm::CoreSupply::kShort) return;
  shm::RankBoard& board = attachment_.board();
  constexpr auto kHint = std::memory_order_relaxed;
  if (board.is_at_hand.load(kHint) != is_at_hand) board.is_at_hand.store(is_at_hand, kHint);
  if (board.copies_for.load(kHint) != copies_for) board.copies_for.store(copies_for, kHint);
}

bool LocalRendezvous::accepts_help_from(std::int32_t sender, std::size_t bytes) const {
  const shm::RankBoard& board = attachment_.segment().board(sender);
  if (bytes <= most_from_a_busy_sender(attachment_) &&
      board.is_at_hand.load(std::memory_order_relaxed))
    return true;
  // Not in an exchange, where both cores have a copy to make already.
  return board.copies_for.load(std::memory_order_relaxed) == attachment_.index() + 1 &&
         !program_is_sending_;
}

bool LocalRendezvous::read(std::int32_t index, std::uint64_t address, Bytes out) {
  if (index == attachment_.index()) {
    if (!out.empty()) std::memmove(out.data(), reinterpret_cast<void*>(address), out.size());
    return true;
  }
  return out.size() >= kWorthASystemCall && !accepts_help_from(index, out.size()) &&
         peer_memory_.read(attachment_.segment().board(index), address, out);
}

}  // namespace sluice
