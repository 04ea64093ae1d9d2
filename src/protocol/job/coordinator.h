// What a job's front decides: which keepers take part in an attempt, when that is over, and whether
// there is another. See journal/launcher-one-front.md.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protocol/job/lease.h"
#include "protocol/job/outcome.h"
#include "protocol/job/roster.h"
#include "protocol/job/spares.h"
#include "protocol/job/survey.h"
#include "protocol/job/terminations.h"

namespace sluice {

// The owner passes on what it hears from each keeper, in that keeper's order. It calls advance()
// after that, and at least once in each kPulseInterval, until there is an outcome.
class Coordinator {
 public:
  struct Config {
    std::int32_t machines = 1;
    std::int32_t spares = 0;
    std::int32_t restarts = 0;
    SilenceLimit silence_limit;
    Duration start_timeout{};
    bool may_queue = false;  // as Slurm's steps do; the timeout then runs from the first call
    std::optional<Duration> time_limit{};
  };
  class Port {
   public:
    virtual ~Port() = default;
    // Asked once the last attempt's ranks are gone: why another could give a wrong result.
    virtual std::optional<std::string> obstacle_to_restart() { return std::nullopt; }
    virtual void begin_attempt() = 0;  // on the keepers of roster()
    // Have each keeper knock at its targets, and pass what it has missed to on_knocked().
    virtual void begin_round(const Survey& /*survey*/) {}
    // An attempt's first failure. Tell the user, and the keepers of roster().
    virtual void raise_alarm(const JobFailure& failure) = 0;
    virtual void say(const std::string& line) = 0;
    virtual std::string host_of(KeeperId keeper) const = 0;  // empty if it is not known yet
    // Whether the user has given one host two names.
    virtual bool share_a_host(KeeperId one, KeeperId other) const { return one == other; }
    // SIGTERM has gone to every process of the front's host, and not only to the front, while ranks
    // ran.
    virtual bool is_own_host_signalled() const { return false; }
  };

  Coordinator(const Config& config, Port& port, Time now);

  // For any sign of life. Returns whether the keeper's lease may be renewed.
  bool on_heard(KeeperId keeper, Time now);
  // It has no ranks, and can take part in an attempt.
  void on_ready(KeeperId keeper, bool is_on_our_host = false);
  // Whether ranks of an earlier job are left on its host. The first attempt waits for those.
  void on_orphans(KeeperId keeper, bool are_left) { keepers_.at(keeper).has_orphans = are_left; }
  void begin_no_attempt_before(Time time) {
    no_attempt_before_ = std::max(no_attempt_before_, time);
  }
  bool awaits_orphans() const {
    return attempts_ == 0 && std::ranges::any_of(keepers_, &Keeper::has_orphans);
  }
  void on_knocked(KeeperId keeper, std::int64_t round, const std::vector<KeeperId>& missed) {
    survey_.on_knocked(keeper, round, missed);
  }
  void on_failure(KeeperId keeper, const JobFailure& failure);
  // No process of its attempt is left.
  void on_ended(KeeperId keeper, const Outcome& outcome);
  // It has had SIGTERM itself, so it takes part in no further attempt.
  void on_terminated(KeeperId keeper, bool is_by_scheduler, Time now);
  // Its agent's account of a SIGTERM.
  void on_stopped(KeeperId keeper, const StopRequests& account, Time now);
  // Its agent has heard of a SIGTERM on that machine, whose own keeper may not reach us.
  void on_hearsay(KeeperId keeper, NodeId machine, Time now);
  // A fault of the network can cause either of these. Both at once, and then silence, are a death.
  void on_line_closed(KeeperId keeper) { keepers_.at(keeper).is_line_closed = true; }
  void on_login_ended(KeeperId keeper, Time now) { keepers_.at(keeper).login_ended_at = now; }
  // It will never be heard again.
  void on_gone(KeeperId keeper, const std::string& why);
  void on_all_gone(const std::string& why);
  // Whether its host may have rebooted, and would be of use.
  bool needs_successor(KeeperId keeper, Time now) const;
  // It has died, and a new keeper has called from its host.
  void on_successor(KeeperId keeper, Time now);
  // Before the first attempt: all keepers have been killed, and others are being started.
  void await_keepers_anew();

  bool forbid_restarts() { return std::exchange(may_restart_, false); }  // false if none was left
  void on_users_interrupt();
  void fail_for_good(const JobFailure& failure);
  void advance(Time now);

  std::int32_t attempts() const { return attempts_; }  // that have begun
  bool is_running() const { return is_running_; }
  bool is_sound() const { return is_running_ && outcome_.kind != Outcome::Kind::kFailed; }
  const std::vector<KeeperId>& roster() const { return roster_; }  // by machine
  // Its place in the attempt that is running, unless it has ended there or has been given up.
  std::optional<NodeId> machine_of(KeeperId keeper) const { return keepers_.at(keeper).machine; }
  const std::vector<Loss>& losses() const { return losses_; }
  std::int32_t spares_left() const { return spares_.left(); }
  bool is_any_out_of_reach(Time now) const;
  bool may_all_have_died(Time now) const;  // by their silence
  // Past if its ranks are known to be gone, or have no lease.
  Time end_of_open_lease(KeeperId keeper) const;
  bool is_over() const { return is_over_; }
  const Outcome& outcome() const { return outcome_; }  // of the latest attempt, so far

 private:
  enum class State : std::uint8_t { kAwaited, kReady, kBusy, kEnded };
  struct Keeper {
    State state = State::kAwaited;
    Time heard_at{};
    Time stirred_at{};           // its first sign of life after a silence
    Time away_at = Time::min();  // when it had last been silent for the silence limit
    Time login_ended_at = Time::min();
    bool is_line_closed = false;
    bool has_orphans = false;
    bool is_on_our_host = false;  // so no cut can part us
    std::optional<NodeId> machine;
    std::optional<std::string> why_gone;
    bool is_terminated = false;
  };

  std::string name_of(NodeId machine) const;
  void note_failure(JobFailure failure);
  void note_loss(NodeId machine);
  Time ranks_are_gone_at(const Keeper& keeper) const;
  void judge_silences(Time now);
  void overlook(Duration pause, Time now);
  bool has_our_absence_failed_it() const;
  void keep_time_limit(Time now);
  bool may_restart() const;
  bool is_on_the_only_host(KeeperId keeper) const;  // that has ranks
  bool is_own_host_shutting_down() const;
  bool can_explain_failure(Time now) const;
  void judge_terminations(Time now);
  void end_attempt(Time now);
  Prospect prospect_of(KeeperId id, Time now) const;
  void watch_spares(Time now);
  void regroup(Time now);
  void fill_seats(const std::vector<bool>& is_available, Time now);
  void give_up_for_want_of(NodeId machine);
  void begin_attempt(const std::vector<KeeperId>& roster, Time now);

  const Config config_;
  Port& port_;
  std::vector<Keeper> keepers_;
  std::vector<KeeperId> roster_;
  std::vector<Loss> losses_;
  Spares spares_;
  Time calls_due_by_;
  Time spares_due_by_ = kNever;
  Time no_attempt_before_{};  // because of ranks that no keeper of ours can tell of
  Time last_awake_;
  Time last_heard_any_;
  // Our latest absence that was long enough to use up the keepers' leases.
  Time absent_from_ = kNever;
  Time absent_until_{};
  Time terminations_known_at_{};
  StopRequests own_stop_requests_;
  Time time_limit_at_;
  bool has_told_of_separation_ = false;
  std::int32_t attempts_ = 0;
  bool may_restart_;  // once false, it stays so
  bool is_running_ = false;
  bool is_over_ = false;

  // Of the latest attempt.
  Time began_{};
  Time failed_at_{};
  Outcome outcome_;
  bool has_any_ended_ = false;
  std::vector<bool> was_away_;  // by keeper, when it failed
  Terminations terminations_;
  Time jobs_own_failure_at_ = kNever;
  std::optional<NodeId> suspect_;
  Survey survey_;
};

}  // namespace sluice
