// A lost wake-up shows here as a hang.
#include "os/doorbell.h"

#include <gtest/gtest.h>

#include <thread>

namespace sluice::os {
namespace {

// A doorbell begins with its futex word.
void set_word(Doorbell& bell, std::uint32_t word) {
  static_assert(std::is_standard_layout_v<Doorbell>);
  reinterpret_cast<std::atomic<std::uint32_t>&>(bell).store(word);
}

void await(Doorbell& bell, const std::function<bool()>& condition) {
  while (!condition()) {
    const Doorbell::Ticket ticket = bell.arm();
    if (!condition()) bell.sleep(ticket);
  }
}

TEST(Doorbell, RingsOnlyWhenArmedAndVoidsTheTicket) {
  for (const std::uint32_t word : {0u, -2u}) {
    Doorbell bell{};
    set_word(bell, word);
    EXPECT_FALSE(bell.ring());
    const Doorbell::Ticket ticket = bell.arm();
    EXPECT_EQ(bell.arm(), ticket);
    EXPECT_TRUE(bell.ring());
    EXPECT_FALSE(bell.ring());
    EXPECT_NE(bell.arm(), ticket);
    bell.sleep(ticket);
  }
}

TEST(Doorbell, ASleepWithALimitEndsUnrung) {
  Doorbell bell{};
  bell.sleep(bell.arm(), std::chrono::milliseconds(1));
  EXPECT_TRUE(bell.ring());
}

TEST(Doorbell, ManySleepersAndRingersAcrossTheWrapAround) {
  constexpr unsigned kThreads = 8;
  constexpr unsigned kRounds = 300;
  Doorbell bell{};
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
