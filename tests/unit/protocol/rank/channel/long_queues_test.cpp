// No order of cancels or receives walks a long queue again and again. A step is a look at an item.
#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

#include "protocol/rank/channel/receiving/arrival_queue.h"
#include "side.h"

namespace sluice {
namespace {

enum class Order : std::uint8_t { kForward, kReverse, kRandom, kFromTheMiddle };

std::vector<int> in_order(Order order, int count) {
  std::vector<int> places(count);
  std::iota(places.begin(), places.end(), 0);
  if (order == Order::kReverse) std::ranges::reverse(places);
  if (order == Order::kRandom) std::ranges::shuffle(places, std::minstd_rand(count));
  if (order == Order::kFromTheMiddle)
    std::ranges::stable_sort(places, {}, [&](int place) { return std::abs(place - count / 2); });
  return places;
}

std::int64_t steps = 0;
std::int64_t step_without_memory = -1;  // stands for an allocation that fails

void step() {
  if (++steps == step_without_memory) throw std::bad_alloc();
}

struct Item {
  TagKey key;
  std::uint64_t serial = 0;
  ListHook<Item> hook;

  TagKey tag_key() const { return step(), key; }
  std::uint64_t name() const { return step(), serial; }
};

using List = TaggedList<Item, &Item::hook>;
using Arrivals = ArrivalQueueOf<Item, &Item::hook>;

class LongQueue : public ::testing::TestWithParam<Order> {
 protected:
  // Queues the items, and has each taken out in the test's order.
  template <class Queue, class KeyOf, class Take>
  static void expect_no_walks(KeyOf key_of, Take take, int others = 0) {
    const auto steps_for = [&](int count) {
      std::deque<Item> items;
      Queue queue;
      for (int other = 0; other < others * count; ++other)
        queue.push_back(items.emplace_back(Item{{1, other}}));
      std::vector<Item*> wanted;
      for (int place = 0; place < count; ++place) {
        wanted.push_back(&items.emplace_back(Item{key_of(place), place + 1U}));
        queue.push_back(*wanted.back());
      }
      steps = 0;
      for (const int place : in_order(GetParam(), count)) take(queue, *wanted[place]);
      return steps;
    };
    const std::int64_t few = steps_for(2000);
    const std::int64_t many = steps_for(20'000);
    EXPECT_LE(many, 12 * few);
    EXPECT_LE(many, 40 * 20'000);
  }

  static void take_by_tag(Arrivals& queue, Item& item) { take(queue, item, item.key.second); }
  static void take(auto& queue, Item& item, Tag tag) {
    ASSERT_EQ(queue.earliest_for({.context = item.key.first, .tag = tag}), &item);
    queue.erase(item);
  }
  static TagKey one_tag(int) { return {2, 0}; }
  static TagKey own_tag(int place) { return {2, place}; }
  static TagKey own_context(int place) { return {2 + place, 0}; }
};

TEST_P(LongQueue, MessagesAreCancelledByTheirNames) {
  expect_no_walks<List>(one_tag, [](List& list, Item& item) {
    ASSERT_EQ(list.find_named(item.serial), &item);
    list.erase(item);
  });
}

TEST_P(LongQueue, ItemsWithOneTagLeaveAnIndex) {
  expect_no_walks<List>(one_tag, [](List& list, Item& item) {
    if (list.size() > List::kLongestPlainSearch) list.earliest_for({.context = 2, .tag = 1});
    Item copy{item.key, item.serial};
    list.replace(item, copy);
    list.erase(copy);
  });
}

TEST_P(LongQueue, ReceivesFromAnySourceChangeTheirTag) {
  for (const int others : {0, 1}) expect_no_walks<Arrivals>(own_tag, take_by_tag, others);
}

TEST_P(LongQueue, ReceivesWithAnyTagPassOtherCommunicators) {
  const auto take_any = [](auto& queue, Item& item) { take(queue, item, kAnyTag); };
  expect_no_walks<List>(own_context, take_any, 1);
  expect_no_walks<Arrivals>(own_context, take_any, 1);
}

TEST_P(LongQueue, ProbesWithChangingTagsFindNothing) {
  expect_no_walks<Arrivals>(own_tag, [](Arrivals& queue, Item& item) {
    ASSERT_EQ(queue.earliest_for({.context = 2, .tag = 1'000'000 + item.key.second}), nullptr);
  });
}

TEST_P(LongQueue, ASearchWalksOnIfItsIndexFindsNoMemory) {
  std::deque<Item> items;
  List list;
  for (int place = 0; place < 2000; ++place)
    list.push_back(items.emplace_back(Item{one_tag(place), place + 1U}));
  step_without_memory = steps + 1000;
  ASSERT_EQ(list.find_named(2000), &items.back());
  ASSERT_GT(steps, std::exchange(step_without_memory, -1));
  for (const int place : in_order(GetParam(), 2000)) {
    ASSERT_EQ(list.find_named(place + 1), &items[place]);
    list.erase(items[place]);
  }
}

// In the pool and in the backlog, copied or waiting, and behind posted receives that do not fit.
TEST_P(LongQueue, EachCancelOfASendRemovesJustItsMessage) {
  constexpr int kSends = 3000;
  testing::Side sender(0, 2, kSmallestPool, 2 * kMiB), receiver(1, 2, 256 * kKiB);
  const auto settle = [&] {
    while (sender.pass_to(receiver) || receiver.pass_to(sender)) receiver.endpoint.on_recovered();
  };
  std::deque<ReceiveRequest> unfit(500);
  for (ReceiveRequest& receive : unfit) {
    receive.pattern = {.source = 0, .tag = kSends};
    receiver.endpoint.start(receive);
  }
  std::deque<SendRequest> sends(kSends);
  for (Tag tag = 0; tag < kSends; ++tag) {
    sends[tag].destination = 1;
    sends[tag].tag = tag;
    if (tag % 3 == 0) sends[tag].mode = SendMode::kSynchronous;
    sender.endpoint.start(sends[tag]);
  }
  settle();
  for (const Tag tag : in_order(GetParam(), kSends)) {
    if (tag % 5 != 0) sender.endpoint.cancel(sends[tag]);
  }
  settle();
  for (Tag tag = 0; tag < kSends; ++tag) ASSERT_EQ(sends[tag].cancelled, tag % 5 != 0) << tag;
  for (const int place : in_order(GetParam(), 500)) receiver.endpoint.cancel(unfit[place]);
  settle();
  for (Tag tag = 0; tag < kSends; tag += 5) {
    ReceiveRequest receive{.pattern = {.source = 0}};
    receiver.endpoint.start(receive);
    settle();
    ASSERT_TRUE(receive.done) << tag;
    ASSERT_EQ(receive.matched.tag, tag);
  }
}

INSTANTIATE_TEST_SUITE_P(InEachOrder, LongQueue,
                         ::testing::Values(Order::kForward, Order::kReverse, Order::kRandom,
                                           Order::kFromTheMiddle));

}  // namespace
}  // namespace sluice
