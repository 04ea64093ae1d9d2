// A lost wake-up shows here as a hang.
#include "os/bell.h"

#include <gtest/gtest.h>

#include <thread>

namespace sluice::os {
namespace {

// A bell is nothing but its futex word.
void set_word(Bell& bell, std::uint32_t word) {
  static_assert(std::is_standard_layout_v<Bell> && sizeof(Bell) == sizeof word);
  reinterpret_cast<std::atomic<std::uint32_t>&>(bell).store(word);
}

void await(Bell& bell, const std::function<bool()>& condition) {
  while (!condition()) {
    const Bell::Ticket ticket = bell.arm();
    if (!condition()) bell.sleep(ticket);
  }
}

TEST(Bell, RingsOnlyWhenArmedAndVoidsTheTicket) {
  for (const std::uint32_t word : {0u, -2u}) {
    Bell bell{};
    set_word(bell, word);
    EXPECT_FALSE(bell.ring());
    const Bell::Ticket ticket = bell.arm();
    EXPECT_EQ(bell.arm(), ticket);
    EXPECT_TRUE(bell.ring());
    EXPECT_FALSE(bell.ring());
    EXPECT_NE(bell.arm(), ticket);
    bell.sleep(ticket);
  }
}

TEST(Bell, ASleepWithALimitEndsUnrung) {
  Bell bell{};
  bell.sleep(bell.arm(), std::chrono::milliseconds(1));
  EXPECT_TRUE(bell.ring());
}

TEST(Bell, ManySleepersAndRingersAcrossTheWrapAround) {
  constexpr unsigned kThreads = 8;
  constexpr unsigned kRounds = 300;
  Bell bell{};
  set_word(bell, -100u);
  std::atomic<unsigned> arrivals = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < kThreads) {
    threads.emplace_back([&] {
      for (unsigned round = 1; round <= kRounds; ++round) {
        ++arrivals;
        bell.ring();
        await(bell, [&] { return arrivals.load() >= round * kThreads; });
      }
    });
  }
  threads.clear();
  EXPECT_EQ(arrivals.load(), kRounds * kThreads);
}

}  // namespace
}  // namespace sluice::os
