// How the job's Controller moves between the keepers of a `--join`, which has no front, whichever
// of them is lost. See journal/launcher-restarts.md.
//
// Each keeper keeps telling its Standing to the lowest-numbered one that it can reach, and gets
// that one's in return. Whoever hears no lower one runs a Controller, and so several may run at
// once. An attempt that one of them begins is only a Plan, which runs once all of its machines have
// accepted it. There are fewer spares than machines, so any two plans share a keeper, and a keeper
// is in one at a time. No election is needed.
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

#include "protocol/job/controller.h"

namespace sluice {

struct Plan : Record {
  std::string seed;                  // random; it names the plan, and gives the attempt's key
  std::vector<std::string> tickets;  // by machine
  std::vector<std::string> cards;    // by keeper; empty for one that was never heard
  std::string first_card;  // keeper 0's as the job began; one that is started afresh has another
};

struct Standing {
  enum class Phase : std::uint8_t { kWaiting, kAccepted, kRunning };
  // How an attempt has ended, as far as anybody is known to know.
  // The last two are a controller's word.
  enum class News : std::uint8_t { kNone, kFailure, kRestart, kJobsEnd };

  bool awaits_restart() const { return news == News::kFailure || news == News::kRestart; }

  KeeperId keeper = 0;
  KeeperId reaches = 0;  // a lower one that answers it, or else itself
  std::string card;      // where it is; only the owner reads that
  std::string process;   // random; another for a keeper that is started afresh
  std::string ticket;    // random, and good for one plan, so that none is built on old news of it
  std::string origin;    // the seed of the job's first attempt that is known to have run
  std::int64_t quiet_ns = 0;          // how long it has been in no sound attempt
  std::int64_t age_ns = 0;            // how long ago the first attempt began, as far as it knows
  std::int64_t longest_grace_ns = 0;  // of all keepers that it has heard of
  Account account;                    // its ranks and signals are those of the latest plan

  std::string obstacle;  // to a restart with this keeper, if any

  // More keepers than there are spares have had the user's stop, so no plan can do without one.
  bool is_stop_certain = false;
  bool has_stop_reached_all = false;  // machines of the plan

  // From the controller.
  std::int32_t spares_left = 0;
  StopRequests stop;
  // The receiver, if it reads this before then by its own clock. Later another controller may have
  // sent away the other holder of its checkpoint files.
  std::int64_t sends_away_until_ns = 0;
  bool gives_notice = false;  // to the receiver, in this plan
  WishAnswer answer;

  // A round of the controller's Survey with the cards of the receiver's targets, and the answer.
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
  Outcome outcome;                         // if there is news
  bool is_overruled = false;               // as Controller::has_overruled()
  bool is_restart_free = false;            // likewise
  std::optional<std::int32_t> final_code;  // machine 0's, after its report
};

// The owner calls advance() after each event, and at least once in each kPulseInterval.
class Regrouping : private Controller::Port {
 public:
  class Port {
   public:
    virtual ~Port() = default;
    virtual void begin_attempt(NodeId machine) = 0;  // of plan()
    virtual void fail_attempt(const JobFailure& failure) = 0;
    virtual void kill_attempt() = 0;
    virtual void stop_attempt(const StopRequests& /*why*/) {}
    virtual void take_notice() {}  // again and again
    virtual void leave() {}        // as after SIGTERM
    virtual void on_answer(const WishAnswer& /*answer*/) {}
    virtual std::string random_name() = 0;
    // At the link ports on these cards. Pass what it has missed to on_knocked().
    virtual void knock(std::int64_t /*round*/, const std::map<KeeperId, std::string>& /*cards*/) {}
    virtual void say(const std::string& /*line*/) {}
    virtual std::string host_on(const std::string& card) const { return card; }
    virtual bool could_be_machine_zero(const std::string& /*card*/) const { return true; }
    virtual bool is_called(const std::string& card, const std::string& host) const {
      return host_on(card) == host;
    }
  };
  // A keeper that was heard this recently is taken to be there.
  static constexpr Duration kFresh = 3 * kPulseInterval;

  Regrouping(KeeperId self, const Controller::Config& config, Port& port, Time now);

  void set_card(std::string card) { own_.card = std::move(card); }
  // The plan comes along if lacks_plan() was true at the sender.
  void on_heard(const Standing& other, const Plan* plan, Time now);
  // It is not just out of reach, until it is heard again.
  void on_gone(KeeperId keeper) { peers_.at(keeper).is_gone = true; }
  // Its process has closed a connection or is not there, so its host is not frozen.
  void on_line_closed(KeeperId keeper) { peers_.at(keeper).is_line_closed = true; }
  void on_knocked(std::int64_t round, const std::vector<KeeperId>& missed);
  // Of our own attempt. After the last, no process of it is left here.
  void on_account(const RanksAccount& account, Time now);
  void on_ended(const Outcome& outcome, Time now);
  void on_user_signal(int signal, Time now);
  // For an attempt that begins: those that have met no ranks here, and that plan() does not owe.
  std::set<int> take_late_signals();
  void on_leave(Leave leave, Time now);
  // We have been started afresh in a seat of plan(), whose card is that of the keeper before us.
  bool has_a_predecessor() const;
  void on_predecessor_gone() { own_.account.is_predecessor_gone = true; }
  void on_copies(const Copies& copies) { own_.account.copies = copies; }
  void set_obstacle(std::string why) { own_.obstacle = std::move(why); }
  void on_wish(const Wish& wish);
  // Our attempt's failure then ends the job, whatever the controller thinks.
  void forbid_restarts() { may_restart_ = false; }
  void set_final_code(std::int32_t code) { own_.final_code = code; }
  void await_final_code() { own_.account.awaits_exit_code = true; }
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
  // To single keepers, who should hear of it at once.
  std::int64_t orders_given() const { return orders_given_; }
  bool hears(KeeperId keeper, Time now) const { return fresh_standing(keeper, now) != nullptr; }
  bool lacks_plan(KeeperId keeper) const;
  // These are for when no attempt runs here. After the first, all who could be told have been.
  bool is_over(Time now, bool is_hurried = false) const;
  bool does_any_lack_final_code() const;  // that awaits it
  bool has_waited_in_vain(Time now) const;
  bool may_leave(Time now) const;  // if we are to, and the others can do without us
  std::vector<NodeId> missing_machines(Time now) const;  // as far as we can tell

 private:
  struct Peer {
    std::optional<Standing> standing;
    Time heard_at{};
    Time sound_at = Time::min();  // in our plan, at this time or later
    bool is_gone = false;
    bool is_line_closed = false;
    Time lent_at = Time::min();  // when it was last heard before there was news
    std::int64_t sent_away_until_ns = 0;
    bool is_new_to_controller = false;  // it has been started afresh
    bool has_notice = false;
    bool is_owed_a_drain = false;  // since that order has come too late
    WishAnswer answer;
  };

  // regrouping.cpp: plans, and their leases.
  const Standing* fresh_standing(KeeperId keeper, Time now) const;
  bool do_all_machines(Time now, bool (*condition)(const Standing&)) const;
  Duration time_for_old_ranks(bool is_only_the_suspect_missing) const;
  Duration term_for(Duration grace) const;
  bool have_all_ranks_ended(Time now) const;
  bool have_missing_leases_ended(Time now) const;
  bool may_run_elsewhere(Time now, bool counts_the_gone) const;
  bool is_last_plan() const {
    return plan_.attempt >= 0 && plan_.restarts_used == config_.restarts;
  }
  void note_backing(Time now);
  void take_news(Standing::News news, const Outcome& outcome, Time now);
  void note_own_failure(const Outcome& outcome, Time now);
  void adopt(const Plan& plan, Time now);
  void take_part_in(std::int64_t round, const std::map<KeeperId, std::string>& targets);
  void obey(const StopRequests& stop, bool is_sent_away);
  void take_answer(const WishAnswer& answer);
  void confirm_stop();
  bool may_seat(const std::vector<KeeperId>& roster) override;

  // lowest_keeper.cpp: the controller, while it runs here.
  void take_control(Time now);
  void yield_control();
  void tell_controller(KeeperId keeper, Time now);
  bool hears_enough_to_restart(Time now) const;
  void run_controller(Time now);
  void repeat_missed_drains(Time now);
  std::map<KeeperId, std::string> targets_of(KeeperId keeper) const;
  const std::string& card_of(KeeperId keeper) const;
  void begin_attempt() override;
  std::optional<std::string> obstacle_to_drain(const std::vector<KeeperId>& named) override;
  void stop_ranks(const StopRequests& why) override { obey(why, false); }
  void begin_round(const Survey& survey) override;
  void give_notice(KeeperId keeper) override;
  void send_away(KeeperId keeper) override;
  void answer(KeeperId keeper, const WishAnswer& answer) override;
  void say(const std::string& line) override;
  std::string host_of(KeeperId keeper) const override { return port_.host_on(card_of(keeper)); }
  bool is_called(KeeperId keeper, const std::string& host) const override {
    return port_.is_called(card_of(keeper), host);
  }

  const KeeperId self_;
  const Controller::Config config_;
  Port& port_;
  const Time started_at_;
  Standing own_;
  Plan plan_;
  std::vector<Peer> peers_;
  std::optional<Controller> controller_;
  Survey survey_;                  // the controller's, as its latest round began
  std::int64_t latest_round_ = 0;  // in which we have knocked
  std::int64_t orders_given_ = 0;
  std::set<int> late_signals_;        // these may have come too late for the next plan
  std::map<int, Time> idle_signals_;  // these came while only others seemed to have ranks
  bool may_restart_ = true;
  bool has_ended_unasked_ = false;  // before the user's stop came
  bool has_ranks_ = false;          // perhaps of an earlier plan
  Time quiet_since_;                // kNever in a sound attempt
  Time accepted_at_{};
  Time settled_at_{};             // in plan_: when we adopted it, or began its attempt
  Time backed_at_ = Time::min();  // when plan_ was last known to be so
  Time last_awake_;
  Time waiting_since_;
  Time failed_at_ = kNever;  // when we first had news of plan_
  Time needed_until_{};      // if we are to leave
  Time stop_overdue_at_ = kNever;
  Time ended_at_ = kNever;
  Time job_began_at_ = kNever;
};

}  // namespace sluice
