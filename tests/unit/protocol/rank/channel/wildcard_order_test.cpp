#include "protocol/rank/channel/receiving/wildcard_order.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace sluice {
namespace {

// It keeps the channels' queues as the Matcher does.
class WildcardOrders : public testing::Test {
 protected:
  using Queue = IntrusiveList<UnexpectedMessage, &UnexpectedMessage::in_channel>;

  UnexpectedMessage& arrive(RankId source, Tag tag = 0) {
    UnexpectedMessage& message = messages_.emplace_back();
    message.envelope = {.source = source, .tag = tag};
    channels[source].push_back(message);
    order.push_back(message);
    return message;
  }
  void take(UnexpectedMessage& message) {
    order.erase(message);
    channels[message.envelope.source].erase(message);
  }
  UnexpectedMessage* earliest(Tag tag = kAnyTag) {
    return order.earliest_for({.source = kAnySource, .tag = tag});
  }
  UnexpectedMessage* earliest_from(RankId source, Tag tag) {
    UnexpectedMessage* message = channels[source].front();
    while (message && tag != kAnyTag && message->envelope.tag != tag)
      message = Queue::next(*message);
    return message;
  }

  std::array<Queue, 3> channels;
  WildcardOrder order;

 private:
  std::deque<UnexpectedMessage> messages_;
};

TEST_F(WildcardOrders, AMessageIsPassedOnlySoOftenWhoeverSendsTheNext) {
  for (const RankId next_sender : {1, 0}) {
    UnexpectedMessage& slow = arrive(0);
    order.await_data(slow);
    for (int passed = 0; passed < WildcardOrder::kMostPassing - 1; ++passed) {
      UnexpectedMessage& quick = arrive(1);
      ASSERT_EQ(earliest(), &quick);
      take(quick);
    }
    const std::array next{&arrive(next_sender), &arrive(next_sender), &arrive(1)};
    if (next_sender == 1) take(*next[0]);  // the last that may pass
    ASSERT_EQ(earliest(), &slow);
    take(slow);
    for (std::size_t i = next_sender; i < next.size(); ++i) {
      ASSERT_EQ(earliest(), next[i]);
      take(*next[i]);
    }
    EXPECT_EQ(earliest(), nullptr);
  }
}

TEST_F(WildcardOrders, ThatLimitHoldsForEachOfManyThatLag) {
  constexpr int kSlow = 50;
  for (int i = 0; i < kSlow; ++i) order.await_data(arrive(i % 2));
  int passed = 0;
  while (!channels[0].empty() || !channels[1].empty()) {
    UnexpectedMessage& quick = arrive(2);
    while (UnexpectedMessage* const next = earliest()) {
      take(*next);
      if (next == &quick) break;
    }
    ASSERT_LE(++passed, WildcardOrder::kMostPassing + 1);
  }
}

// Bursts are long enough for the limit on passing.
TEST_F(WildcardOrders, KeepEachSendersOrderAndWhatAProbeHasFound) {
  std::minstd_rand random(1);
  const auto any_tag = [&] { return random() % 3 == 0 ? kAnyTag : Tag(random() % 2); };
  for (int burst = 0; burst < 40; ++burst) {
    const Tag probed_tag = any_tag();
    UnexpectedMessage* const probed = earliest(probed_tag);
    const int count = burst % 2 == 0 ? 3 * WildcardOrder::kMostPassing : 20;
    for (int i = 0; i < count; ++i) {
      UnexpectedMessage& message = arrive(RankId(random() % 3), Tag(random() % 2));
      if (random() % (count / 4) == 0) order.await_data(message);
      if (random() % count == 0) order.on_data(*channels[message.envelope.source].front());
    }
    ASSERT_TRUE(!probed || earliest(probed_tag) == probed);
    while (channels[0].size() + channels[1].size() + channels[2].size() > 10) {
      const Tag tag = any_tag();
      UnexpectedMessage* const found = earliest(tag);
      for (RankId source = 0; source < 3; ++source) {
        if (found && found->envelope.source != source) continue;
        ASSERT_EQ(found, earliest_from(source, tag));
      }
      UnexpectedMessage* const named = earliest_from(RankId(random() % 3), tag);
      if (UnexpectedMessage* const taken = random() % 4 == 0 ? named : found) take(*taken);
    }
  }
}

}  // namespace
}  // namespace sluice
