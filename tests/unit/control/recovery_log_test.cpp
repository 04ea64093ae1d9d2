#include "protocol/control/recovery_log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sluice {
namespace {

using namespace std::chrono_literals;

TEST(RecoveryLog, EmptyIsAllZero) {
  const RecoveryLog log;
  EXPECT_EQ(log.count(), 0u);
  EXPECT_EQ(log.percentile(0.99), 0ns);
}

TEST(RecoveryLog, TheJobStandsStillOnlyFromTheStop) {
  RecoveryLog log;
  log.add({.alert = 1ms, .drain = 2ms, .resume = 4ms});
  EXPECT_EQ(log.longest(), 7ms);
  EXPECT_EQ(log.quiesced(), 6ms);
}

TEST(RecoveryLog, PercentilesAreRoundedUpByOnePercentAtMost) {
  constexpr int kCount = 4096;
  RecoveryLog log;
  for (int number = kCount; number > 0; --number) log.add({.drain = number * 37us});
  for (int number = 1; number <= kCount; ++number) {
    const Duration truth = number * 37us;
    const Duration reported = log.percentile(static_cast<double>(number) / kCount);
    ASSERT_GE(reported, truth);
    ASSERT_LE(reported, truth * 101 / 100);
  }
  EXPECT_EQ(log.percentile(1), log.longest());
}

TEST(RecoveryLog, TimesBeyondTheHistogramAreNotUnderstated) {
  RecoveryLog log;
  log.add({});
  log.add({.drain = 5h});
  EXPECT_LE(log.percentile(0.5), 1us);
  EXPECT_EQ(log.percentile(0.99), 5h);
}

TEST(RecoveryLog, TheBudgetItselfIsNotOverIt) {
  RecoveryLog log;
  log.add({.drain = kRecoveryBudget});
  log.add({.alert = 1ns, .drain = kRecoveryBudget});
  EXPECT_EQ(log.over_budget(), 1u);
  EXPECT_EQ(log.slow().size(), 1u);
}

TEST(RecoveryLog, ALongRunKeepsTheLatestAndTheSlowest) {
  constexpr int kCount = 3 * RecoveryLog::kKept;
  RecoveryLog log;
  for (int number = 0; number < kCount; ++number) {
    log.add({.drain = 10s - number * 1ms, .first_rank = number});
  }
  EXPECT_EQ(log.count(), kCount);
  EXPECT_EQ(log.over_budget(), kCount);
  ASSERT_EQ(log.latest().size(), RecoveryLog::kKept);
  EXPECT_EQ(log.latest().back().first_rank, kCount - 1);
  ASSERT_EQ(log.slow().size(), RecoveryLog::kKept);
  EXPECT_EQ(std::ranges::max(log.slow(), {}, &RecoveryRecord::first_rank).first_rank,
            RecoveryLog::kKept - 1);
}

}  // namespace
}  // namespace sluice
