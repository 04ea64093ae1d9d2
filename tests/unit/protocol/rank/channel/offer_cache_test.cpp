#include "protocol/rank/channel/receiving/offer_cache.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace sluice {
namespace {

class CachedOffers : public ::testing::Test {
 protected:
  static constexpr std::size_t kBytes = 1000;
  static constexpr std::uint32_t kRoom = 4;

  CachedOffers() { channel.in.search_state(); }

  // False if the preview is of no use.
  bool preview(Tag tag, std::uint32_t id, bool is_first) {
    const Offer offer{.queried = {.tag = tag}, .envelope = {.source = 1, .tag = tag}, .id = id};
    if (!cache.continues_run(channel, offer, is_first)) return false;
    cache.append(channel, offer, std::vector<std::byte>(kBytes));
    return true;
  }

  Channel channel{1, Lane::kProgram, {}, {}};
  RankCounters counters;
  OfferCache cache{kRoom * (kBytes + OfferCache::kOverheadBytes), counters};
};

TEST_F(CachedOffers, StayWithinTheLimitByDroppingTheOldest) {
  for (Tag tag = 1; tag <= 100; ++tag) ASSERT_TRUE(preview(tag, tag, true));
  for (std::uint32_t id = 1; id <= 100; ++id)
    EXPECT_EQ(cache.find(1, id) != nullptr, id > 100 - kRoom);
  EXPECT_EQ(counters.bytes_resent, (100 - kRoom) * kBytes);
}

TEST_F(CachedOffers, OfOneWishAreUsedInOrder) {
  for (const std::uint32_t id : {9, 5, 7}) preview(3, id, id == 9);
  cache.forget(1, 5, false);
  EXPECT_EQ(cache.earliest_for({.tag = 3})->offer.id, 9U);
  cache.forget(1, 9, true);
  EXPECT_EQ(cache.earliest_for({.source = 1, .tag = 3})->offer.id, 7U);
}

TEST_F(CachedOffers, BehindADroppedOneAreOfNoUse) {
  for (std::uint32_t id = 1; id <= kRoom + 1; ++id) ASSERT_TRUE(preview(3, id, id == 1));
  EXPECT_FALSE(preview(3, kRoom + 2, false));
  EXPECT_EQ(cache.earliest_for({.tag = 3}), nullptr);
}

#ifndef __SANITIZE_ADDRESS__  // which needs address space of its own
TEST_F(CachedOffers, StopGrowingBeforeTheHeapIsUsedUp) {
  const auto fill = [&] {
    OfferCache large(1024 * kMiB, counters);
    const std::vector<std::byte> data(kMaxPayload);
    rlim_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    const rlimit limit{pages * getpagesize() + kMiB, pages * getpagesize() + kMiB};
    setrlimit(RLIMIT_AS, &limit);
    for (std::uint32_t id = 1; id <= 4096; ++id) {
      large.add_first(channel, {.queried = {.tag = static_cast<Tag>(id)}, .envelope = {}, .id = id},
                      data);
    }
    std::_Exit(0);
  };
  EXPECT_EXIT(fill(), ::testing::ExitedWithCode(0), "");
}
#endif

TEST(TagsOfABacklog, AreNotListedIfTheirIndexFindsNoMemory) {
  struct Item {
    bool is_last_straw = false;
    ListHook<Item> hook{};

    TagKey tag_key() const { return is_last_straw ? throw std::bad_alloc() : TagKey(); }
    static std::uint64_t name() { return 0; }
  };
  std::array<Item, 3> items{{{}, {true}, {}}};
  TaggedList<Item, &Item::hook> list;
  for (Item& item : items) list.push_back(item);
  EXPECT_EQ(list.by_tag(), nullptr);
}

}  // namespace
}  // namespace sluice
