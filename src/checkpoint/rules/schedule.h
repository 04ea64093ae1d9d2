// When a checkpoint is due, and how often the ranks vote on that.
//
// Clocks and signals differ among the ranks, so only a vote can give them one answer. They hold it
// at the same call, by a count that they all derive from the last vote's result.
#pragma once

#include <optional>

#include "base/types.h"

namespace sluice::checkpoint {

// Young's interval, at which the checkpoints cost as much as the work that is done again.
Duration best_interval(Duration cost, NodeId machines);

// How long before a time limit the last checkpoint must be asked for.
Duration lead_before_deadline(Duration cost, std::optional<Duration> cost_of_sharing,
                              Duration step);

// Commits that were refused in a row for the program's fault.
class Mistakes {
 public:
  // Returns whether the job should end. A program that is only unlucky now and then has longer runs
  // of them the longer it lives, so the limit grows with the checkpoints that it has.
  bool note(Time now, std::uint64_t checkpoints);
  int count() const { return count_; }

 private:
  int count_ = 0;
  Time since_{};
};

class VotingPace {
 public:
  // Counts a call. True if the ranks vote at this one.
  bool is_vote_next() { return ++calls_ >= stride_; }
  // The time from call to call since the last vote, which this rank puts on its ballot.
  Duration begin_vote(Time now);
  // With the longest of those times.
  void on_result(Duration step);
  // The time until now was no step.
  void resume(Time now);

  Duration step() const { return step_.value_or(Duration{}); }
  // Otherwise the result is read at the next vote, and so nobody waits for it.
  bool waits_for_result() const;

 private:
  int calls_ = 0;
  int stride_ = 1;
  Time since_{};
  std::optional<Duration> step_;
};

}  // namespace sluice::checkpoint
