// The keepers of a `--join`, each with the shipped Regrouping and Calls, joined as launch/peers
// does.
#pragma once

#include <deque>

#include "protocol/job/calls.h"
#include "protocol/job/regrouping.h"
#include "simulated_hosts.h"

namespace sluice::simulated {

class Peers : public Hosts {
 public:
  explicit Peers(const Scenario& job) : Hosts(job), keepers_(job.keepers()) {
    for (KeeperId id = 0; id < job.keepers(); ++id) keepers_[id].emplace(*this, id);
  }

 private:
  struct Letter {
    Standing standing;
    std::optional<Plan> plan;
  };
  struct Call {
    std::string callee;  // the process that has taken it
    std::vector<Letter> to_door, from_door;
  };

  struct Keeper : Regrouping::Port, Calls::Port {
    Keeper(Peers& world, KeeperId id)
        : world(world),
          id(id),
          regrouping(id, world.config(Controller::Post::kLowestKeeper), *this, world.now_),
          calls(id, world.job_.spares, *this) {
      regrouping.set_card(card());
      if (world.look_at_copies(id)) regrouping.on_copies(world.hosts_[id].account.copies);
    }

    std::string card() const { return "host" + std::to_string(id); }
    Letter letter_to(KeeperId other) const {
      return {regrouping.standing_for(other, world.now_),
              regrouping.lacks_plan(other) ? std::optional(regrouping.plan()) : std::nullopt};
    }
    void read(const Letter& letter) {
      regrouping.on_heard(letter.standing, letter.plan ? &*letter.plan : nullptr, world.now_);
    }

    void begin_attempt(NodeId /*machine*/) override {
      regrouping.set_card("");
      world.start_ranks(id, regrouping.plan().seed, regrouping.plan(),
                        regrouping.standing().origin);
      if (!regrouping.take_late_signals().empty()) world.hosts_[id].has_signal_pending = true;
    }
    void fail_attempt(const JobFailure& failure) override { world.fail(id, failure); }
    void kill_attempt() override { world.kill_ranks(id, {.blame = Blame::on_rank()}); }
    void stop_attempt(const StopRequests& why) override { world.stop_ranks(id, why); }
    void take_notice() override { world.take_notice(id); }
    void leave() override { world.leave(id, Leave::kDrained); }
    void on_answer(const WishAnswer& answer) override {
      world.note_answer(answer, regrouping.standing().origin);
    }
    std::string random_name() override { return std::to_string(++world.names_); }
    void say(const std::string& line) override { world.lines_.push_back(line); }
    void knock(std::int64_t round, const std::map<KeeperId, std::string>& cards) override {
      std::vector<KeeperId> targets;
      for (const auto& [target, card] : cards) targets.push_back(target);
      world.knock(id, round, targets);
    }
    // Without a card it finds only keeper 0, or the lowest one, which beckons it.
    bool dial(KeeperId door) override {
      const std::optional<Keeper>& other = world.keepers_[door];
      const bool is_known = door == 0 || !regrouping.plan().cards[door].empty() ||
                            (other && other->regrouping.standing().reaches == door &&
                             other->regrouping.plan().attempt >= 0);
      if (is_known) open_calls[door] = {};
      return is_known;
    }
    void hang_up(KeeperId door) override { open_calls.erase(door); }

    Peers& world;
    const KeeperId id;
    const std::string process = random_name();
    Regrouping regrouping;
    Calls calls;
    std::map<KeeperId, Call> open_calls;
  };

  bool is_over() const override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (keepers_[id] && hosts_[id].frozen_until < now_ + std::chrono::hours(1)) return false;
    }
    return true;
  }

  void on_keeper_lost(KeeperId id) override { keepers_[id].reset(); }

  // A fresh one waits for the old ranks.
  void start_keeper(KeeperId id) override {
    if (hosts_[id].ranks || has_succeeded()) return;
    hosts_[id].has_keeper = true;
    keepers_[id].emplace(*this, id);
  }

  void exit(KeeperId id) {
    hosts_[id].has_keeper = false;
    hosts_[id].round = 0;
    hosts_[id].account = {};
    keepers_[id].reset();
  }

  void on_account(KeeperId id) override {
    Keeper& keeper = *keepers_[id];
    Account& account = hosts_[id].account;
    if (account.leave != keeper.regrouping.standing().account.leave)
      keeper.regrouping.on_leave(account.leave, now_);
    if (account.wish.number != 0) keeper.regrouping.on_wish(std::exchange(account.wish, {}));
    for (const auto& [signal, at] : std::exchange(account.signalled_at_ns, {}))
      keeper.regrouping.on_user_signal(signal, now_);
    keeper.regrouping.on_copies(account.copies);
    keeper.regrouping.on_account(account.ranks, now_);
  }

  void on_ended(KeeperId id) override {
    Keeper& keeper = *keepers_[id];
    keeper.regrouping.on_ended(hosts_[id].account.ranks.outcome.value(), now_);
    if (hosts_[id].account.leave == Leave::kNone) keeper.regrouping.set_card(keeper.card());
  }

  void on_knocked(KeeperId id, std::int64_t round, const std::vector<KeeperId>& missed) override {
    keepers_[id]->regrouping.on_knocked(round, missed);
  }

  // Returns false if the call has been refused or closed. TCP holds letters back during a fault.
  bool carry(Keeper& caller, KeeperId door, Call& call) {
    constexpr std::size_t kLongestBacklog = 8;
    if (call.to_door.size() < kLongestBacklog) call.to_door.push_back(caller.letter_to(door));
    if (!can_send(caller.id) || !can_hear(caller.id) || !can_send(door) || !can_hear(door) ||
        !is_awake(door))
      return true;
    std::optional<Keeper>& callee = keepers_[door];
    if (callee && call.callee.empty()) call.callee = callee->process;
    if (!callee || call.callee != callee->process) return false;
    for (const Letter& letter : std::exchange(call.from_door, {})) {
      caller.read(letter);
      caller.calls.on_answer(door, letter.standing.reaches, now_);
    }
    for (const Letter& letter : std::exchange(call.to_door, {})) callee->read(letter);
    call.from_door.push_back(callee->letter_to(caller.id));
    return true;
  }

  void run_keeper(Keeper& keeper) {
    Regrouping& regrouping = keeper.regrouping;
    keep_lease(keeper.id, regrouping.lease_end(now_));
    regrouping.advance(now_);
    keep_lease(keeper.id, regrouping.lease_end(now_));
    if (regrouping.has_a_predecessor() && can_prove_predecessor_gone(keeper.id))
      regrouping.on_predecessor_gone();
    keeper.calls.advance(regrouping.is_plan_sound(), now_);
    for (auto each = keeper.open_calls.begin(); each != keeper.open_calls.end();) {
      auto& [door, call] = *each++;
      if (carry(keeper, door, call)) continue;
      regrouping.on_line_closed(door);
      keeper.calls.on_closed(door, now_);
      keeper.hang_up(door);
    }
    if (hosts_[keeper.id].ranks) return;
    if (regrouping.is_over(now_))
      note_exit_code(regrouping.standing().outcome.exit_code, regrouping.plan().seed);
    if (regrouping.is_over(now_) || regrouping.has_waited_in_vain(now_) ||
        regrouping.may_leave(now_))
      exit(keeper.id);
  }

  void run_launchers() override {
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      if (keepers_[id] && is_awake(id)) run_keeper(*keepers_[id]);
    }
  }

  int names_ = 0;
  std::deque<std::optional<Keeper>> keepers_;
};

}  // namespace sluice::simulated
