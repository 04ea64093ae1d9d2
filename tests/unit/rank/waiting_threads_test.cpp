// One thread plays them all: what happens while a waiter is parked is nested in its park().
#include "rank/waiting_threads.h"

#include <gtest/gtest.h>

#include <optional>
#include <stdexcept>

namespace sluice {
namespace {

constexpr auto kFalse = [] { return false; };
constexpr auto kTrue = [] { return true; };

// Parks a waiter that a newer one has relieved. The newer one may end in `meanwhile`.
void park_behind_a_poller(FunctionRef<bool()> done, FunctionRef<bool()> has_failed,
                          const auto& meanwhile) {
  WaitingThreads all;
  WaitingThreads::Waiter parked(all, done, has_failed);
  EXPECT_FALSE(parked.become_poller());
  std::optional<WaitingThreads::Waiter> poller(std::in_place, all, kFalse, has_failed);
  EXPECT_FALSE(poller->must_park());
  EXPECT_TRUE(poller->become_poller());
  EXPECT_TRUE(parked.must_park());
  parked.park([&] { meanwhile(all, parked, poller); });
}

TEST(WaitingThreads, AParkedOneIsWokenOnlyWhenItsConditionHolds) {
  bool holds = false;
  const auto done = [&] { return holds; };
  park_behind_a_poller(done, kFalse, [&](auto& all, auto& parked, auto& /*poller*/) {
    all.wake_those_done();
    EXPECT_FALSE(parked.is_woken());
    holds = true;
    all.wake_those_done();
    EXPECT_TRUE(parked.is_woken());
  });
}

TEST(WaitingThreads, AnErrorInAConditionWakesItsOwnThread) {
  const auto done = []() -> bool { throw std::runtime_error("no such request"); };
  park_behind_a_poller(done, kFalse, [&](auto& all, auto& parked, auto& /*poller*/) {
    all.wake_those_done();
    EXPECT_TRUE(parked.is_woken());
  });
}

TEST(WaitingThreads, APollerThatLeavesAFailedJobWakesAnotherAndAsksNoCondition) {
  bool was_asked = false;
  const auto done = [&] { return was_asked = true; };
  park_behind_a_poller(done, kTrue, [&](auto& /*all*/, auto& parked, auto& poller) {
    poller.reset();
    EXPECT_TRUE(parked.is_woken());
    EXPECT_FALSE(parked.must_park());
  });
  EXPECT_FALSE(was_asked);
}

// Parks two waiters, and ends their poller's wait.
void expect_both_woken(FunctionRef<bool()> first_is_done, FunctionRef<bool()> has_failed) {
  park_behind_a_poller(first_is_done, has_failed, [&](auto& all, auto& first, auto& poller) {
    WaitingThreads::Waiter second(all, kFalse, has_failed);
    second.become_poller();
    poller->become_poller();
    second.park([&] {
      all.wake_those_done();
      poller.reset();
      EXPECT_TRUE(first.is_woken());
      EXPECT_TRUE(second.is_woken());
    });
  });
}

TEST(WaitingThreads, OneThatWasWokenAndHasNotComeIsNoSuccessor) {
  expect_both_woken(kTrue, kFalse);
}

TEST(WaitingThreads, AFailureWakesAllAtOnce) { expect_both_woken(kFalse, kTrue); }

TEST(WaitingThreads, APollerThatIsHeldUpCanBeReplaced) {
  park_behind_a_poller(kFalse, kFalse, [&](auto& all, auto& parked, auto& poller) {
    all.replace_poller();
    EXPECT_TRUE(parked.is_woken());
    EXPECT_FALSE(parked.must_park());
    parked.become_poller();
    EXPECT_TRUE(poller->must_park());
  });
}

}  // namespace
}  // namespace sluice
