#include "protocol/rank/base/tagged_list.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace sluice {
namespace {

struct Item {
  TagKey key;
  std::int64_t number = 0;
  bool is_eligible = true;
  ListHook<Item> hook;

  TagKey tag_key() const { return key; }
  std::uint64_t name() const { return static_cast<std::uint64_t>(number); }
};

using Items = TaggedList<Item, &Item::hook>;

bool is_earlier(const Item& one, const Item& other) { return one.number < other.number; }

TEST(TaggedList, FindsWhatAWalkFindsWhateverIsDoneToIt) {
  for (const unsigned tags : {3U, 400U, 5000U}) {
    std::minstd_rand random(tags);
    const auto any_key = [&] { return TagKey{random() % 2, random() % tags}; };
    std::deque<Item> store;
    Items items;
    for (int step = 1; step < 60'000; ++step) {
      const bool grows = step / 5000 % 2 == 0;
      if (random() % 8 < (grows ? 7 : 1)) {
        items.push_back(store.emplace_back(Item{any_key(), step, random() % 8 != 0}));
      }
      if (random() % 2000 == 0) items.push_front(store.emplace_back(Item{any_key(), -step}));

      const TagKey key = any_key();
      const TagKey other_key = random() % 2 ? key : TagKey{random() % 3, 0};
      const auto fits = [&](const Item& item) {
        return item.is_eligible && (item.key == key || item.key == other_key);
      };
      Item* found = items.find(key, other_key, fits, is_earlier);
      ASSERT_EQ(found, items.find(fits)) << "step " << step;
      if (step % 8 == 0) {
        const ContextId context = random() % 3;
        ASSERT_EQ(items.earliest_for({.context = context}),
                  items.find([&](const Item& item) { return item.key.first == context; }));
        const std::uint64_t name = step - random() % 4000;
        Item* const named = items.find_named(name);
        ASSERT_EQ(named, items.find([&](const Item& item) { return item.name() == name; }));
        if (named && !found) items.erase(*named);
      }

      if (found && random() % 2) {
        items.erase(*found);
      } else if (found) {
        items.replace(*found, store.emplace_back(Item{found->key, found->number}));
      }
      if (!grows && !items.empty()) items.erase(random() % 2 ? *items.front() : *items.back());
    }
  }
}

TEST(TaggedList, LooksAtEachItemAFewTimesWhenTheLastIsAlwaysWanted) {
  constexpr Tag kItems = 40'000;
  std::deque<Item> store;
  Items items;
  for (Tag tag = 0; tag < kItems; ++tag) items.push_back(store.emplace_back(Item{{0, tag}}));
  int looks = 0;
  for (Tag tag = kItems - 1; tag >= 0; --tag) {
    const auto fits = [&](const Item& item) {
      ++looks;
      return item.key.second == tag;
    };
    Item* found = items.find({0, tag}, {0, tag}, fits, is_earlier);
    ASSERT_EQ(found, &store[tag]);
    items.erase(*found);
  }
  EXPECT_LT(looks, 3 * kItems);
}

}  // namespace
}  // namespace sluice
