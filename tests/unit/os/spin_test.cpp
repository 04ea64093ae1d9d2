#include "os/spin.h"

#include <gtest/gtest.h>

namespace sluice::os {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time{} + 1h;

void wait_often(WaitHistory& history, Duration length) {
  for (int wait = 0; wait < 50; ++wait) history.on_wait(length);
}

void lose_slices_until(WaitHistory& history, Time end) {
  for (Time now = end - 450ms; now <= end; now += 150ms) history.on_crowded_out(now);
}

TEST(WaitHistory, LongWaitsEndTheSpinningAndShortOnesBringItBack) {
  WaitHistory history;
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpin);
  wait_often(history, 20ms);
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kShortSpin);
  wait_often(history, 200us);
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpin);
}

TEST(WaitHistory, SlowWakeUpsDoNotKeepAThreadAsleepAfterStalls) {
  WaitHistory history;
  wait_often(history, 1s);
  wait_often(history, 700us);
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpin);
}

TEST(WaitHistory, ACrowdedCoreEndsTheSpinningInMiddlingWaitsForAWhile) {
  WaitHistory history;
  lose_slices_until(history, kStart);
  wait_often(history, 700us);
  EXPECT_EQ(history.spin_limit(kStart + 1s), WaitHistory::kShortSpin);
  EXPECT_EQ(history.spin_limit(kStart + 3s), WaitHistory::kLongSpin);
}

TEST(WaitHistory, AmongDistantMachinesOnlyShortWaitsSpin) {
  WaitHistory history;
  wait_often(history, 700us);
  history.round_trip = 100us;
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpin);
  history.round_trip = 1ms;
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kShortSpin);
  wait_often(history, 100us);
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpinWhenCrowded);
}

TEST(WaitHistory, ADaemonThatRunsOnceASecondDoesNotKeepAThreadAsleep) {
  WaitHistory history;
  wait_often(history, 700us);
  for (Time now = kStart; now < kStart + 10s; now += 1s) {
    history.on_crowded_out(now);
    EXPECT_EQ(history.spin_limit(now + 50ms), WaitHistory::kLongSpin);
  }
}

TEST(WaitHistory, OnACrowdedCoreEvenShortWaitsSpinForLess) {
  WaitHistory history;
  lose_slices_until(history, kStart);
  wait_often(history, 100us);
  EXPECT_EQ(history.spin_limit(kStart + 1s), WaitHistory::kLongSpinWhenCrowded);
}

TEST(WaitHistory, OnePauseAmongShortWaitsChangesNothing) {
  WaitHistory history;
  wait_often(history, 100us);
  history.on_wait(1h);
  EXPECT_EQ(history.spin_limit(kStart), WaitHistory::kLongSpin);
}

TEST(WaitHistory, OneSlowYieldIsSoonForgotten) {
  WaitHistory history;
  history.on_yield(kStart, kStart + 50us);
  EXPECT_EQ(history.spin_limit(kStart + 50us), WaitHistory::kLongSpin);
  history.on_yield(kStart, kStart + 3ms);
  EXPECT_EQ(history.spin_limit(kStart + 4ms), WaitHistory::kShortSpin);
  EXPECT_EQ(history.spin_limit(kStart + 5ms), WaitHistory::kLongSpin);
}

TEST(WaitHistory, BesideABusyProgramFewTimeSlicesAreLost) {
  WaitHistory history;
  Duration lost{};
  for (Time now = kStart; now < kStart + 10s; now += 100us) {
    if (history.spin_limit(now) == WaitHistory::kShortSpin) continue;
    history.on_yield(now, now + 3ms);
    now += 3ms;
    lost += 3ms;
  }
  EXPECT_LT(lost, 200ms);
  EXPECT_EQ(history.spin_limit(kStart + 11s), WaitHistory::kLongSpin);
}

}  // namespace
}  // namespace sluice::os
