#include "protocol/rank/channel/receiving/grants.h"

#include "base/mark.h"

namespace sluice {
namespace {

constexpr std::uint64_t kLargestHeadroom = 2 * kMiB / SlotArena::kSlotBytes;
// A smaller share than this is not worth a round trip.
constexpr std::uint64_t kWorthwhileGrant = 64 * kKiB / SlotArena::kSlotBytes;

}  // namespace

Grants::Grants(const SlotArena& pool, Channels& channels)
    : pool_(pool),
      channels_(channels),
      headroom_(std::min(pool.capacity() / 16, kLargestHeadroom)) {}

std::uint64_t Grants::unreserved(std::uint64_t kept_back) const {
  const std::uint64_t free = pool_.free() - reserved_;
  return free - std::min(free, kept_back);
}

bool Grants::admits(ContextId context, std::uint64_t slots, bool in_episode) const {
  // The windows' server receives from any source. While it finds batches in the pool, it queries no
  // held origin.
  if (context == kWindowContext && in_episode && line_.has_collective_lane()) return false;
  if (lane_of(context) == Lane::kCollective) return slots <= unreserved(0);
  if (in_episode && has_waiting()) return false;  // freed slots go to held channels first
  return slots <= unreserved(headroom_);
}

bool Grants::is_scarce() const {
  return has_waiting() || unreserved(headroom_) < pool_.capacity() / 8;
}

PoolPressure Grants::pressure(bool program_is_away) const {
  constexpr std::uint64_t kMoreThanCanBeOnItsWay = 16 * kMiB / SlotArena::kSlotBytes;
  if (has_waiting()) return PoolPressure::kHigh;  // too late, and resends need the credit
  const std::uint64_t room = unreserved(headroom_);
  if (room >= kMoreThanCanBeOnItsWay) return PoolPressure::kLow;
  return program_is_away && room < headroom_ ? PoolPressure::kCritical : PoolPressure::kHigh;
}

void Grants::on_held(Channel& channel) {
  if (held_channels() == 0) line_.forget_habits();
  channel.in.queues.doubt_stock();
  enqueue(channel);
}

void Grants::enqueue(Channel& channel) {
  if (channel.lane == Lane::kProgram) passed_over_.erase(channel.peer);
  if (channel.in.hold.backlog().oldest_slots == 0) {
    // Takes have emptied the backlog, and the end of an empty grant will reopen the channel.
    SLUICE_MARK("grant: empty, to reopen");
    line_.remove(channel);
    grant(channel, {});
  } else {
    line_.add(channel);
  }
}

void Grants::on_probe_succeeded(const Pattern& pattern) {
  if (pattern.source == kAnySource) on_receive_started(pattern);
}

void Grants::issue(Time now, IsReadAhead is_read_ahead) {
  constexpr Duration kLongestPause = std::chrono::milliseconds(1);
  if (std::exchange(has_received_, false)) receiving_until_ = now + kLongestPause;
  const bool has_stopped = receiving_until_ && now >= *receiving_until_;
  if (has_stopped) receiving_until_.reset();
  if (has_stopped || now >= passed_over_until_) {
    for (const RankId rank : passed_over_) line_.add(channels_.get(rank, Lane::kProgram));
    if (now >= passed_over_until_) not_to_pass_over_.merge(passed_over_);
    passed_over_.clear();
  }
  if (!was_active_ && now >= overdue_at()) {
    SLUICE_MARK("grant: overdue");
    overdue_ += std::exchange(outstanding_, 0);
    ++round_;
  }
  line_saw_no_need_ = false;
  serve_waiting(now, is_read_ahead);
  if (std::exchange(was_active_, false)) last_active_ = now;
}

void Grants::serve_waiting(Time now, IsReadAhead is_read_ahead) {
  while (!line_.empty() && unreserved(headroom_ / 4) > 0) {
    const std::optional<GrantLine::Choice> choice = line_.choose(outstanding_ > 0);
    line_saw_no_need_ = !choice;
    if (!choice) return;
    // Overdue grants may hold all the free slots but the headroom.
    const bool may_use_headroom = choice->reason != GrantLine::Reason::kTurn || overdue_ > 0;
    const std::uint64_t room = unreserved(may_use_headroom ? headroom_ / 4 : headroom_);
    Channel& channel = *choice->channel;
    if (is_read_ahead(channel, receiving_until_.has_value()) &&
        !not_to_pass_over_.contains(channel.peer)) {
      SLUICE_MARK("grant: passed over a channel that is read ahead");
      if (now >= passed_over_until_) passed_over_until_ = now + kReplyTimeout;
      line_.remove(channel);
      passed_over_.insert(channel.peer);
      continue;
    }
    Grant share = share_for(*choice);
    const std::uint64_t least = share.rendezvous ? 1 : channel.in.hold.backlog().oldest_slots;
    // While other grants are bringing data in, wait until a whole share is free.
    if (room < (outstanding_ > 0 ? share.slots : least)) return;
    share.slots = std::min(share.slots, room);
    line_.take(*choice);
    grant(channel, share);
  }
}

Grant Grants::share_for(const GrantLine::Choice& choice) const {
  const BacklogSize& backlog = choice.channel->in.hold.backlog();
  // A message that the pool could never hold gets its turn too, for its envelope alone.
  if (backlog.oldest_slots > pool_.capacity() - headroom_) return {.slots = 1, .rendezvous = true};
  const std::uint64_t senders = line_.size() + outstanding_;
  const std::uint64_t fair_share = std::max(pool_.capacity() / (2 * senders), kWorthwhileGrant);
  std::uint64_t slots = std::min({backlog.slots, fair_share, pool_.capacity() / 4});
  std::uint64_t messages = choice.most_messages;
  if (messages > 0) {
    // If there is room for several visits to every sender, fewer and larger grants will do.
    messages =
        std::clamp(messages, unreserved(headroom_) / (senders * usual_slots_), pool_.capacity());
    slots = std::min(slots, backlog.oldest_slots + (messages - 1) * usual_slots_);
  }
  return {.slots = std::max(slots, backlog.oldest_slots),
          .most_messages = static_cast<std::uint32_t>(messages),
          .only_tag = choice.only_tag};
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
  usual_slots_ = std::max(slots, usual_slots_ * 7 / 8);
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
