// The keepers of a `--join`, each with the shipped Regrouping, under random faults in virtual time.
// Their calls follow launch/peers/peer_network.cpp by hand.
#include "protocol/job/regrouping.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <random>
#include <set>

namespace sluice {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

class SimulatedPeers {
 public:
  explicit SimulatedPeers(unsigned seed, Duration hidden_grace = {})
      : random_(seed), hidden_grace_(hidden_grace) {
    config_.machines = 2 + draw(4);
    config_.spares = draw(config_.machines);
    config_.restarts = 1 + draw(4);
    config_.grace = draw(3) == 0 ? 60s : 10s;
    config_.start_timeout = 60s;
    for (KeeperId id = 0; id < config_.machines + config_.spares; ++id)
      hosts_.emplace_back(*this, id).boot();
  }

  // Returns the promise that was broken, or nothing.
  std::string run() {
    const Time limit = now_ + 2h;
    const auto is_there = [](const Host& host) { return host.keeper.has_value(); };
    for (int faults = draw(6); std::ranges::any_of(hosts_, is_there); now_ += 1s) {
      if (faults > 0 && !attempts_.empty() && draw(20) == 0) --faults, strike();
      for (Host& host : hosts_) host.run();
      std::set<std::string> past_init;
      for (const Host& host : hosts_) {
        if (host.seed && host.is_awake() && attempts_[*host.seed].is_past_init)
          past_init.insert(*host.seed);
      }
      if (past_init.size() > 1) return "two attempts ran at once";
      if (now_ > limit) return "the job never ended";
    }
    if (!broken_.empty()) return broken_;
    if (faults_ <= 1 && !has_had_grave_fault_ &&
        (successes_ != std::ssize(hosts_) || attempts_.size() != 1)) {
      return "a short fault was more than a delay";
    }
    if (faults_ <= std::min(config_.spares, config_.restarts) && successes_ == 0)
      return "a job failed with a spare and a restart for each fault";
    return "";
  }

  bool was_saved() const { return successes_ > 0 && attempts_.size() > 1; }

 private:
  struct Attempt {
    std::vector<KeeperId> roster;
    bool is_past_init = false;
    Time finishes_at = kNever;
    Time broken_at = kNever;  // when a machine left it, or fell silent for long
    std::optional<NodeId> suspect;
  };
  struct Letter {
    Standing standing;
    std::optional<Plan> plan;
    bool wants_answer;
  };

  struct Host : Regrouping::Port {
    Host(SimulatedPeers& world, KeeperId id) : world(world), id(id) {}

    void boot() {
      Regrouping::Config config = world.config_;
      config.self = id;
      keeper.emplace(config, *this, world.now_).set_card("card");
      mail.clear();
      called = 0;
    }
    bool is_awake() const { return world.now_ >= frozen_until; }
    bool is_connected() const { return world.now_ >= cut_until; }

    void write_to(KeeperId other, bool wants_answer) {
      Host& to = world.hosts_[other];
      if (!is_connected() || !to.is_connected() || !to.keeper || to.mail.size() > 20) return;
      to.mail.push_back({keeper->standing_for(other, world.now_),
                         keeper->lacks_plan(other) ? std::optional(keeper->plan()) : std::nullopt,
                         wants_answer});
    }

    void run() {
      const Time now = world.now_;
      if (!is_awake()) return;
      if (keeper && seed && !owns_ranks) boot();
      if (keeper) keeper->advance(now);
      if (owns_ranks) swept_at = keeper->lease_end(now) + world.hidden_grace_;
      if (owns_ranks && now >= swept_at) kill_attempt();
      if (!owns_ranks && now >= swept_at) seed.reset();
      if (seed) run_ranks(world.attempts_[*seed]);
      if (!keeper || (seed && !owns_ranks)) return;  // a fresh one waits for the old ranks
      for (const Letter& letter : std::exchange(mail, {})) {
        keeper->on_heard(letter.standing, letter.plan ? &*letter.plan : nullptr, now);
        keeper->advance(now);
        if (letter.wants_answer) write_to(letter.standing.keeper, false);
        if (letter.wants_answer || letter.standing.keeper != called) continue;
        called = letter.standing.reaches;
        answered_at = now;
      }
      if (seed) run_ranks(world.attempts_[*seed]);
      if (id != 0 && now - answered_at >= Regrouping::kFresh && keeper->plan().attempt >= 0) {
        called = (called + 1) % std::min(id, world.config_.spares + 1);
        answered_at = now;
      }
      if (id != 0) write_to(called, true);
      if (owns_ranks || !(keeper->is_over(now) || keeper->has_waited_in_vain(now))) return;
      if (keeper->is_over(now) && keeper->standing().outcome.exit_code == 0) {
        ++world.successes_;
        if (now < world.attempts_[keeper->plan().seed].finishes_at)
          world.broken_ = "a false success";
      }
      keeper.reset();
    }

    void run_ranks(Attempt& attempt) {
      const Time now = world.now_;
      const auto is_linked = [&](KeeperId other) {
        const Host& host = world.hosts_[other];
        return host.owns_ranks && host.seed == seed && host.outcome.exit_code == 0 &&
               host.is_awake() && host.is_connected();
      };
      if (!attempt.is_past_init && std::ranges::all_of(attempt.roster, is_linked)) {
        attempt = {attempt.roster, true, now + seconds(5 + world.draw(150))};
      }
      if (attempt.broken_at < attempt.finishes_at) attempt.finishes_at = kNever;
      const bool has_noticed = attempt.is_past_init ? attempt.finishes_at == kNever &&
                                                          now >= attempt.broken_at + slowness
                                                    : now >= began + world.config_.start_timeout;
      if (has_noticed)
        fail_attempt(
            {.blame = attempt.suspect ? Blame::on_machine(*attempt.suspect) : Blame::on_rank()});
      if (now < (outcome.exit_code == 0 ? attempt.finishes_at : killed_at)) return;
      seed.reset();
      if (!std::exchange(owns_ranks, false)) return;
      keeper->on_ended(outcome, now);
      keeper->set_card("card");
    }

    void break_attempt(bool is_suspect) {
      if (!seed) return;
      Attempt& attempt = world.attempts_[*seed];
      if (attempt.broken_at != kNever) return;
      attempt.broken_at = world.now_;
      if (is_suspect)
        attempt.suspect = std::ranges::find(attempt.roster, id) - attempt.roster.begin();
    }

    void begin_attempt(NodeId /*machine*/) override {
      if (keeper->plan().attempt > world.config_.restarts) world.broken_ = "too many attempts";
      if (seed && world.attempts_[*seed].is_past_init) world.broken_ = "two attempts ran at once";
      seed = keeper->plan().seed;
      world.attempts_[*seed].roster = keeper->plan().roster;
      keeper->set_card("");
      owns_ranks = true;
      outcome = {};
      began = world.now_;
      slowness = seconds(11 + world.draw(20));
    }
    void fail_attempt(const JobFailure& failure) override {
      if (outcome.exit_code != 0) return;
      break_attempt(false);
      outcome = Outcome::of(failure);
      killed_at = world.now_ + (world.config_.grace + world.hidden_grace_) * world.draw(2);
      if (owns_ranks) keeper->on_failure(failure, world.now_);
    }
    void kill_attempt() override {
      if (outcome.exit_code == 0) outcome = Outcome::of({.blame = Blame::on_rank()});
      break_attempt(false);
      killed_at = world.now_;
    }
    std::string random_name() override { return std::to_string(++world.names_); }

    SimulatedPeers& world;
    const KeeperId id;
    std::optional<Regrouping> keeper;
    Time frozen_until{}, cut_until{}, answered_at{};
    KeeperId called = 0;
    std::vector<Letter> mail;
    std::optional<std::string> seed;  // of the attempt whose ranks are alive here
    bool owns_ranks = false;          // unless they are those of a keeper that was killed
    Outcome outcome;
    Time began{}, killed_at{}, swept_at{};
    Duration slowness{};  // of the agent's verdict, up to the 30 s that are promised
  };

  int draw(int choices) { return static_cast<int>(random_() % choices); }

  void strike() {
    Host& host = hosts_[draw(static_cast<int>(hosts_.size()))];
    const int kind = draw(5);
    const bool is_short = kind < 2 && draw(3) == 0;
    const Time until = now_ + seconds(is_short ? draw(10) : 12 + draw(100));
    ++faults_;
    has_had_grave_fault_ |= !is_short;
    if (kind == 0) host.frozen_until = std::max(host.frozen_until, until);
    if (kind == 1) host.cut_until = std::max(host.cut_until, until);
    if (kind == 2 && host.seed && host.is_awake()) host.fail_attempt({.blame = Blame::on_rank()});
    if (!is_short) host.break_attempt(true);
    if (kind < 3 || !host.keeper || !host.is_awake()) return;
    host.owns_ranks = false;
    if (kind == 3) return host.boot();  // only the keeper is killed, and it is started afresh
    host.keeper.reset();
    host.seed.reset();
  }

  std::mt19937 random_;
  const Duration hidden_grace_;  // a planted bug
  Regrouping::Config config_;
  Time now_ = Time{} + 1h;
  std::deque<Host> hosts_;
  std::map<std::string, Attempt> attempts_;  // by seed
  int names_ = 0;
  int faults_ = 0;
  bool has_had_grave_fault_ = false;
  int successes_ = 0;
  std::string broken_;
};

struct IdlePort : Regrouping::Port {
  void begin_attempt(NodeId) override {}
  void fail_attempt(const JobFailure&) override {}
  void kill_attempt() override {}
  std::string random_name() override { return std::to_string(++names); }
  int names = 0;
};

TEST(Regrouping, AMachineThatWasCutOffBlamesItselfAlthoughItsSparesAreNotBackYet) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper({.machines = 3, .spares = 2, .restarts = 1, .grace = 10s}, port, start);
  keeper.set_card("card");
  for (seconds age = 0s; keeper.plan().attempt < 1 && age < 100s; ++age) {
    if (age == 25s) keeper.on_ended(Outcome::of({.blame = Blame::on_machine(1)}), start + age);
    const KeeperId heard = age <= 5s ? 4 : age < 27s ? 0 : 2;
    Standing echo = keeper.standing();
    for (echo.keeper = 1; echo.keeper <= heard; ++echo.keeper) {
      keeper.on_heard(echo, nullptr, start + age);
    }
    keeper.advance(start + age);
  }
  ASSERT_EQ(keeper.plan().losses.size(), 1u);
  EXPECT_EQ(keeper.plan().losses[0].machine, 0);
}

TEST(Regrouping, AnEarlierShortCutDoesNotHideWhoWasCutOff) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper({.machines = 3, .spares = 1, .restarts = 1, .grace = 10s}, port, start);
  keeper.set_card("card");
  for (seconds age = 0s; keeper.plan().attempt < 1 && age < 100s; ++age) {
    if (age == 33s)
      keeper.on_ended(Outcome::of({.declared_by = 1, .blame = Blame::on_machine(0)}), start + age);
    Standing echo = keeper.standing();
    for (echo.keeper = 1; echo.keeper < 4; ++echo.keeper) {
      if ((age > 5s && age < 16s) || (echo.keeper == 1 && age > 20s && age < 34s)) continue;
      keeper.on_heard(echo, nullptr, start + age);
    }
    keeper.advance(start + age);
  }
  ASSERT_EQ(keeper.plan().losses.size(), 1u);
  EXPECT_EQ(keeper.plan().losses[0].machine, 1);
}

// Keeper 0 of three machines and two spares. The others repeat what it says, and machine 2 is lost.
TEST(Regrouping, WaitsForAMachineThatPausesAsTheRestartIsDue) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper({.machines = 3, .spares = 2, .restarts = 1, .grace = 10s}, port, start);
  keeper.set_card("card");
  for (seconds age = 0s; keeper.plan().attempt < 1 && age < 100s; ++age) {
    if (age == 25s) keeper.on_ended(Outcome::of({.blame = Blame::on_rank()}), start + age);
    for (KeeperId other = 1; other < 5; ++other) {
      if ((other == 2 && age > 5s) || (other == 1 && age > 62s && age < 71s)) continue;
      Standing echo = keeper.standing();
      echo.keeper = other;
      keeper.on_heard(echo, nullptr, start + age);
    }
    keeper.advance(start + age);
  }
  EXPECT_EQ(keeper.plan().attempt, 1);
  EXPECT_EQ(keeper.plan().roster, (std::vector{0, 1, 3}));
}

// LAUNCH_SEEDS asks for more.
TEST(SimulatedPeers, KeepTheirPromisesUnderRandomFaults) {
  const char* const asked = std::getenv("LAUNCH_SEEDS");
  const unsigned seeds = asked ? std::stoul(asked) : 2000;
  unsigned saved = 0;
  for (unsigned seed = 0; seed < seeds; ++seed) {
    SimulatedPeers job(seed);
    EXPECT_EQ(job.run(), "") << "seed " << seed;
    if (job.was_saved()) ++saved;
  }
  EXPECT_GT(saved, seeds / 10);
}

TEST(SimulatedPeers, NoticeRanksThatOutliveTheWaitForThem) {
  unsigned seed = 0;
  while (seed < 2000 && SimulatedPeers(seed, 20s).run() != "two attempts ran at once") ++seed;
  EXPECT_LT(seed, 2000U);
}

}  // namespace
}  // namespace sluice
