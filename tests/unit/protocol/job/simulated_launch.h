// A front's Coordinator, and keepers that follow src/launch/machine by hand, under random faults in
// virtual time. One seed decides everything.
#pragma once

#include <deque>
#include <functional>
#include <random>
#include <set>

#include "protocol/job/coordinator.h"

namespace sluice {

class SimulatedLaunch : private Coordinator::Port {
 public:
  enum class Bug { kNone, kLeaseAlwaysRenewed, kLeaseIgnored };

  explicit SimulatedLaunch(unsigned seed, Bug bug = Bug::kNone)
      : random_(seed),
        bug_(bug),
        config_{.machines = 1 + draw(5),
                .spares = draw(4),
                .restarts = draw(5),
                .start_timeout = seconds(60)},
        grace_(seconds(draw(3) == 0 ? 120 : 10)),
        hosts_(config_.machines + config_.spares),
        coordinator_(config_, *this, now_) {
    for (KeeperId id = 0; id < std::ssize(hosts_); ++id) offer_machine(id);
  }

  // Returns the promise that was broken, or nothing.
  std::string run() {
    const Time limit = now_ + std::chrono::hours(2);
    for (int faults = draw(7); !coordinator_.is_over(); now_ += kPulseInterval) {
      if (faults > 0 && draw(20) == 0) --faults, strike();
      for (KeeperId id = 0; id < std::ssize(hosts_); ++id) run_host(id);
      if (now_ >= front_paused_until_) run_front();
      std::set<int> running;
      for (const Host& host : hosts_) {
        if (host.attempt && is_awake(host)) running.insert(*host.attempt);
      }
      if (running.size() > 1) return "two attempts ran at once";
      if (now_ > limit) return "the job never ended";
    }
    if (coordinator_.attempts() > config_.restarts + 1) return "too many attempts";
    if (coordinator_.outcome().exit_code == 0 &&
        attempts_.back().machines_finished != config_.machines) {
      return "exit code 0, though the last attempt did not finish everywhere";
    }
    if (faults_ <= 1 && !has_had_grave_fault_ &&
        (coordinator_.outcome().exit_code != 0 || attempts_.size() != 1)) {
      return "a short fault was more than a delay";
    }
    const bool had_the_means = config_.restarts > 0 && config_.spares > 0 && !has_aborted_;
    if (faults_ == 1 && had_the_means && coordinator_.outcome().exit_code != 0)
      return "one fault ended a job with a spare";
    if (faults_ == 1 && has_aborted_ && attempts_.size() > 1)
      return "a job was restarted after its own error";
    return "";
  }

  const Coordinator& coordinator() const { return coordinator_; }

 private:
  using seconds = std::chrono::seconds;
  using Words = std::deque<std::function<void()>>;
  struct Host {
    bool is_dead = false;
    Time frozen_until{}, deaf_until{}, mute_until{};
    Words to_front, from_front;
    Lease lease;
    std::optional<int> attempt;  // whose ranks are alive here
    Outcome outcome;
    Time ends_at{};
  };
  struct Attempt {
    std::vector<KeeperId> roster;
    Time finishes_at;
    int machines_finished = 0;
    std::optional<JobFailure> failure;  // which every agent finds out by itself in the end
  };

  int draw(int choices) { return static_cast<int>(random_() % choices); }
  bool is_awake(const Host& host) const { return !host.is_dead && now_ >= host.frozen_until; }
  void tell_front(KeeperId id, std::function<void()> word) {
    hosts_[id].to_front.push_back(std::move(word));
  }

  void send_pulse(KeeperId id) {
    tell_front(id, [this, id, stamp = now_] {
      if (!coordinator_.on_heard(id, now_) && bug_ != Bug::kLeaseAlwaysRenewed) return;
      hosts_[id].from_front.emplace_back(
          [this, id, stamp] { hosts_[id].lease.on_stamp_returned(stamp); });
    });
  }

  void offer_machine(KeeperId id) {
    send_pulse(id);
    tell_front(id, [this, id] { coordinator_.on_ready(id); });
  }

  void strike() {
    const KeeperId id = draw(static_cast<int>(hosts_.size()));
    Host& host = hosts_[id];
    const bool is_short = draw(3) == 0;
    const Time until = now_ + seconds(is_short ? draw(10) : 12 + draw(100));
    const int kind = draw(8);
    ++faults_;
    has_had_grave_fault_ |= kind > 4 || !is_short;
    if (kind == 0) host.frozen_until = until;
    if (kind == 1 || kind == 2) host.deaf_until = until;
    if (kind == 2 || kind == 3) host.mute_until = until;
    if (kind == 4) front_paused_until_ = until;
    if (kind == 5) host.is_dead = true;
    if (kind < 6 || !host.attempt) return;
    has_aborted_ |= kind == 7;
    fail(id, {.blame = kind == 6 ? Blame::on_rank() : Blame{}});
  }

  void fail(KeeperId id, const JobFailure& failure) {
    Host& host = hosts_[id];
    if (!host.attempt || host.outcome.kind == Outcome::Kind::kFailed) return;
    host.outcome = Outcome::of(failure);
    host.ends_at = now_ + grace_ * draw(3) / 2;
    if (!attempts_[*host.attempt].failure) attempts_[*host.attempt].failure = failure;
    tell_front(id, [this, id, failure] { coordinator_.on_failure(id, failure); });
  }

  // The cuts here are between a keeper and the front, which no agent notices.
  void run_agent(KeeperId id, Attempt& attempt) {
    if (attempt.failure && draw(10) == 0) fail(id, *attempt.failure);
    for (NodeId machine = 0; machine < config_.machines; ++machine) {
      const Host& other = hosts_[attempt.roster[machine]];
      if ((other.is_dead || other.frozen_until > now_ + seconds(11)) && draw(20) == 0) {
        fail(id, {.blame = Blame::on_machine(machine)});
      }
    }
  }

  void run_host(KeeperId id) {
    Host& host = hosts_[id];
    if (!is_awake(host)) return;
    if (now_ >= host.deaf_until) {
      for (const auto& word : std::exchange(host.from_front, {})) word();
    }
    send_pulse(id);
    if (!host.attempt) return;
    Attempt& attempt = attempts_[*host.attempt];
    run_agent(id, attempt);
    if (config_.restarts > 0 && bug_ != Bug::kLeaseIgnored &&
        now_ >= host.lease.end(config_.silence_limit)) {
      fail(id, {.blame = Blame::on_machine(static_cast<NodeId>(
                    std::ranges::find(attempt.roster, id) - attempt.roster.begin()))});
      host.ends_at = now_;
    }
    if (now_ < host.ends_at) return;
    if (host.outcome.exit_code == 0) ++attempt.machines_finished;
    host.attempt.reset();
    tell_front(id, [this, id, outcome = host.outcome] { coordinator_.on_ended(id, outcome); });
    offer_machine(id);
  }

  void run_front() {
    // After a pause it may look at the clock before it has read anything.
    if (draw(2) == 0) coordinator_.advance(now_);
    for (KeeperId id = 0; id < std::ssize(hosts_); ++id) {
      if (now_ < hosts_[id].mute_until) continue;
      for (const auto& word : std::exchange(hosts_[id].to_front, {})) word();
    }
    coordinator_.advance(now_);
  }

  void begin_attempt() override {
    const int number = static_cast<int>(attempts_.size());
    attempts_.push_back({coordinator_.roster(), now_ + seconds(5 + draw(150))});
    for (const KeeperId id : coordinator_.roster()) {
      hosts_[id].from_front.emplace_back([this, id, number] {
        hosts_[id].attempt = number;
        hosts_[id].outcome = {};
        hosts_[id].ends_at = attempts_[number].finishes_at;
      });
    }
  }
  void raise_alarm(const JobFailure& failure) override {
    for (const KeeperId id : coordinator_.roster()) {
      hosts_[id].from_front.emplace_back([this, id, failure] { fail(id, failure); });
    }
  }
  void say(const std::string& /*line*/) override {}
  std::string host_of(KeeperId /*keeper*/) const override { return ""; }

  std::mt19937 random_;
  const Bug bug_;
  const Coordinator::Config config_;
  const Duration grace_;
  Time now_ = Time{} + std::chrono::hours(1);
  Time front_paused_until_{};
  std::vector<Host> hosts_;
  std::vector<Attempt> attempts_;
  Coordinator coordinator_;
  int faults_ = 0;
  bool has_had_grave_fault_ = false;
  bool has_aborted_ = false;
};

}  // namespace sluice
