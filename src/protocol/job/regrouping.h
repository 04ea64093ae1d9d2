// How the keepers of a `--join` agree on each attempt, with no front and whichever of them is lost.
// See journal/launcher-restarts.md.
//
// Each keeper keeps telling its Standing to the lowest-numbered one that it can reach, and gets
// that one's in return. Whoever hears enough that are waiting, and no lower one, proposes a Plan,
// which runs once all of its machines have accepted it. There are fewer spares than machines, so
// any two plans share a keeper, and a keeper is in one at a time. No election is needed.
//
// While a machine is missing, a plan takes only keepers that have been in no sound attempt for
// longer than a lease. So an attempt is backed for as long as more keepers than there are spares
// are sound in it, and its ranks may run for a lease from the last time when that is known to have
// held.
//
// A plan may come sooner. Backing reaches a missing keeper only from one that is present, dates
// from no later than that one last heard it, and is not passed on after a failure. So its lease
// ends a term after any of those present last heard any of the missing.
#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/job/lease.h"
#include "protocol/job/outcome.h"
#include "protocol/job/roster.h"
#include "protocol/job/spares.h"
#include "protocol/job/survey.h"

namespace sluice {

struct Plan {
  std::int32_t attempt = -1;
  std::string seed;                  // random; it names the plan, and gives the attempt's key
  std::vector<KeeperId> roster;      // by machine
  std::vector<std::string> tickets;  // likewise
  std::vector<std::string> cards;    // by keeper; empty for one that was never heard
  std::vector<Loss> losses;
  std::string first_card;  // keeper 0's as the job began; one that is started afresh has another
  std::set<int> owed_signals;  // some rank of the last attempt could not act on these
};

struct Standing {
  enum class Phase : std::uint8_t { kWaiting, kAccepted, kRunning };
  // How an attempt has ended, as far as anybody is known to know.
  enum class News : std::uint8_t { kNone, kFailure, kJobsEnd };

  KeeperId keeper = 0;
  KeeperId reaches = 0;  // a lower one that answers it, or else itself
  std::string card;      // where it is; only the owner reads that
  std::string ticket;    // random, and good for one plan, so that none is built on old news of it
  std::string origin;    // the seed of the job's first attempt that is known to have run
  std::int64_t quiet_ns = 0;          // how long it has been in no sound attempt
  std::int64_t age_ns = 0;            // how long ago the first attempt began, as far as it knows
  std::int64_t longest_grace_ns = 0;  // of all keepers that it has heard of
  std::int32_t spares_left = 0;       // as the lowest keeper counts them

  // A round of the lowest keeper's Survey with the cards of the receiver's targets, and the answer.
  std::int64_t round = 0;
  std::map<KeeperId, std::string> targets;
  std::int64_t knocked_round = 0;
  std::vector<KeeperId> missed;

  // Its own clock, and the latest stamp and ticket that it has had from the receiver. So the
  // receiver knows on its own clock a time after which this was written.
  std::int64_t stamp_ns = 0;
  std::int64_t your_stamp_ns = 0;
  std::string your_ticket;

  // About the latest plan that it knows.
  std::int32_t attempt = -1;
  std::string seed;
  Phase phase = Phase::kWaiting;
  bool has_accepted = false;
  bool have_all_accepted = false;
  bool sees_it_run = false;        // here, or on a keeper that it hears
  bool has_enough = false;         // keepers for the next plan, once the old ranks must be gone
  bool may_run_elsewhere = false;  // enough keepers for that are out of reach, and may live
  bool may_have_run_elsewhere = false;  // the same, though they may be gone by now
  std::int64_t backed_ago_ns = -1;      // negative if it was never known to be backed
  // With news, for a lower keeper: how long ago it last could have backed each keeper, and any.
  std::map<KeeperId, std::int64_t> lent_ago_ns;
  std::int64_t lent_to_any_ago_ns = 0;
  News news = News::kNone;
  Outcome outcome;                               // if there is news
  std::map<int, std::int64_t> signal_stamps_ns;  // when it last had SIGUSR1 and SIGUSR2
  std::set<int> unheeded_signals;                // by one of its ranks
  std::set<int> ignored_signals;  // kept ones, which are owed only if no rank has heeded them
  std::set<int> heeded_signals;   // on any machine
};

// The owner calls advance() after each event, and at least once in each kPulseInterval.
class Regrouping {
 public:
  struct Config {
    KeeperId self = 0;
    std::int32_t machines = 1;
    std::int32_t spares = 0;
    std::int32_t restarts = 0;
    SilenceLimit silence_limit;
    Duration grace{};
    Duration start_timeout{};
  };
  class Port {
   public:
    virtual ~Port() = default;
    virtual void begin_attempt(NodeId machine) = 0;  // of plan()
    virtual void fail_attempt(const JobFailure& failure) = 0;
    virtual void kill_attempt() = 0;
    virtual std::string random_name() = 0;
    // At the link ports on these cards. Pass what it has missed to on_knocked().
    virtual void knock(std::int64_t /*round*/, const std::map<KeeperId, std::string>& /*cards*/) {}
    virtual void say(const std::string& /*line*/) {}
    virtual std::string host_on(const std::string& card) const { return card; }
  };
  // A keeper that was heard this recently is taken to be there.
  static constexpr Duration kFresh = 3 * kPulseInterval;

  Regrouping(const Config& config, Port& port, Time now);

  void set_card(std::string card) { own_.card = std::move(card); }
  // The plan comes along if lacks_plan() was true at the sender.
  void on_heard(const Standing& other, const Plan* plan, Time now);
  // It is not just out of reach, until it is heard again.
  void on_gone(KeeperId keeper) { peers_.at(keeper).is_gone = true; }
  // Its process has closed a connection or is not there, so its host is not frozen.
  void on_line_closed(KeeperId keeper) { peers_.at(keeper).is_line_closed = true; }
  void on_knocked(std::int64_t round, const std::vector<KeeperId>& missed);
  // Of our own attempt. After the second, no process of it is left here.
  void on_failure(const JobFailure& failure, Time now);
  void on_ended(const Outcome& outcome, Time now);
  // Such a signal may ask for a checkpoint, which takes every rank.
  void on_user_signal(int signal, Time now) {
    own_.signal_stamps_ns[signal] = (now - Time{}).count();
  }
  void on_signal_unheeded(int signal) { own_.unheeded_signals.insert(signal); }
  void on_signal_ignored(int signal) { own_.ignored_signals.insert(signal); }
  void on_signal_heeded(int signal) { own_.heeded_signals.insert(signal); }
  void forbid_restarts() { may_restart_ = false; }
  void advance(Time now);

  const Standing& standing() const { return own_; }
  Standing standing_for(KeeperId receiver, Time now) const;
  Time lease_end(Time now) const;  // of the ranks that run here
  // Past, unless its ranks may be frozen, with nobody there to tell of them.
  Time end_of_unattended_lease(KeeperId keeper, Time now) const;
  const Plan& plan() const { return plan_; }
  bool is_plan_sound() const {
    return own_.have_all_accepted && own_.news == Standing::News::kNone;
  }
  bool hears(KeeperId keeper, Time now) const { return fresh_standing(keeper, now) != nullptr; }
  bool lacks_plan(KeeperId keeper) const;
  // These are for when no attempt runs here. After the first, all who could be told have been.
  bool is_over(Time now, bool is_hurried = false) const;
  bool has_waited_in_vain(Time now) const;
  std::vector<NodeId> missing_machines(Time now) const;  // as far as we can tell

 private:
  struct Peer {
    std::optional<Standing> standing;
    Time heard_at{};
    Time sound_at = Time::min();  // in our plan, at this time or later
    Time away_at = Time::min();   // when it had last been silent for the silence limit
    Time away_from{};
    bool is_gone = false;
    bool is_line_closed = false;
    Time lent_at = Time::min();  // when it was last heard before there was news
    Time ran_at = Time::min();   // its ranks, at this time or later
  };

  const Standing* fresh_standing(KeeperId keeper, Time now) const;
  bool do_all_machines(Time now, bool (*condition)(const Standing&)) const;
  Duration time_for_old_ranks(bool is_only_the_suspect_missing) const;
  Duration term_for(Duration grace) const;
  bool have_missing_leases_ended(Time now) const;
  bool may_run_elsewhere(Time now, bool counts_the_gone) const;
  void note_backing(Time now);
  bool is_any_machine_in_doubt(Time now) const;
  Time signalled_at(KeeperId keeper, int signal) const;
  bool has_any_machine_missed(int signal, Time came_at, const std::vector<NodeId>& missing) const;
  std::set<int> owed_signals(const std::vector<NodeId>& missing, Time now) const;
  bool is_away(const Peer& peer, Time now) const;
  NodeId find_suspect() const;
  void take_news(Standing::News news, const Outcome& outcome, Time now);
  void note_own_outcome(const Outcome& outcome, Time now);
  void adopt(const Plan& plan, Time now);
  void watch_spares(Time now);
  std::map<KeeperId, std::string> targets_of(KeeperId keeper) const;
  void take_part_in(std::int64_t round, const std::map<KeeperId, std::string>& targets);
  void propose(Time now);

  const Config config_;
  Port& port_;
  const Time started_at_;
  Standing own_;
  Plan plan_;
  std::vector<Peer> peers_;
  Spares spares_;
  Survey survey_;                  // while we are the lowest
  std::int64_t latest_round_ = 0;  // in which we have knocked
  bool may_restart_ = true;
  bool has_ranks_ = false;  // perhaps of an earlier plan
  Time quiet_since_;        // kNever in a sound attempt
  Time accepted_at_{};
  Time settled_at_{};  // in plan_: when we adopted it, or last waited for all to accept it
  Time backed_at_ = Time::min();  // when plan_ was last known to be so
  Time leading_since_;            // when we last heard a lower keeper, or woke from a long pause
  Time last_awake_;
  Time waiting_since_;
  Time failed_at_ = kNever;  // when we last learned that an attempt had
  Time ended_at_ = kNever;
  Time job_began_at_ = kNever;
};

}  // namespace sluice
