#include "rank/poll_yields.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

constexpr int kPolls = 10 * PollYields::kPollsPerYield;

int yields_at(Time time, PollYields& yields, bool agent_is_awake) {
  int count = 0;
  for (int poll = 0; poll < kPolls; ++poll) {
    count += yields.is_due(agent_is_awake, [&] { return time; });
  }
  return count;
}

TEST(PollYields, ComeAtEveryPollOnlyWhileTheAgentIsAwake) {
  PollYields yields;
  EXPECT_EQ(yields_at(Time{}, yields, true), kPolls);
  EXPECT_EQ(yields_at(Time{}, yields, false), 10);
}

TEST(PollYields, PauseAfterOneHasLostATimeSlice) {
  PollYields yields;
  const Time back = Time{} + PollYields::kLostSlice;
  yields.on_yield(Time{}, back);
  EXPECT_EQ(yields_at(back, yields, true), 0);
  EXPECT_EQ(yields_at(back + PollYields::kAbstention, yields, true), kPolls);
}

}  // namespace
}  // namespace sluice
