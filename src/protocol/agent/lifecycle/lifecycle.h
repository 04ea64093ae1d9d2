// A job's life on one machine: its stages, its failure, and when the agent may leave.
#pragma once

#include <set>

#include "protocol/agent/lifecycle/roster.h"

namespace sluice {

// What it refers to outlives the Lifecycle.
struct LifecycleConfig {
  const JobSettings& job;
  NodeId self;
  const std::vector<std::string>& host_names;  // by machine, for messages; may be empty
  const std::vector<RankId>& world_ranks;      // likewise, by RankId
  Duration start_timeout;                      // for the links to come up
};

class Lifecycle {
 public:
  Lifecycle(const LifecycleConfig& config, const Tree& tree, LinkSet& links, LocalRanks& ranks,
            Time now);

  // The job does not start until this link is up.
  void require_link(NodeId peer, LinkWatch watch);
  void on_link_up(NodeId peer);
  void on_link_lost(NodeId peer, std::string_view what_happened, bool recovery_is_idle, Time now);

  Roster& roster() { return roster_; }
  void on_rank_exited(RankId rank, std::int32_t exit_code, std::string_view how, Time now);
  void on_record(NodeId from, RecordKind kind, ConstBytes body, Time now);
  void fail(std::string_view what, std::int32_t exit_code, Time now);
  // `from` is the neighbour that told us, or this machine.
  void begin_termination(NodeId from);
  bool is_terminating() const { return is_terminating_; }
  std::string name_of(NodeId node) const;

  // Notices this machine's own pause, which must come before it blames anybody else.
  void watch_self(Time now);
  void advance(bool recovery_is_idle, Time now);
  // After the links have written what they had.
  void consider_leaving(Time now);
  Time deadline() const { return std::min(next_watch_, has_left_ ? kNever : leave_by_); }

  const std::optional<JobFailure>& failure() const { return failure_; }
  const std::optional<JobFailure>& deputys_failure() const { return deputys_failure_; }
  // By a failure or the last stage. Nothing is sent after the last word: its hearer may have left.
  bool has_ended() const { return leave_by_ != kNever; }
  std::optional<std::int32_t> exit_code() const;
  JobTotals totals() const;
  Stage stage() const { return stages_.current(); }

 private:
  struct FailureBody {
    NodeId declared_by = 0;
    std::int32_t exit_code = 0;
  };

  void watch_ranks(Time now);
  void on_stage_passed(const StageSummary& job, Time now);
  void adopt(JobFailure failure, Time now);
  void send_failure(NodeId peer);
  bool last_word_is_delivered() const;

  const LifecycleConfig config_;
  const Tree& tree_;
  LinkSet& links_;
  LocalRanks& ranks_;
  Roster roster_;
  Stages stages_;
  std::set<NodeId> links_awaited_;
  std::set<NodeId> links_up_;
  Time started_at_;
  Time last_awake_;
  Time next_watch_;
  std::optional<JobFailure> failure_;
  std::optional<JobFailure> deputys_failure_;
  std::int32_t exit_code_ = 0;
  Time leave_by_ = kNever;
  bool has_left_ = false;
  bool is_terminating_ = false;
};

}  // namespace sluice
