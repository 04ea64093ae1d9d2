#include "protocol/agent/status/pool_history.h"

#include <gtest/gtest.h>

namespace sluice {

TEST(TopRanks, KeepsTheLargestAmountOfEachOfTheLargestRanks) {
  TopRanks top_ranks;
  for (std::uint64_t amount = 1; amount <= 100; ++amount) {
    top_ranks.add({static_cast<RankId>(amount % 20), amount});
  }
  top_ranks.add({0, 1});
  ASSERT_EQ(top_ranks.entries().size(), 8);
  EXPECT_EQ(top_ranks.entries().front().rank, 0);
  EXPECT_EQ(top_ranks.entries().front().amount, 100);
  EXPECT_EQ(top_ranks.entries().back().amount, 93);
}

TEST(PoolHistory, AWeekFitsAndKeepsAPeakOfOneSecond) {
  constexpr std::chrono::seconds kPeakAt(100'000);
  PoolHistory history;
  for (std::chrono::seconds at{}; at < std::chrono::weeks(1); ++at) {
    TopRanks fullest;
    fullest.add({3, at == kPeakAt ? 900U : 5U});
    history.add(at, fullest);
  }
  EXPECT_LE(history.steps().size(), PoolHistory::kMostSteps);
  EXPECT_EQ(history.steps().at(kPeakAt / history.step()).entries()[0].amount, 900);
  EXPECT_EQ(history.steps().back().entries()[0].amount, 5);
}

}  // namespace sluice
