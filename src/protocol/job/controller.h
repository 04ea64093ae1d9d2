// What is decided about a job, however it was launched: which keepers take part in an attempt, when
// its ranks must stop, what its end means, and whether there is another. Keepers report and obey.
// See journal/one-controller.md.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "protocol/job/account.h"
#include "protocol/job/kept_signals.h"
#include "protocol/job/lease.h"
#include "protocol/job/spares.h"
#include "protocol/job/survey.h"
#include "protocol/job/terminations.h"

namespace sluice {

// After Ctrl-C or a hangup, ranks have this long to act on the signal. SIGTERM gives the whole
// grace.
inline constexpr Duration kInterruptGrace = std::chrono::seconds(1);
// When a failed job's ranks have been killed, a machine goes on telling the others for this long.
inline constexpr Duration kFarewellLimit = std::chrono::seconds(1);
// Beyond the ranks' own time after an interrupt, for the machines to end.
inline constexpr Duration kMachineEndLimit = 2 * kFarewellLimit;

// The owner passes on what it hears from each keeper, in that keeper's order. It calls advance()
// after that, by deadline(), and with other keepers at least once in each kPulseInterval.
class Controller {
 public:
  // Where it runs, which limits what it can know.
  enum class Post : std::uint8_t {
    // It grants the leases and is never replaced, so a keeper's silence is for it to judge.
    kFront,
    // It may be the one that is cut off, while another has taken over; see regrouping.h.
    kLowestKeeper,
    // There are no keepers, and no restarts. It hears of other machines only through its agent.
    kOwnMachine,
  };
  struct Config {
    Post post = Post::kFront;
    std::int32_t machines = 1;
    std::int32_t spares = 0;
    std::int32_t restarts = 0;
    SilenceLimit silence_limit;
    Duration grace{};
    Duration start_timeout{};
    bool may_queue = false;  // as Slurm's steps do; the timeout then runs from the first call
    bool may_hosts_return = false;    // after a reboot
    bool may_hosts_be_added = false;  // to the host file
    std::optional<Duration> time_limit{};
  };
  class Port {
   public:
    virtual ~Port() = default;
    // These go to the keepers of roster().
    virtual void begin_attempt() {}  // that of record(), and pass on the signals that it is owed
    virtual void raise_alarm(const JobFailure& /*failure*/) {}  // the first; tell the user too
    virtual void signal_ranks(int /*signal*/) {}
    virtual void stop_ranks(const StopRequests& /*why*/) {}  // with SIGTERM and the grace
    virtual void kill_ranks() {}

    // Have each keeper knock at its targets, and pass what it has missed to on_knocked().
    virtual void begin_round(const Survey& /*survey*/) {}
    virtual void give_notice(KeeperId /*keeper*/) {}  // so that its ranks move their copies off it
    virtual void send_away(KeeperId /*keeper*/) {}    // as if it had had SIGTERM
    virtual void answer(KeeperId /*keeper*/, const WishAnswer& /*answer*/) {}
    virtual void say(const std::string& line) = 0;

    // Asked when enough keepers are ready and no lease of ours is open. It is asked again.
    virtual bool may_seat(const std::vector<KeeperId>& /*roster*/) { return true; }
    // Asked last: why another attempt could give a wrong result.
    virtual std::optional<std::string> obstacle_to_restart() { return std::nullopt; }
    // Beside that, why the job could not do without these keepers.
    virtual std::optional<std::string> obstacle_to_drain(const std::vector<KeeperId>& /*named*/) {
      return std::nullopt;
    }
    virtual std::string host_of(KeeperId keeper) const = 0;  // empty if it is not known yet
    virtual bool is_called(KeeperId keeper, const std::string& host) const {
      return host_of(keeper) == host;
    }
    // Whether the user has given one host two names.
    virtual bool share_a_host(KeeperId one, KeeperId other) const { return one == other; }
  };

  Controller(const Config& config, Port& port, Time now);
  // In the middle of that attempt, which another has begun.
  void take_over(const Record& record, Time now);
  void start_clock(Time job_began);  // of the time limit

  // For any sign of life. Returns whether the keeper's lease may be renewed.
  bool on_heard(KeeperId keeper, Time now) { return on_heard(keeper, now, now); }
  // A drain counts on a keeper only if that has spoken to its controller since it was asked for.
  bool on_heard(KeeperId keeper, Time spoke_at, Time now);
  // It has no ranks, and can take part in an attempt; or it has none and cannot just now.
  void on_ready(KeeperId keeper, bool is_on_our_host = false);
  void on_unready(KeeperId keeper);
  void on_account(KeeperId keeper, const Account& account, Time heard_at);
  // These two are part of an account.
  void on_failure(KeeperId keeper, const JobFailure& failure);
  void on_ended(KeeperId keeper, const Outcome& outcome);
  void on_rumour(const JobFailure& failure, Time known_since);  // its keeper may be out of reach
  void on_knocked(KeeperId keeper, std::int64_t round, const std::vector<KeeperId>& missed) {
    survey_.on_knocked(keeper, round, missed);
  }
  // Whether ranks of an earlier job are left on its host. The first attempt waits for those.
  void on_orphans(KeeperId keeper, bool are_left) { keepers_.at(keeper).has_orphans = are_left; }
  void begin_no_attempt_before(Time time) {
    no_attempt_before_ = std::max(no_attempt_before_, time);
  }
  // A fault of the network can cause either of these. Both at once, and then silence, are a death.
  void on_line_closed(KeeperId keeper) { keepers_.at(keeper).is_line_closed = true; }
  void on_login_ended(KeeperId keeper, Time now) { keepers_.at(keeper).login_ended_at = now; }
  // It will never be heard again.
  void on_gone(KeeperId keeper, const std::string& why);
  void on_all_gone(const std::string& why);
  // It has died, and a new keeper has called in its name.
  void on_successor(KeeperId keeper, Time now);
  // Before the first attempt: all keepers have been killed, and others are being started.
  void await_keepers_anew();

  // From the user. `cause` is for the failure, if the ranks do not finish in time.
  void on_interrupt(int signal, const std::string& cause, Time now);
  void on_user_signal(int signal, Time now);
  // Returns the refusal, which is empty if the wish is granted. Nothing means: ask again soon.
  std::optional<std::string> on_wish(const Wish& wish, Time now);
  std::string why_wish_waits(const Wish& wish) const;  // empty unless that may take long
  bool forbid_restarts() { return std::exchange(may_restart_, false); }  // false if none was left
  void fail_for_good(const JobFailure& failure);

  void advance(Time now);
  Time deadline() const;

  const Record& record() const { return record_; }
  std::int32_t attempts() const { return record_.attempt + 1; }  // that have begun
  const std::vector<KeeperId>& roster() const { return record_.roster; }
  const std::vector<Loss>& losses() const { return record_.losses; }
  bool may_restart() const;
  // Whether another attempt could follow this one without one of its keepers.
  bool may_replace_a_machine() const {
    return may_restart() &&
           (config_.spares > 0 || config_.may_hosts_return || config_.may_hosts_be_added);
  }
  bool is_running() const { return is_running_; }
  bool is_sound() const { return is_running_ && outcome_.kind != Outcome::Kind::kFailed; }
  // Its place in the attempt that is running, unless it has ended there or has been given up.
  std::optional<NodeId> machine_of(KeeperId keeper) const { return keepers_.at(keeper).machine; }
  std::int32_t spares_left() const { return spares_.left(); }
  bool awaits_orphans() const {
    return attempts() == 0 && std::ranges::any_of(keepers_, &Keeper::has_orphans);
  }
  bool is_lost(KeeperId keeper, Time now) const {
    return !machine_of(keeper) && prospect_of(keeper, now) == Prospect::kLost;
  }
  // Whether its host may have rebooted, and would be of use.
  bool needs_successor(KeeperId keeper, Time now) const;
  bool is_any_out_of_reach(Time now) const;
  std::set<KeeperId> keepers_in_reach_with(bool Account::*flag, Time now) const;
  bool may_all_have_died(Time now) const;  // by their silence
  // Past if its ranks are known to be gone, or have no lease.
  Time end_of_open_lease(KeeperId keeper) const;
  int interrupted_by() const { return interrupted_by_; }
  bool were_ranks_interrupted() const { return were_ranks_interrupted_; }
  bool has_user_waited_enough(Time now) const { return now >= leave_at_; }
  bool is_over() const { return is_over_; }
  const Outcome& outcome() const { return outcome_; }  // of the latest attempt, so far
  // Whether that is our own, for a stop, a shutdown or the time limit, and no machine's.
  bool has_overruled() const { return has_overruled_; }
  // A planned departure has ended that attempt. The second is for an earlier controller's word.
  bool is_restart_free() const { return is_restart_free_; }
  void make_restart_free() { is_restart_free_ = true; }

 private:
  // A keeper that was heard this recently is taken to be there.
  static constexpr Duration kFresh = 5 * kPulseInterval;

  enum class State : std::uint8_t { kAwaited, kReady, kUnready, kBusy, kEnded };
  struct Keeper {
    State state = State::kAwaited;
    Time heard_at{};
    Time spoke_at = Time::min();  // the same, but never moved on for a pause or a take-over
    Time stirred_at{};            // its first sign of life after a silence
    Time away_at = Time::min();   // when it had last been silent for the silence limit
    Time login_ended_at = Time::min();
    Time old_ranks_gone_at{};  // those of the keeper that it has succeeded
    bool is_line_closed = false;
    bool has_orphans = false;
    bool follows_a_leaver = false;    // in its seat, since the latest attempt began
    std::int32_t had_notice_in = -1;  // that attempt
    bool is_on_our_host = false;      // so no cut can part us
    std::optional<NodeId> machine;
    std::optional<std::string> why_gone;
    Leave leave = Leave::kNone;
    Account account;    // as last heard
    WishAnswer answer;  // the latest
  };
  struct Drain {
    Time asked_at;
    std::string why_it_waits;
  };

  // controller.cpp: what is heard.
  void answer_wish_of(KeeperId keeper, Time now);
  void on_leave(KeeperId keeper, Leave leave, Time now);
  void on_stopped(KeeperId keeper, const StopRequests& account, Time now);
  void on_hearsay(NodeId machine, Time now);
  bool can_explain_failure(Time now) const;
  void note_failure(JobFailure failure);
  void overlook(Duration pause, Time now);
  void judge_silences(Time now);
  Time ranks_are_gone_at(const Keeper& keeper) const;
  std::string name_of(NodeId machine) const;

  // controller_ending.cpp: the orders to stop, and what an attempt's end means.
  void stop_for_user(int signal, const std::string& cause, Time now);
  void keep_time_limit(Time now);
  void kill_for_user(Time now);
  bool is_on_the_only_host(KeeperId keeper) const;  // that has ranks
  bool were_ranks_asked_to_stop(const StopRequests& all) const;
  bool is_attempt_over(Time now) const;
  bool has_our_absence_failed_it() const;
  void judge_stop_requests(Time now);
  void end_attempt(Time now);
  void note_loss(NodeId machine);

  // controller_drains.cpp: hosts that the user wants to leave.
  std::int32_t spares_left_without(const std::vector<KeeperId>& leavers, std::optional<Time> since,
                                   Time now) const;
  std::string reason_to_refuse_drain(const std::vector<KeeperId>& named, Time now);
  std::optional<std::string> reason_for_drain_to_wait(const std::vector<KeeperId>& named,
                                                      Time asked_at, Time now) const;
  std::optional<std::string> drain(const std::string& host, Time now);
  bool is_a_machine_leaving() const;
  void give_notice_to(const std::string& host);
  void await_more_drains(Time now);

  // controller_seating.cpp: the next attempt.
  Prospect prospect_of(KeeperId id, Time now) const;
  std::int32_t available_spares(Time now) const;
  void watch_spares(Time now);
  void regroup(Time now);
  void lack_a_spare_for(NodeId machine, std::size_t gaps, Time now);
  CopyMap copy_map() const;
  bool awaits_a_holder(const CopyMap& copies, const std::vector<bool>& is_fit, Time now);
  void fill_seats(const std::vector<bool>& is_available, Time now);
  void begin_attempt(const std::vector<KeeperId>& next, Time now);
  void enter_attempt(Time now);

  const Config config_;
  Port& port_;
  std::vector<Keeper> keepers_;
  Record record_;
  Spares spares_;
  Time calls_due_by_;
  Time spares_due_by_ = kNever;
  Time no_attempt_before_{};  // because of ranks that no keeper of ours can tell of
  Time last_awake_;
  Time last_heard_any_;
  // Our latest absence that was long enough to use up the keepers' leases.
  Time absent_from_ = kNever;
  Time absent_until_{};
  Time signals_known_at_{};  // until then, a SIGTERM may still be on its way to other machines
  std::map<std::string, Drain> drains_;  // by host, until the answer
  StopRequests own_stop_requests_;
  Time time_limit_at_ = kNever;
  bool has_reached_time_limit_ = false;
  int interrupted_by_ = 0;
  bool has_had_a_signal_ = false;  // and not only `sluice stop`
  JobFailure interruption_;
  Time kill_at_ = kNever;
  Time leave_at_ = kNever;
  bool were_ranks_interrupted_ = false;
  bool has_told_of_separation_ = false;
  bool may_restart_;  // once false, it stays so
  bool is_running_ = false;
  bool is_over_ = false;

  // Of the latest attempt.
  Time began_{};
  Time failed_at_{};
  Outcome outcome_;
  bool has_overruled_ = false;
  bool has_any_ended_ = false;
  std::vector<bool> was_away_;  // by keeper, when it failed
  Terminations terminations_;
  std::optional<StopRequests> pooled_stops_;  // if the agents have agreed on them
  KeptSignals kept_signals_;
  Time jobs_own_failure_at_ = kNever;
  bool is_restart_free_ = false;
  Time returns_due_by_ = kNever;
  Time holders_due_by_ = kNever;
  std::optional<NodeId> suspect_;
  Survey survey_;
};

}  // namespace sluice
