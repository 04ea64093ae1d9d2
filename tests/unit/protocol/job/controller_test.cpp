#include "protocol/job/controller.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

TEST(Outcome, TheFirstFailureStandsAndALostMachineHasItsOwnCode) {
  Outcome outcome{.exit_code = 3};
  outcome.merge(Outcome::of({.cause = "first", .blame = Blame::on_machine(2)}));
  outcome.merge(Outcome::of({.exit_code = 9, .cause = "second"}));
  EXPECT_EQ(outcome.cause, "first");
  EXPECT_EQ(outcome.exit_code, 75);
}

TEST(Outcome, ALossKeepsTheProgramsCodeButIsNeverASuccess) {
  for (const int code : {0, 3}) {
    Outcome outcome{.exit_code = code};
    outcome.merge(Outcome::spoilt("lost"));
    outcome.merge({});
    EXPECT_EQ(outcome.cause, "lost");
    EXPECT_EQ(outcome.exit_code, std::max(code, 1));
  }
}

TEST(MachineToBlame, IsTheAccuserOnlyIfThatWasOnTheSmallerSideOfACut) {
  const Outcome zero_blames_one = Outcome::of({.declared_by = 0, .blame = Blame::on_machine(1)});
  const auto blamed = [&](const std::vector<bool>& was_away) {
    return machine_to_blame(zero_blames_one, {0, 1, 2}, was_away);
  };
  EXPECT_EQ(blamed({true, false, false}), 0);
  EXPECT_EQ(blamed({false, true, true}), 0);  // the caller was cut off with it
  EXPECT_EQ(blamed({false, true, false}), 1);
  EXPECT_EQ(blamed({true, false, true}), 1);
  EXPECT_EQ(blamed({false, false, false}), 1);
  EXPECT_EQ(blamed({true, true, true}), 1);
}

struct QuietPort : Controller::Port {
  void begin_attempt() override {}
  void raise_alarm(const JobFailure&) override {}
  void say(const std::string&) override {}
  std::string host_of(KeeperId) const override { return {}; }
};

// Under --join, the keepers give up 3 s later.
TEST(Controller, SeatsASpareAsSoonAsAMachineHasMissedTheStart) {
  QuietPort port;
  const Duration timeout = std::chrono::seconds(10);
  Controller front({.machines = 2, .spares = 1, .restarts = 1, .start_timeout = timeout}, port,
                   Time{});
  for (Time now{}; now <= Time{} + timeout; now += kPulseInterval) {
    EXPECT_EQ(front.attempts(), 0);
    for (const KeeperId keeper : {0, 2}) {
      front.on_heard(keeper, now);
      front.on_ready(keeper);
    }
    front.advance(now);
  }
  EXPECT_EQ(front.roster(), (std::vector{0, 2}));
}

// Of two machines and a spare, machine 1 falls silent as the job fails, at second 0. In the given
// seconds, two of its pulses arrive at once.
int second_of_restart(int heard_from, int heard_until) {
  QuietPort port;
  Controller front({.machines = 2, .spares = 1, .restarts = 1, .silence_limit = {}}, port, Time{});
  for (const KeeperId keeper : {0, 1, 2}) front.on_ready(keeper);
  front.advance(Time{});
  front.on_ended(0, Outcome::of({.cause = "killed", .blame = Blame::on_rank()}));
  front.on_ready(0);
  int second = 0;
  while (front.attempts() == 1 && ++second < 1000) {
    const Time now = Time{} + std::chrono::seconds(second);
    for (const KeeperId keeper : {0, 1, 1, 2}) {
      if (keeper == 1 && (second < heard_from || second > heard_until)) continue;
      EXPECT_EQ(front.on_heard(keeper, now), keeper != 1 || second > heard_from);
    }
    front.advance(now);
  }
  return second;
}

TEST(Controller, PulsesThatACutHasHeldUpDoNotPutOffTheRestart) {
  EXPECT_EQ(second_of_restart(17, 17), 25);
}

TEST(Controller, AMachineThatIsBackAfterACutKeepsItsLease) {
  EXPECT_EQ(second_of_restart(17, 100), 125);
}

TEST(Controller, OneThatIsCutOffAfterACrashDoesNotTakeAllOthersForLost) {
  QuietPort port;
  Controller lowest({.post = Controller::Post::kLowestKeeper, .machines = 4, .restarts = 1}, port,
                    Time{});
  lowest.take_over({.attempt = 0, .roster = {0, 1, 2, 3}}, Time{});
  lowest.on_ended(0, Outcome::of({.cause = "killed", .blame = Blame::on_rank()}));
  for (Time now{}; now < Time{} + std::chrono::seconds(30); now += kPulseInterval) {
    lowest.on_heard(0, now);
    lowest.advance(now);
  }
  EXPECT_FALSE(lowest.is_running());
  EXPECT_TRUE(lowest.losses().empty());
}

TEST(Controller, MayReplaceAMachineWhereverAnotherHostCouldCome) {
  for (int ways = 0; ways < 16; ++ways) {
    QuietPort port;
    const Controller front({.spares = ways & 1,
                            .restarts = ways / 8,
                            .may_hosts_return = (ways & 2) != 0,
                            .may_hosts_be_added = (ways & 4) != 0},
                           port, Time{});
    Lease lease;
    lease.set_terms({.may_restart = true, .may_be_replaced = front.may_replace_a_machine()});
    lease.on_fronts_seeming_death(Time{} + std::chrono::hours(1));
    EXPECT_EQ(lease.end() == Time{} + short_lease_term({}), ways > 8) << ways;
  }
}

TEST(Controller, DoesNotAskForTheRerunOfAJobThatMayStillRun) {
  QuietPort port;
  Controller front({.machines = 1, .silence_limit = {}}, port, Time{});
  front.on_ready(0);
  Time now{};
  for (; !front.is_over(); now += kPulseInterval) front.advance(now);
  EXPECT_GT(now - Time{}, longest_separation({}));
  EXPECT_EQ(front.outcome().exit_code, 1);
}

TEST(Controller, WaitsOutTheLeaseOfALastAttemptThatCannotBeTold) {
  QuietPort port;
  Controller front({.machines = 1, .spares = 1, .restarts = 1, .silence_limit = {}}, port, Time{});
  for (const KeeperId keeper : {0, 1}) front.on_ready(keeper);
  front.advance(Time{});
  front.on_ended(0, Outcome::of({.cause = "killed", .blame = Blame::on_rank()}));
  front.on_ready(0);
  Time now{};
  for (; !front.is_over(); now += kPulseInterval) {
    front.on_heard(1, now);
    front.advance(now);
  }
  EXPECT_GT(now - Time{}, lease_term({}));
  EXPECT_EQ(front.outcome().exit_code, kExitLostMachine);
}

TEST(Controller, WaitsOutTheLeaseOfAMachineThatIsLostInTheLastAttempt) {
  QuietPort port;
  Controller front({.machines = 2, .restarts = 1, .silence_limit = {}}, port, Time{});
  for (int attempt = 0; attempt < 2; ++attempt) {
    for (const KeeperId keeper : {0, 1}) front.on_ready(keeper);
    front.advance(Time{});
    const Blame blame = attempt == 0 ? Blame::on_rank() : Blame::on_machine(1);
    front.on_ended(0, Outcome::of({.cause = "lost", .blame = blame}));
    if (attempt == 0) front.on_ended(1, Outcome::of({.cause = "lost", .blame = blame}));
  }
  ASSERT_EQ(front.attempts(), 2);
  Time now{};
  for (; !front.is_over(); now += kPulseInterval) {
    front.on_heard(0, now);
    front.advance(now);
  }
  EXPECT_GT(now - Time{}, lease_term({}));
  EXPECT_LT(now - Time{}, lease_term({}) + 2 * kLeaseSlack);
  EXPECT_EQ(front.outcome().exit_code, kExitLostMachine);
}

}  // namespace
}  // namespace sluice
