#include "protocol/job/regrouping.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

struct IdlePort : Regrouping::Port {
  void begin_attempt(NodeId) override {}
  void fail_attempt(const JobFailure&) override {}
  void kill_attempt() override {}
  std::string random_name() override { return std::to_string(++names); }
  void on_answer(const WishAnswer& answer) override {
    ++answers;
    EXPECT_EQ(answer.refusal, "");
  }
  int names = 0;
  int answers = 0;
};

Controller::Config three_machines(std::int32_t spares) {
  return {.post = Controller::Post::kLowestKeeper,
          .machines = 3,
          .spares = spares,
          .restarts = 1,
          .grace = 10s};
}

TEST(Regrouping, AMachineThatWasCutOffBlamesItselfAlthoughItsSparesAreNotBackYet) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper(0, three_machines(2), port, start);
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
  Regrouping keeper(0, three_machines(1), port, start);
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

TEST(Regrouping, AKeeperThatIsCutOffGrantsAStopOnlyOnceItIsBack) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper(0, three_machines(1), port, start);
  keeper.set_card("card");
  for (seconds age = 0s; age < 15s; ++age) {
    if (age == 10s) keeper.on_wish({.number = 1});
    Standing echo = keeper.standing();
    echo.account.wish = {};
    for (echo.keeper = 1; echo.keeper < 4; ++echo.keeper) {
      if (age <= 5s || age >= 13s) keeper.on_heard(echo, nullptr, start + age);
    }
    keeper.advance(start + age);
    EXPECT_EQ(port.answers, age >= 13s ? 1 : 0) << "at " << age.count() << " s";
  }
  EXPECT_EQ(keeper.standing().stop.by_user, 1);
}

// Keeper 0 falls silent, and the spare 4 is slow to find keeper 1.
TEST(Regrouping, ANewControllerJudgesNoDrainBeforeTheSparesCanHaveCalled) {
  for (seconds late = 4s; late < 15s; ++late) {
    IdlePort port;
    const Time start = Time{} + 1h;
    Regrouping first(0, three_machines(2), port, start);
    Regrouping next(1, three_machines(2), port, start);
    first.set_card("card");
    Standing spare = first.standing();
    next.set_card("leaver");
    first.on_heard(next.standing(), nullptr, start);
    for (spare.keeper = 2; spare.keeper < 5; ++spare.keeper) first.on_heard(spare, nullptr, start);
    first.advance(start);
    ASSERT_EQ(first.plan().attempt, 0);
    next.on_heard(first.standing(), &first.plan(), start);
    next.on_wish({.number = 1, .drained_host = "leaver"});
    Standing machine = first.standing();
    machine.keeper = 2;
    machine.reaches = spare.reaches = 1;
    for (seconds age = 0s; age <= late; ++age) {
      next.on_heard(machine, nullptr, start + age);
      for (spare.keeper = 3; spare.keeper < (age < late ? 4 : 5); ++spare.keeper)
        next.on_heard(spare, nullptr, start + age);
      next.advance(start + age);
      EXPECT_EQ(port.answers, age < late ? 0 : 1) << age.count() << " s of " << late.count();
    }
  }
}

// After the pause, keeper 2 calls again two seconds later than the others.
TEST(Regrouping, ItsOwnPauseIsNotTheSilenceOfAnother) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper(0, three_machines(1), port, start);
  keeper.set_card("card");
  for (seconds age = 0s; keeper.plan().attempt < 1 && age < 200s; ++age) {
    if (age == 5s) keeper.on_ended(Outcome::of({.blame = Blame::on_rank()}), start + age);
    if (age >= 5s && age < 100s) continue;
    Standing echo = keeper.standing();
    for (echo.keeper = 1; echo.keeper < 4; ++echo.keeper) {
      if (echo.keeper != 2 || age < 100s || age >= 102s)
        keeper.on_heard(echo, nullptr, start + age);
    }
    keeper.advance(start + age);
  }
  ASSERT_EQ(keeper.plan().attempt, 1);
  EXPECT_EQ(keeper.plan().roster, (std::vector<KeeperId>{0, 1, 2}));
}

// Keeper 0 of three machines and two spares. The others repeat what it says, and machine 2 is lost.
TEST(Regrouping, WaitsForAMachineThatPausesAsTheRestartIsDue) {
  IdlePort port;
  const Time start = Time{} + 1h;
  Regrouping keeper(0, three_machines(2), port, start);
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

}  // namespace
}  // namespace sluice
