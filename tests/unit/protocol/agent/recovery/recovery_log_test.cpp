#include "protocol/agent/recovery/recovery_log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sluice {
namespace {

using namespace std::chrono_literals;

TEST(RecoveryLog, EmptyIsAllZero) {
  const RecoveryLog log;
  EXPECT_EQ(log.count(), 0u);
  EXPECT_EQ(log.figures().time.p99, 0ns);
}

TEST(RecoveryLog, TheJobStandsStillOnlyFromTheStop) {
  RecoveryLog log;
  log.add({.alert = 1ms, .drain = 2ms, .resume = 4ms});
  EXPECT_EQ(log.figures().time.longest, 7ms);
  EXPECT_EQ(log.figures().quiesced, 6ms);
}

TEST(RecoveryLog, RecoveriesThatOverlapStopTheJobOnlyOnce) {
  RecoveryLog log;
  log.add({.began = 10ms, .drain = 2ms, .resume = 3s});
  log.add({.began = 20ms, .drain = 2ms, .resume = 3s});
  log.add({.began = 30ms, .drain = 2ms, .resume = 1ms});
  log.add({.began = 5s, .drain = 2ms, .resume = 1ms});
  EXPECT_EQ(log.figures().quiesced, 3015ms);
}

TEST(RecoveryLog, PercentilesAreRoundedUpByOnePercentAtMost) {
  constexpr int kCount = 4096;
  TimeHistogram times;
  for (int number = kCount; number > 0; --number) times.add(number * 37us);
  for (int number = 1; number <= kCount; ++number) {
    const Duration truth = number * 37us;
    const Duration reported = times.percentile(static_cast<double>(number) / kCount);
    ASSERT_GE(reported, truth);
    ASSERT_LE(reported, truth * 101 / 100);
  }
  EXPECT_EQ(times.percentile(1), times.figures().longest);
}

TEST(RecoveryLog, TimesBeyondTheHistogramAreNotUnderstated) {
  RecoveryLog log;
  log.add({});
  log.add({.drain = 5h});
  EXPECT_LE(log.figures().time.p50, 1us);
  EXPECT_EQ(log.figures().time.p99, 5h);
}

TEST(RecoveryLog, TheBudgetItselfIsNotOverIt) {
  RecoveryLog log;
  log.add({.drain = kRecoveryBudget});
  log.add({.alert = 1ns, .drain = kRecoveryBudget});
  EXPECT_EQ(log.figures().time.over_budget, 1u);
  EXPECT_EQ(log.slow().size(), 1u);
}

TEST(RecoveryLog, ALongRunKeepsTheLatestAndTheSlowest) {
  constexpr int kCount = 3 * RecoveryLog::kKept;
  RecoveryLog log;
  for (int number = 0; number < kCount; ++number) {
    log.add({.drain = 10s - number * 1ms, .first_rank = number});
  }
  EXPECT_EQ(log.count(), kCount);
  EXPECT_EQ(log.figures().time.over_budget, kCount);
  ASSERT_EQ(log.latest().size(), RecoveryLog::kKept);
  EXPECT_EQ(log.latest().back().first_rank, kCount - 1);
  ASSERT_EQ(log.slow().size(), RecoveryLog::kKept);
  EXPECT_EQ(std::ranges::max(log.slow(), {}, &RecoveryRecord::first_rank).first_rank,
            RecoveryLog::kKept - 1);
}

TEST(RecoveryLog, AFrozenMachinesWakingCountsOnlyInTheStrictTime) {
  RecoveryLog log;
  log.add({.drain = 30ms, .waking = 2s});
  EXPECT_EQ(log.figures().time.over_budget, 0u);
  EXPECT_EQ(log.figures().strict_time.over_budget, 1u);
  EXPECT_EQ(log.figures().strict_time.longest, 2030ms);
}

TEST(RecoveryLog, AFenceIsNamedBeforeItsRecoveryHasBeenTimed) {
  RecoveryLog log;
  log.add_fence(1, {.machines = {7}});
  log.add_fence(2, {.machines = {7}});
  log.add_fence(1, {.machines = {7, 9}, .links = {{1, 2}}});  // the other root's
  const RecoveryFigures figures = log.figures();
  EXPECT_EQ(figures.unconfirmed, 2u);
  EXPECT_EQ(figures.machines_fenced, 3u);
  EXPECT_EQ(figures.links_fenced, 1u);
  EXPECT_EQ(figures.largest_fence, 3u);
  EXPECT_EQ(figures.most_fenced.entries().front().rank, 7);

  log.add({});
  EXPECT_EQ(log.figures().unconfirmed, 1u);
  EXPECT_EQ(log.latest().back().fence(), (Fence{{7, 9}, {{1, 2}}}));
}

TEST(RecoveryLog, OnlyTheEarlierDecisionCounts) {
  const Fence first{.machines = {7}, .links = {{1, 2}}}, second{.machines = {0}};
  RecoveryLog log;
  for (const Fence& fence : {first, second}) log.add_fence(1, fence);
  log.add({}, 1);
  EXPECT_EQ(log.latest()[0].decisions, std::vector{second});
  const RecoveryFigures figures = log.figures();
  EXPECT_EQ(figures.machines_fenced, 1u);
  EXPECT_EQ(figures.links_fenced, 0u);
  EXPECT_EQ(figures.most_fenced.entries().size(), 1u);
  EXPECT_EQ(figures.peak_machines_fenced, 2u) << "a counter of the metrics must not fall";
}

TEST(RecoveryLog, TheRootsDecisionsAreKeptApartIfTheyDiffer) {
  const Fence one{.machines = {7}}, other{.links = {{1, 2}}};
  RecoveryLog log;
  for (const Fence& fence : {one, one}) log.add_fence(1, fence);
  for (const Fence& fence : {one, other}) log.add_fence(2, fence);
  log.add({});
  log.add({});
  EXPECT_EQ(log.latest()[0].decisions, std::vector{one});
  EXPECT_EQ(log.latest()[1].decisions, (std::vector{one, other}));
  EXPECT_EQ(log.figures().largest_fence, 1u);
}

}  // namespace
}  // namespace sluice
