#include "os/call_lock.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace sluice::os {
namespace {

TEST(CallLock, AThreadThatWaitsInItsCallStaysCounted) {
  CallLock lock{};
  lock.enter();
  EXPECT_FALSE(lock.try_lock());
  lock.unlock();
  EXPECT_EQ(lock.threads_in_calls(), 1U);
  lock.enter();
  EXPECT_EQ(lock.threads_in_calls(), 2U);
  lock.leave();
  lock.lock();
  lock.leave();
  EXPECT_EQ(lock.threads_in_calls(), 0U);
  EXPECT_TRUE(lock.try_lock());
}

TEST(CallLock, ExcludesAndLeavesNobodyAsleep) {
  constexpr int kThreads = 8;
  constexpr int kCalls = 20'000;
  CallLock lock{};
  int count = 0;
  const auto make_calls = [&] {
    for (int call = 0; call < kCalls; ++call) {
      lock.enter();
      ++count;
      lock.unlock();
      if (!lock.try_lock()) lock.lock();
      ++count;
      lock.leave();
    }
  };
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread(make_calls);
  threads.clear();
  EXPECT_EQ(count, 2 * kThreads * kCalls);
  EXPECT_EQ(lock.threads_in_calls(), 0U);
}

}  // namespace
}  // namespace sluice::os
