// An overflow episode lasts from a first rejection until no channel has been held for a moment. It
// costs one recovery, however many times the pool refills.
#pragma once

#include "protocol/common/rank_counters.h"
#include "protocol/rank/channel/channels.h"

namespace sluice {

class Episode {
 public:
  using HeldChannels = IntrusiveList<Channel, &Channel::held>;

  Episode(RecoveryScope scope, Port& port, RankCounters& counters)
      : scope_(scope), port_(port), counters_(counters) {}

  // A channel is also held if its packet was trimmed because its sender wrongly thought this rank
  // closed, or was fenced and comes too late for the last recovery. Neither is a new overflow.
  void on_held(Channel& channel, bool out_of_slots);
  void on_reopened(Channel& channel);
  void on_recovered() { awaiting_recovery_ = false; }
  // What the held senders were last heard to have waiting.
  std::uint64_t backlog_slots() const;
  // What the counter still lacks. A job can end before its last held channel has been reopened.
  Duration held_so_far() const { return held_.empty() ? Duration() : port_.now() - changed_at_; }

  bool is_running() const { return overflowed_ && !held_.empty(); }
  // No grant or query is sent until the job has drained and resumed.
  bool awaits_recovery() const { return awaiting_recovery_; }
  HeldChannels& held() { return held_; }
  std::size_t held_count() const { return held_.size(); }

 private:
  RecoveryScope scope_;
  Port& port_;
  RankCounters& counters_;
  HeldChannels held_;
  bool overflowed_ = false;
  bool awaiting_recovery_ = false;
  Time changed_at_{};  // when held_ last became empty, or stopped being so
};

}  // namespace sluice
