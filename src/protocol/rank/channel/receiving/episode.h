// Lists the held channels, and decides which rejections start a recovery.
#pragma once

#include "protocol/common/rank_counters.h"
#include "protocol/rank/channel/channels.h"

namespace sluice {

// A burst from thousands of senders holds thousands of channels, and must not stop the job
// thousands of times. So only the first rejection of an episode starts a recovery. The episode
// lasts until no channel has been held for 20 ms, however many times the pool refills.
//
// The Receiver calls on_held() when a channel becomes held and on_reopened() when it opens, so a
// channel is listed exactly while it is held. Search may change the list's order, but nothing else.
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
  bool backlogs_seem_emptied() const;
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
