// Decides which held senders get the pool's free slots.
#pragma once

#include <set>

#include "protocol/common/pool_pressure.h"
#include "protocol/rank/channel/receiving/grant_line.h"

namespace sluice {

// A recovery frees no slots, so if every held sender sent its backlog again at once, the pool would
// only overflow again. The receiver therefore reserves slots as they come free, and grants them to
// the held senders, in the order of a GrantLine. A slot is only counted here: the Matcher allocates
// it when its message comes.
//
// Only the Receiver changes it. It asks admits() before it stores a message that was not granted,
// so that the reserved slots are always free. It calls enqueue() when a held channel needs a grant,
// and issue() in each pump while channels are held and no recovery is awaited. The sender's reply
// to a grant is any number of messages and then an end, which the Receiver reports in that order.
class Grants {
 public:
  Grants(const SlotArena& pool, Channels& channels);

  // Whether a message that nobody asked for may have these slots.
  bool admits(ContextId context, std::uint64_t slots, bool in_episode) const;
  // Whether such messages are likely to be rejected for now.
  bool is_scarce() const;
  // Whether the grants bring only a few messages in a round trip, because the pool is full or the
  // line sees no need for more.
  bool are_stuck() const {
    const bool is_trickle = line_saw_no_need_ && outstanding_ > 0;
    return reserved_ <= headroom_ / 2 && (is_trickle || pool_.free() <= pool_.capacity() / 4);
  }
  // The network could fill the pool before the machine's lending has shrunk.
  PoolPressure pressure(bool program_is_away) const;

  void on_held(Channel& channel);
  // The held channel's backlog has changed, or its grant has ended.
  void enqueue(Channel& channel);
  void on_answer(Channel& channel) {
    if (channel.lane != Lane::kProgram) return;
    not_to_pass_over_.erase(channel.peer);
    if (passed_over_.contains(channel.peer)) enqueue(channel);
  }
  // Signs of what the program will receive next. A matched probe counts as a receive.
  void on_receive_started(const Pattern& pattern) {
    if (held_channels() == 0 || lane_of(pattern.context) != Lane::kProgram) return;
    line_.on_receive_started(pattern);
    has_received_ = true;
  }
  void on_probe_succeeded(const Pattern& pattern);
  // A grant would void a query's wishes, send cached data again, and keep some from being used. So
  // a channel that `is_read_ahead` is passed over until its next answer, or for a short time.
  using IsReadAhead = FunctionRef<bool(const Channel&, bool program_is_receiving)>;
  void issue(Time now, IsReadAhead is_read_ahead);
  Time deadline() const {
    if (passed_over_.empty()) return overdue_at();
    return std::min({overdue_at(), passed_over_until_, receiving_until_.value_or(kNever)});
  }

  void on_granted_message(std::uint64_t slots);
  void on_grant_end(const ReceiverHold::EndedGrant& ended);

  // Not counting the overdue ones, on which nothing may wait.
  std::size_t outstanding() const { return outstanding_; }
  std::uint64_t completed() const { return completed_; }

 private:
  std::size_t held_channels() const {
    return line_.size() + passed_over_.size() + outstanding_ + overdue_;
  }
  bool has_waiting() const { return !line_.empty() || !passed_over_.empty(); }
  std::uint64_t unreserved(std::uint64_t kept_back) const;
  // When the outstanding grants become overdue, unless something is heard of one of them.
  Time overdue_at() const { return outstanding_ > 0 ? last_active_ + kReplyTimeout : kNever; }
  void serve_waiting(Time now, IsReadAhead is_read_ahead);
  Grant share_for(const GrantLine::Choice& choice) const;
  void grant(Channel& channel, const Grant& granted);

  const SlotArena& pool_;
  Channels& channels_;
  // Slots that unsolicited messages cannot fill. They keep collectives moving past a full pool, and
  // let grants fetch what the program will want next.
  const std::uint64_t headroom_;
  std::uint64_t reserved_ = 0;
  std::size_t outstanding_ = 0;
  std::size_t overdue_ = 0;
  // When all outstanding grants have been silent for too long, they become overdue together and a
  // new round begins. Their slots stay reserved, because a granted message cannot be refused.
  std::uint32_t round_ = 0;
  bool was_active_ = false;  // since the last issue()
  Time last_active_{};
  std::uint64_t completed_ = 0;
  std::uint64_t usual_slots_ = 1;  // of the larger granted messages
  GrantLine line_;
  bool line_saw_no_need_ = false;  // in the last issue(), although there was room
  // Both are of the program's lane. The second have waited long enough since their last answer.
  std::set<RankId> passed_over_, not_to_pass_over_;
  Time passed_over_until_{};
  bool has_received_ = false;            // since the last issue()
  std::optional<Time> receiving_until_;  // nothing once the program seems to have stopped
};

}  // namespace sluice
