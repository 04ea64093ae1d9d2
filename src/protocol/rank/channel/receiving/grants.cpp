#include "protocol/rank/channel/receiving/grants.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::uint64_t kLargestHeadroom = 2 * kMiB / SlotArena::kSlotBytes;
// A smaller share than this is not worth a round trip.
constexpr std::uint64_t kWorthwhileGrant = 64 * kKiB / SlotArena::kSlotBytes;
constexpr std::uint64_t kNamedReceivesToFollow = 16;

}  // namespace

Grants::Grants(const SlotArena& pool, Channels& channels)
    : pool_(pool),
      channels_(channels),
      headroom_(std::min(pool.capacity() / 16, kLargestHeadroom)),
      named_in_a_row_(kNamedReceivesToFollow) {}

std::uint64_t Grants::unreserved(std::uint64_t kept_back) const {
  const std::uint64_t free = pool_.free() - reserved_;
  return free - std::min(free, kept_back);
}

bool Grants::admits(Lane lane, std::uint64_t slots, bool in_episode) const {
  if (lane == Lane::kCollective) return slots <= unreserved(0);
  if (in_episode && !waiting_.empty()) return false;  // freed slots go to held channels first
  return slots <= unreserved(headroom_);
}

bool Grants::is_scarce() const {
  return !waiting_.empty() || unreserved(headroom_) < pool_.capacity() / 8;
}

PoolPressure Grants::pressure(bool program_is_away) const {
  constexpr std::uint64_t kMoreThanCanBeOnItsWay = 16 * kMiB / SlotArena::kSlotBytes;
  if (!waiting_.empty()) return PoolPressure::kHigh;  // too late, and resends need the credit
  const std::uint64_t room = unreserved(headroom_);
  if (room >= kMoreThanCanBeOnItsWay) return PoolPressure::kLow;
  return program_is_away && room < headroom_ ? PoolPressure::kCritical : PoolPressure::kHigh;
}

void Grants::enqueue(Channel& channel) {
  const Turn turn{channel.lane, channel.peer};
  if (channel.in.hold.backlog().oldest_slots == 0) {
    // Takes have emptied the backlog, and the end of an empty grant will reopen the channel.
    SLUICE_MARK("grant: empty, to reopen");
    waiting_.erase(turn);
    grant(channel, {});
  } else {
    waiting_.emplace(turn, &channel);
  }
}

void Grants::on_receive_started(const Pattern& pattern) {
  if (lane_of(pattern.context) != Lane::kProgram) return;
  if (pattern.source == kAnySource) {
    named_in_a_row_ = 0;
    turn_is_owed_ = !waiting_.empty();
    return;
  }
  ++named_in_a_row_;
  if (pattern.source != last_source_) ascending_ = pattern.source > last_source_;
  last_source_ = pattern.source;
}

void Grants::on_probe_succeeded(const Pattern& pattern) {
  if (pattern.source == kAnySource) on_receive_started(pattern);
}

bool Grants::follows_program() const { return named_in_a_row_ >= kNamedReceivesToFollow; }

// In turn, or else the nearest ahead of a program that walks through its senders.
Grants::Waiting::iterator Grants::next_in_line() {
  const Turn position{Lane::kProgram, last_source_};
  if (!goes_by_turn() && !ascending_) {
    const auto after = waiting_.upper_bound(position);
    return std::prev(after == waiting_.begin() ? waiting_.end() : after);
  }
  const auto next =
      goes_by_turn() ? waiting_.upper_bound(last_turn_) : waiting_.lower_bound(position);
  return next == waiting_.end() ? waiting_.begin() : next;
}

void Grants::issue(Time now) {
  if (!was_active_ && now >= deadline()) {
    SLUICE_MARK("grant: overdue");
    overdue_ += std::exchange(outstanding_, 0);
    ++round_;
  }
  serve_waiting();
  if (std::exchange(was_active_, false)) last_active_ = now;
}

void Grants::serve_waiting() {
  // Overdue grants may hold all the free slots but these.
  const std::uint64_t kept_back = follows_program() || overdue_ > 0 ? headroom_ / 4 : headroom_;
  while (!waiting_.empty()) {
    const std::uint64_t room = unreserved(kept_back);
    if (room == 0) return;
    const auto next = next_in_line();
    Channel& channel = *next->second;
    const BacklogSize& backlog = channel.in.hold.backlog();
    const std::uint64_t fair_share =
        std::max(pool_.capacity() / (2 * (waiting_.size() + outstanding_)), kWorthwhileGrant);
    // A message that the pool could never hold gets its turn too, for its envelope alone.
    const bool is_too_large = backlog.oldest_slots > pool_.capacity() - headroom_;
    const std::uint64_t least = is_too_large ? 1 : backlog.oldest_slots;
    const std::uint64_t share =
        is_too_large ? least
                     : std::max(least, std::min({backlog.slots, fair_share, pool_.capacity() / 4}));
    // While other grants are bringing data in, wait until a whole share is free.
    if (room < (outstanding_ > 0 ? share : least)) return;
    if (turn_is_owed_ && follows_program()) SLUICE_MARK("grant: by turn, owed since a wildcard");
    if (goes_by_turn()) last_turn_ = next->first;
    turn_is_owed_ = false;
    waiting_.erase(next);
    grant(channel, {std::min(share, room), is_too_large});
  }
}

void Grants::grant(Channel& channel, const Grant& granted) {
  channel.in.hold.issue_grant(granted, round_);
  was_active_ = true;
  reserved_ += granted.slots;
  SLUICE_CHECK(reserved_ <= pool_.free());  // a granted message cannot be refused
  ++outstanding_;
  channels_.note_output(channel);
}

void Grants::on_granted_message(std::uint64_t slots) {
  SLUICE_CHECK(slots <= reserved_);
  reserved_ -= slots;
  was_active_ = true;
}

void Grants::on_grant_end(const ReceiverHold::EndedGrant& ended) {
  std::size_t& grants = ended.round == round_ ? outstanding_ : overdue_;
  SLUICE_CHECK(grants > 0 && ended.unused_slots <= reserved_);
  --grants;
  reserved_ -= ended.unused_slots;
  SLUICE_CHECK(reserved_ == 0 || outstanding_ + overdue_ > 0);
  was_active_ = true;
  ++completed_;
}

}  // namespace sluice
