// The shipped Coordinator and Lease, with lines between them as launch/front and launch/machine
// have.
#pragma once

#include <functional>

#include "protocol/job/coordinator.h"
#include "simulated_hosts.h"

namespace sluice::simulated {

class Front : public Hosts, private Coordinator::Port {
 public:
  explicit Front(const Scenario& job)
      : Hosts(job),
        keepers_(job.keepers()),
        coordinator_({.machines = job.machines,
                      .spares = job.spares,
                      .restarts = job.restarts,
                      .start_timeout = kStartTimeout},
                     *this, now_) {
    for (KeeperId id = 0; id < job.keepers(); ++id) greet(id);
  }

  const Coordinator& coordinator() const { return coordinator_; }

 private:
  using Word = std::function<void()>;
  struct Keeper {
    Lease lease;
    std::vector<Word> to_front, from_front;
    Time next_pulse{};
  };

  bool is_over() const override { return coordinator_.is_over(); }

  void tell_front(KeeperId id, Word word) {
    keepers_[id].to_front.emplace_back([this, id, word = std::move(word)] {
      coordinator_.on_heard(id, now_);
      word();
    });
  }

  void send_pulse(KeeperId id) {
    keepers_[id].next_pulse = now_ + kPulseInterval;
    keepers_[id].to_front.emplace_back([this, id, stamp = now_] {
      if (!coordinator_.on_heard(id, now_) && job_.bug != Scenario::PlantedBug::kLeaseAlwaysRenewed)
        return;
      keepers_[id].from_front.emplace_back(
          [this, id, stamp] { keepers_[id].lease.on_stamp_returned(stamp); });
    });
  }

  void offer_machine(KeeperId id) {
    tell_front(id, [this, id] { coordinator_.on_ready(id); });
    send_pulse(id);
  }

  void greet(KeeperId id) {
    keepers_[id] = {};
    keepers_[id].lease.set_terms({.may_restart = job_.restarts > 0, .is_remote = true});
    offer_machine(id);
  }

  void on_keeper_lost(KeeperId id) override {
    keepers_[id] = {};
    if (!can_send(id)) return;
    coordinator_.on_line_closed(id);
    coordinator_.on_login_ended(id, now_);
  }

  // As the front logs in again over ssh.
  void start_keeper(KeeperId id) override {
    if (!can_send(id) || !can_hear(id) || now_ < front_paused_until_ ||
        !coordinator_.needs_successor(id, now_))
      return;
    hosts_[id].has_keeper = true;
    orphans_.insert(id);
    coordinator_.on_successor(id, now_);
    greet(id);
  }

  void on_shutdown(KeeperId id) override {
    tell_front(id, [this, id] { coordinator_.on_terminated(id, false, now_); });
    if (!hosts_[id].ranks) return;
    const NodeId machine = hosts_[id].ranks->machine;
    tell_front(id, [this, id, machine] {
      coordinator_.on_stopped(id, {.signalled_hosts = 1, .machine = machine}, now_);
    });
    fail(id, {.declared_by = machine, .exit_code = 143, .blame = {Blame::Kind::kSigterm}});
  }

  void on_failure(KeeperId id, const JobFailure& failure) override {
    tell_front(id, [this, id, failure] { coordinator_.on_failure(id, failure); });
  }

  void on_ended(KeeperId id, const Outcome& outcome) override {
    if (orphans_.contains(id)) return;
    tell_front(id, [this, id, outcome] { coordinator_.on_ended(id, outcome); });
    if (job_.restarts > 0) offer_machine(id);
  }

  void on_knocked(KeeperId id, std::int64_t round, const std::vector<KeeperId>& missed) override {
    tell_front(id, [this, id, round, missed] { coordinator_.on_knocked(id, round, missed); });
  }

  void run_keeper(KeeperId id) {
    Keeper& keeper = keepers_[id];
    keeper.lease.on_turn(hosts_[id].ranks.has_value(), now_);
    if (can_hear(id)) {
      for (const Word& word : std::exchange(keeper.from_front, {})) word();
    }
    if (now_ >= keeper.next_pulse) send_pulse(id);
    if (!orphans_.contains(id)) keep_lease(id, keeper.lease.end());
  }

  void run_launchers() override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (is_awake(id) && hosts_[id].has_keeper) run_keeper(id);
    }
    if (now_ < front_paused_until_) return;
    // After a pause it may look at the clock before it has read anything.
    if (draw(2) == 0) coordinator_.advance(now_);
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (!can_send(id)) continue;
      for (const Word& word : std::exchange(keepers_[id].to_front, {})) word();
    }
    coordinator_.advance(now_);
    if (coordinator_.is_over()) judge_exit();
  }

  // Without restarts, ranks that run on without their front are told of by a sign in the folder.
  void judge_exit() {
    const std::int32_t code = coordinator_.outcome().exit_code;
    note_exit_code(code, std::to_string(coordinator_.attempts()));
    for (KeeperId id = 0; code == kExitLostMachine && id < job_.keepers(); ++id) {
      const std::optional<Ranks>& ranks = hosts_[id].ranks;
      if (ranks && now_ < ranks->lease_end && (job_.restarts > 0 || job_.faults.size() == 1) &&
          (job_.restarts > 0 || !is_awake(id)))
        broken_ = "a rerun was asked for while old ranks could run";
    }
  }

  void begin_attempt() override {
    for (const KeeperId id : coordinator_.roster()) {
      keepers_[id].from_front.emplace_back([this, id,
                                            name = std::to_string(coordinator_.attempts()),
                                            roster = coordinator_.roster()] {
        orphans_.erase(id);
        if (now_ < keepers_[id].lease.end() || job_.bug == Scenario::PlantedBug::kLeaseIgnored)
          return start_ranks(id, name, roster);
        const auto machine = static_cast<NodeId>(std::ranges::find(roster, id) - roster.begin());
        on_ended(id, Outcome::of(launchers_failure("too late", Blame::on_machine(machine))));
      });
    }
  }

  void begin_round(const Survey& survey) override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (survey.targets_of(id).empty()) continue;
      keepers_[id].from_front.emplace_back(
          [this, id, round = survey.round(), targets = survey.targets_of(id)] {
            knock(id, round, targets);
          });
    }
  }

  void raise_alarm(const JobFailure& failure) override {
    for (const KeeperId id : coordinator_.roster())
      keepers_[id].from_front.emplace_back([this, id, failure] { fail(id, failure); });
  }

  void say(const std::string& line) override { lines_.push_back(line); }
  std::string host_of(KeeperId id) const override { return "host" + std::to_string(id); }

  std::vector<Keeper> keepers_;
  std::set<KeeperId> orphans_;  // whose ranks, if any, are those of an earlier keeper
  Coordinator coordinator_;
};

}  // namespace sluice::simulated
