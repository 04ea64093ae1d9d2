#include <gtest/gtest.h>

#include "broker_pair.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;
using Message = std::vector<std::byte>;

void untouched(int, Message&) {}

TEST(ConnectionBroker, GivesEachDirectionOfEachConnectionAKeyOfItsOwn) {
  BrokerEnd a(0), b(1);
  call(a, b, untouched);
  call(a, b, untouched);
  ASSERT_EQ(b.handed_over.size(), 2U);
  EXPECT_EQ(a.handed_over[0].peer, 2);
  EXPECT_EQ(b.handed_over[0].peer, 0);
  EXPECT_EQ(a.handed_over[0].sending_key, b.handed_over[0].receiving_key);
  EXPECT_EQ(a.handed_over[0].receiving_key, b.handed_over[0].sending_key);
  EXPECT_NE(a.handed_over[0].sending_key, a.handed_over[0].receiving_key);
  EXPECT_NE(a.handed_over[0].sending_key, a.handed_over[1].sending_key);
}

TEST(ConnectionBroker, AnyChangedByteKeepsTheConnectionFromTheRankThatIsCalled) {
  for (int step = 0; step < 3; ++step) {
    for (std::size_t at = 0; at < sizeof(link::Greeting); ++at) {
      BrokerEnd a(0), b(1);
      call(a, b, [&](int now, Message& bytes) {
        if (now == step) bytes[at % bytes.size()] ^= std::byte{1};
      });
      EXPECT_TRUE(b.handed_over.empty());
      EXPECT_EQ(a.failed_dials, step < 2 ? 1 : 0);
    }
  }
}

TEST(ConnectionBroker, RefusesAnotherJob) {
  BrokerEnd a(0, {std::byte{1}}), b(1);
  call(a, b, untouched);
  EXPECT_TRUE(a.handed_over.empty() && b.handed_over.empty());
}

TEST(ConnectionBroker, ReplayedCallsGetNothingAndAreBoundedInNumberAndAge) {
  BrokerEnd a(0), b(1);
  std::array<Message, 3> recorded;
  call(a, b, [&](int step, Message& bytes) { recorded[step] = bytes; });
  for (int replay = 0; replay < 1000; ++replay) {
    const ConnectionId id = b.open_connection();
    ASSERT_TRUE(b.broker.adopt(id, recorded[0], {}));
    if (replay % 2 == 0) b.broker.on_bytes(id, recorded[2]);
  }
  EXPECT_EQ(b.handed_over.size(), 1U);
  EXPECT_LE(b.written.size(), 1U + 128);
  call(a, b, untouched);
  EXPECT_EQ(b.handed_over.size(), 2U) << "the replays have locked a peer out";
  b.broker.advance(Time{} + 10s);
  EXPECT_EQ(b.written.size(), 2U);
}

TEST(ConnectionBroker, BoundsARanksConnectionsAtBothEnds) {
  BrokerEnd a(0), b(1);
  for (std::size_t i = 0; i <= kMostConnectionsEachWay; ++i) call(a, b, untouched);
  EXPECT_EQ(a.failed_dials, 1);
  a.broker.on_released(a.handed_over[0].id);
  call(a, b, untouched);
  EXPECT_EQ(a.failed_dials, 2);
  b.broker.on_released(b.handed_over[0].id);
  call(a, b, untouched);
  EXPECT_EQ(b.handed_over.size(), kMostConnectionsEachWay + 1);
}

class Draining : public ::testing::Test {
 protected:
  Draining() { call(a, b, untouched); }
  bool is_open_after(Duration time) {
    b.broker.advance(now += time);
    return b.broker.undrained_machines() == std::vector<NodeId>{0};
  }

  BrokerEnd a{0}, b{1};
  Time now = Time{} + 1h;
};

TEST_F(Draining, WaitsForBytesInFlightHoweverLongTheyTake) {
  b.every_backlog = {.bytes_in_flight = 1};
  b.broker.begin_drain(now);
  EXPECT_TRUE(is_open_after(1h));
  EXPECT_LT(b.broker.deadline(), kNever);
  b.every_backlog = {};
  EXPECT_FALSE(is_open_after(1us));
  EXPECT_EQ(b.broker.deadline(), kNever);
}

TEST_F(Draining, AsksOnlyTheReceivingRankToRead) {
  a.broker.begin_drain(now);
  b.broker.begin_drain(now);
  EXPECT_EQ(a.asked_to_read.size(), 1U);
  EXPECT_TRUE(b.asked_to_read.empty());
}

TEST_F(Draining, WaitsForUnsentBytesOnlyWhileTheyMove) {
  b.every_backlog = {.bytes_unsent = 10};
  b.broker.begin_drain(now);
  while (--b.every_backlog.bytes_unsent > 1) EXPECT_TRUE(is_open_after(1ms));
  EXPECT_TRUE(is_open_after(1ms));
  EXPECT_FALSE(is_open_after(500us));
  b.broker.end_drain();
  b.broker.begin_drain(now += 1s);
  EXPECT_FALSE(is_open_after(0s)) << "the same paused rank has delayed a second recovery";
}

TEST_F(Draining, WaitsOnlyBrieflyForARankThatStandsStillInAWrite) {
  b.every_backlog = {.is_being_written = true};
  b.broker.begin_drain(now);
  EXPECT_TRUE(is_open_after(250us));
  EXPECT_FALSE(is_open_after(250us));
}

}  // namespace
}  // namespace sluice::testing
