// The shipped Controller and Lease, with lines between them as launch/front and launch/machine
// have.
#pragma once

#include <csignal>
#include <functional>

#include "protocol/job/controller.h"
#include "simulated_hosts.h"

namespace sluice::simulated {

class Front : public Hosts, private Controller::Port {
 public:
  explicit Front(const Scenario& job)
      : Hosts(job),
        keepers_(job.keepers()),
        controller_(config(Controller::Post::kFront), *this, now_) {
    controller_.start_clock(now_);
    for (KeeperId id = 0; id < job.keepers(); ++id) greet(id);
  }

  const Controller& controller() const { return controller_; }

 private:
  using Word = std::function<void()>;
  struct Keeper {
    Lease lease;
    std::vector<Word> to_front, from_front;
    Time next_pulse{};
    bool seeks_predecessor = false;
  };

  bool is_over() const override {
    return controller_.is_over() || controller_.has_user_waited_enough(now_);
  }

  void tell_front(KeeperId id, Word word) {
    keepers_[id].to_front.emplace_back([this, id, word = std::move(word)] {
      controller_.on_heard(id, now_);
      word();
    });
  }

  void send_pulse(KeeperId id) {
    keepers_[id].next_pulse = now_ + kPulseInterval;
    keepers_[id].to_front.emplace_back([this, id, stamp = now_] {
      if (!controller_.on_heard(id, now_) && job_.bug != Scenario::PlantedBug::kLeaseAlwaysRenewed)
        return;
      keepers_[id].from_front.emplace_back(
          [this, id, stamp] { keepers_[id].lease.on_stamp_returned(stamp); });
    });
  }

  void offer_machine(KeeperId id) {
    tell_front(id, [this, id] { controller_.on_ready(id); });
    send_pulse(id);
  }

  void greet(KeeperId id) {
    keepers_[id] = {};
    keepers_[id].lease.set_terms({.may_restart = job_.restarts > 0, .is_remote = true});
    if (look_at_copies(id)) on_account(id);
    offer_machine(id);
  }

  void on_keeper_lost(KeeperId id) override {
    keepers_[id] = {};
    if (!can_send(id)) return;
    controller_.on_line_closed(id);
    controller_.on_login_ended(id, now_);
  }

  // As the front logs in again over ssh.
  void start_keeper(KeeperId id) override {
    if (!can_send(id) || !can_hear(id) || now_ < front_paused_until_ ||
        !controller_.needs_successor(id, now_))
      return;
    hosts_[id].has_keeper = true;
    orphans_.insert(id);
    const bool had_a_seat = controller_.machine_of(id).has_value();
    controller_.on_successor(id, now_);
    greet(id);
    keepers_[id].seeks_predecessor = had_a_seat;
  }

  void on_account(KeeperId id) override {
    hosts_[id].account.written_at_ns = (now_ - Time{}).count();
    tell_front(id, [this, id, account = hosts_[id].account] {
      controller_.on_account(id, account, now_);
    });
  }

  void on_ended(KeeperId id) override {
    if (job_.restarts > 0 && hosts_[id].account.leave != Leave::kDrained) offer_machine(id);
  }

  bool signal_front() override {
    is_signalled_ = draw(2) == 0;
    return is_signalled_;
  }

  void on_knocked(KeeperId id, std::int64_t round, const std::vector<KeeperId>& missed) override {
    tell_front(id, [this, id, round, missed] { controller_.on_knocked(id, round, missed); });
  }

  void run_keeper(KeeperId id) {
    Keeper& keeper = keepers_[id];
    keeper.lease.on_turn(hosts_[id].ranks.has_value(), now_);
    if (can_hear(id)) {
      for (const Word& word : std::exchange(keeper.from_front, {})) word();
    }
    if (keeper.seeks_predecessor && can_prove_predecessor_gone(id)) {
      keeper.seeks_predecessor = false;
      hosts_[id].account.is_predecessor_gone = true;
      on_account(id);
    }
    if (now_ >= keeper.next_pulse) send_pulse(id);
    if (!orphans_.contains(id)) keep_lease(id, keeper.lease.end());
  }

  void run_launchers() override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (is_awake(id) && hosts_[id].has_keeper) run_keeper(id);
    }
    if (now_ < front_paused_until_) return;
    if (std::exchange(is_signalled_, false)) controller_.on_user_signal(SIGUSR1, now_);
    // After a pause it may look at the clock before it has read anything.
    if (draw(2) == 0) controller_.advance(now_);
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (!can_send(id)) continue;
      for (const Word& word : std::exchange(keepers_[id].to_front, {})) word();
    }
    controller_.advance(now_);
    if (is_over()) judge_exit();
  }

  // Without restarts, ranks that run on without their front are told of by a sign in the folder.
  void judge_exit() {
    const std::int32_t code = controller_.outcome().exit_code;
    note_exit_code(code, std::to_string(controller_.attempts()));
    for (KeeperId id = 0;
         code == kExitLostMachine && controller_.interrupted_by() == 0 && id < job_.keepers();
         ++id) {
      const std::optional<Ranks>& ranks = hosts_[id].ranks;
      if (ranks && now_ < ranks->lease_end && (job_.restarts > 0 || job_.faults.size() == 1) &&
          (job_.restarts > 0 || !is_awake(id)))
        broken_ = "a rerun was asked for while old ranks could run";
    }
  }

  void begin_attempt() override {
    for (const KeeperId id : controller_.roster()) {
      keepers_[id].from_front.emplace_back([this, id, name = std::to_string(controller_.attempts()),
                                            record = controller_.record()] {
        orphans_.erase(id);
        if (now_ < keepers_[id].lease.end() || job_.bug == Scenario::PlantedBug::kLeaseIgnored)
          return start_ranks(id, name, record);
        const std::vector<KeeperId>& roster = record.roster;
        const auto machine = static_cast<NodeId>(std::ranges::find(roster, id) - roster.begin());
        hosts_[id].account.ranks = {
            .attempt = record.attempt,
            .outcome = Outcome::of(launchers_failure("too late", Blame::on_machine(machine)))};
        on_account(id);
        on_ended(id);
      });
    }
  }

  void begin_round(const Survey& survey) override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (!survey.asks(id)) continue;
      keepers_[id].from_front.emplace_back(
          [this, id, round = survey.round(), targets = survey.targets_of(id)] {
            knock(id, round, targets);
          });
    }
  }

  void tell_machines(const std::function<void(KeeperId)>& order) {
    for (const KeeperId id : controller_.roster()) {
      keepers_[id].from_front.emplace_back([this, order, id] {
        if (!orphans_.contains(id)) order(id);
      });
    }
  }

  void raise_alarm(const JobFailure& failure) override {
    tell_machines([this, failure](KeeperId id) { fail(id, failure); });
  }
  void signal_ranks(int /*signal*/) override {
    tell_machines([this](KeeperId id) { obey_signal(id); });
  }
  void stop_ranks(const StopRequests& why) override {
    tell_machines([this, why](KeeperId id) { Hosts::stop_ranks(id, why); });
  }
  void kill_ranks() override {
    tell_machines([this](KeeperId id) { Hosts::kill_ranks(id, {}); });
  }
  void give_notice(KeeperId id) override {
    keepers_[id].from_front.emplace_back([this, id] { take_notice(id); });
  }
  void send_away(KeeperId id) override {
    keepers_[id].from_front.emplace_back([this, id] { leave(id, Leave::kDrained); });
  }

  void answer(KeeperId /*id*/, const WishAnswer& answer) override { note_answer(answer); }
  void say(const std::string& line) override { lines_.push_back(line); }
  std::string host_of(KeeperId id) const override { return "host" + std::to_string(id); }

  std::vector<Keeper> keepers_;
  std::set<KeeperId> orphans_;  // whose ranks, if any, are those of an earlier keeper
  bool is_signalled_ = false;
  Controller controller_;
};

}  // namespace sluice::simulated
