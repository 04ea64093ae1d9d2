#include "rank/inbox_copier.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sluice {
namespace {

// How many of 160 copies go past the caches, if each way takes this long.
int copies_past_caches(CopyChoice& choice, Duration through, Duration past) {
  int count = 0;
  for (int copy = 0; copy < 160; ++copy) {
    const bool goes_past = choice.next() == CopyChoice::kPastCaches;
    count += goes_past;
    choice.on_copied(kKiB, goes_past ? past : through);
  }
  return count;
}

TEST(CopyChoice, ASmallGainIsNoReasonToGoPastTheCaches) {
  CopyChoice choice;
  EXPECT_EQ(copies_past_caches(choice, Duration(120), Duration(100)), 10);
}

TEST(CopyChoice, FollowsAPeerThatMovesAwayAndBack) {
  CopyChoice choice;
  copies_past_caches(choice, Duration(50), Duration(100));
  EXPECT_GT(copies_past_caches(choice, Duration(400), Duration(100)), 140);
  copies_past_caches(choice, Duration(50), Duration(100));
  EXPECT_EQ(copies_past_caches(choice, Duration(50), Duration(100)), 10);
}

TEST(CopyChoice, OneInterruptedCopyChangesNothing) {
  CopyChoice choice;
  copies_past_caches(choice, Duration(100), Duration(100));
  choice.on_copied(kKiB, std::chrono::milliseconds(10));
  EXPECT_EQ(choice.next(), CopyChoice::kThroughCaches);
}

TEST(CopyPastCaches, CopiesAnyLengthBetweenAnyAddressesAndNoMore) {
  alignas(64) std::array<std::byte, 256> from;
  for (std::size_t at = 0; at < from.size(); ++at) from[at] = static_cast<std::byte>(at | 1);
  for (const std::size_t to_offset : {0, 3, 64}) {
    for (std::size_t bytes = 0; bytes < 150; ++bytes) {
      alignas(64) std::array<std::byte, 256> to{};
      std::array<std::byte, 256> expected{};
      const ConstBytes data = ConstBytes(from).subspan(bytes % 17, bytes);
      std::ranges::copy(data, expected.begin() + to_offset);
      copy_past_caches(data, Bytes(to).subspan(to_offset, bytes));
      EXPECT_EQ(to, expected);
    }
  }
}

}  // namespace
}  // namespace sluice
