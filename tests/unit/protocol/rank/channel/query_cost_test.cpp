// Many posted receives past a full pool, between two real endpoints: what they cost in queries, and
// which message each gets.
#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "side.h"

namespace sluice::testing {
namespace {

class QueryCost : public ::testing::TestWithParam<RankId> {
 protected:
  static constexpr int kReceives = 600;
  static constexpr RankId kSender = 1;
  static constexpr ContextId kOtherContext = 2;

  // The second of these stays at the head of the backlog.
  void SetUp() override {
    for (int i = 0; i < 2; ++i) send(0, 10'000, kOtherContext);
    settle();
    receiver.endpoint.on_recovered();
  }

  // A message is known by its size.
  void send(Tag tag, std::size_t bytes, ContextId context = 0) {
    sender.endpoint.start(sends_.emplace_back(
        SendRequest{.context = context, .tag = tag, .data = {memory_.data(), bytes}}));
  }
  ReceiveRequest& post(Tag tag, RankId source = GetParam()) {
    receives.push_back({.pattern = {.source = source, .tag = tag}});
    receiver.endpoint.start(receives.back());
    return receives.back();
  }
  void post_many() {
    for (Tag tag = 0; tag < kReceives; ++tag) post(tag);
    settle();
  }
  void settle() {
    while (sender.pass_to(receiver) || receiver.pass_to(sender)) {
    }
  }
  std::vector<std::uint64_t> sizes_received() const {
    std::vector<std::uint64_t> sizes;
    for (const ReceiveRequest& each : receives) sizes.push_back(each.done ? each.matched.bytes : 0);
    return sizes;
  }

  std::deque<ReceiveRequest> receives;

 private:
  std::vector<std::byte> memory_{10'000};
  std::deque<SendRequest> sends_;

 protected:
  Side receiver{0};
  Side sender{kSender};
};

TEST_P(QueryCost, MessagesSentOneAtATimeCostAFewQueriesEach) {
  post_many();
  for (Tag tag = kReceives - 1; tag >= 0; --tag) {
    send(tag, 1);
    settle();
    ASSERT_TRUE(receives[tag].done);
  }
  EXPECT_LE(receiver.queries, 3 * kReceives);
}

TEST_P(QueryCost, MessagesSentInBurstsCostAFewQueriesEach) {
  post_many();
  for (Tag tag = kReceives - 1; tag >= 0; --tag) {
    send(tag, 1);
    if (tag % 10 == 0) settle();
  }
  EXPECT_EQ(sizes_received(), std::vector<std::uint64_t>(kReceives, 1));
  EXPECT_LE(receiver.queries, 3 * kReceives);
}

TEST_P(QueryCost, MessagesThatNobodyWantsCostAFewQueriesEach) {
  post_many();
  for (int i = 0; i < 3 * kReceives; ++i) {
    send(kReceives, 1);
    settle();
  }
  EXPECT_LE(receiver.queries, 4 * kReceives);
}

// Tag hints are followed in the order of their tags, which is not the order of sending.
TEST_P(QueryCost, TagHintsLeaveTheOrderExact) {
  for (const Tag tag : {5, 6, 7, 8, 9, 1}) post(tag, kAnySource);
  post(kAnyTag);
  post(2, kSender);
  post(2);
  settle();
  std::size_t size = 0;
  for (const Tag tag : {3, 2, 1, 2}) send(tag, ++size);
  settle();
  EXPECT_EQ(sizes_received(), (std::vector<std::uint64_t>{0, 0, 0, 0, 0, 3, 1, 2, 4}));
}

INSTANTIATE_TEST_SUITE_P(, QueryCost, ::testing::Values(kAnySource, RankId{1}));

}  // namespace
}  // namespace sluice::testing
