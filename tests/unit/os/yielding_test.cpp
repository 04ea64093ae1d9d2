#include "os/yielding.h"

#include <gtest/gtest.h>

namespace sluice::os {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart = Time{} + 1h;

TEST(Yielding, EndsWithOneLongWaitAndReturnsAfterAFewShortOnes) {
  Yielding yielding;
  for (int wait = 0; wait < 50; ++wait) yielding.on_wait(500us);
  EXPECT_EQ(yielding.limit(kStart), Yielding::kLongest);
  yielding.on_wait(8ms);
  EXPECT_EQ(yielding.limit(kStart), Duration{});

  for (int wait = 0; wait < 50; ++wait) yielding.on_wait(1h);
  yielding.on_wait(20us);
  EXPECT_EQ(yielding.limit(kStart), Duration{});
  for (int wait = 0; wait < 5; ++wait) yielding.on_wait(20us);
  EXPECT_EQ(yielding.limit(kStart), Yielding::kLongest);
}

TEST(Yielding, BecomesRareIfItKeepsLosingTimeSlices) {
  Yielding yielding;
  yielding.on_yield(kStart - 100us, kStart);
  EXPECT_EQ(yielding.limit(kStart), Yielding::kLongest);
  yielding.on_yield(kStart, kStart + 3ms);
  EXPECT_EQ(yielding.limit(kStart + 10ms), Duration{});
  EXPECT_EQ(yielding.limit(kStart + 50ms), Yielding::kLongest);

  int tries = 0;
  for (Time now = kStart + 50ms; now < kStart + 20s; now += 3ms) {
    if (yielding.limit(now) == Duration{}) continue;
    yielding.on_yield(now, now + 3ms);
    ++tries;
  }
  EXPECT_EQ(tries, 4);
}

}  // namespace
}  // namespace sluice::os
