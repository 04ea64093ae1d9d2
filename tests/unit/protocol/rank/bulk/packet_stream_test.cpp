#include <gtest/gtest.h>

#include <list>

#include "message.h"
#include "protocol/rank/base/window_traffic.h"
#include "protocol/rank/bulk/connection.h"

namespace sluice::testing {
namespace {

constexpr BulkLimits kLimits = ConnectedPair::kWithPushes;
constexpr std::size_t kShort = 8;

class PacketStream : public ::testing::Test {
 protected:
  Message& send(RankId from, std::size_t bytes = kShort) {
    return messages.emplace_back(pair, bytes, from).start_receive().start_send();
  }
  void converse(int turns) {
    for (int turn = 0; turn < 2 * turns; ++turn) {
      send(turn % 2);
      pair.run(2);
    }
  }
  void wait(Duration time) {
    pair.now += time;
    pair.run();
  }
  void connect() {
    converse(kLimits.turns_worth_a_dial + 2);
    wait(kLimits.answer_delay);
  }
  // All have the same tag, so each has the right bytes only if they came in order.
  bool all_have_succeeded() const { return std::ranges::all_of(messages, &Message::has_succeeded); }
  std::uint64_t packets_on_connections() const {
    return pair.ranks[0].endpoint.counters().connection_packets +
           pair.ranks[1].endpoint.counters().connection_packets;
  }

  ConnectedPair pair{kLimits};
  std::list<Message> messages;
};

TEST_F(PacketStream, MessagesThatGoOneWayEarnNoConnection) {
  for (int message = 0; message < 100; ++message, pair.run(2)) send(message < 50 ? 0 : 1);
  EXPECT_TRUE(all_have_succeeded());
  EXPECT_EQ(pair.dials, 0U);
}

TEST_F(PacketStream, AConversationGetsOneConnectionAndOneWriteForEachMessage) {
  connect();
  const std::size_t writes = pair.writes;
  const std::uint64_t packets = packets_on_connections();
  converse(100);
  EXPECT_TRUE(all_have_succeeded());
  EXPECT_EQ(pair.dials, 1U);
  EXPECT_EQ(pair.writes - writes, 200U);
  EXPECT_EQ(packets_on_connections() - packets, 200U);
}

TEST_F(PacketStream, AnIdleConnectionLeavesNoTimer) {
  connect();
  for (const ConnectedPair::Rank& rank : pair.ranks) EXPECT_EQ(rank.endpoint.deadline(), kNever);
}

TEST_F(PacketStream, APacketWaitsForThoseThatWentThroughThePort) {
  pair.drops_dials = true;
  converse(kLimits.turns_worth_a_dial + 2);
  send(0);
  pair.answer_dial(1);
  for (int round = 0; round < 3; ++round) pair.pass_bytes();
  const Message& later = send(0);
  pair.pass_bytes();
  ASSERT_EQ(pair.ranks[0].outbox.size(), 1U);
  EXPECT_FALSE(later.receive.done);
  EXPECT_LT(pair.ranks[1].endpoint.deadline(), pair.now + kLimits.answer_delay);
  pair.pass_packets();
  EXPECT_TRUE(all_have_succeeded());
}

TEST_F(PacketStream, AResetAfterAnyByteLosesAndRepeatsNothing) {
  constexpr std::size_t kFrame =
      bulk::kSealedHeaderBytes + sizeof(NumberedPacket) + kShort + link::kTagBytes;
  for (std::size_t arrived = 0; arrived <= 3 * kFrame; ++arrived) {
    connect();
    for (int message = 0; message < 3; ++message, pair.ranks[0].pump()) send(0);
    ASSERT_EQ(pair.newest().from[0].in_flight.size(), 3 * kFrame);
    pair.pass_bytes(arrived);
    pair.newest().is_reset = true;
    pair.outbox_packets = 1;
    send(0);
    pair.run();
    ASSERT_TRUE(all_have_succeeded()) << arrived;
    pair.outbox_packets = 1000;
  }
}

TEST_F(PacketStream, SilenceCostsOneWaitAndTheConnectionServesAgainOnceItAnswers) {
  connect();
  const Message& first = send(0);
  pair.ranks[0].pump();
  std::deque<std::byte> held_up = std::exchange(pair.newest().from[0].in_flight, {});
  ASSERT_EQ(pair.ranks[0].endpoint.deadline(), pair.now + 3 * kLimits.answer_delay);
  wait(3 * kLimits.answer_delay);
  EXPECT_TRUE(first.has_succeeded());
  send(0);
  pair.pass_packets();
  EXPECT_TRUE(all_have_succeeded());

  pair.newest().from[0].in_flight = held_up;
  pair.run();
  wait(kLimits.answer_delay);
  send(0);
  pair.pass_bytes();
  EXPECT_TRUE(all_have_succeeded());
  EXPECT_EQ(pair.dials, 1U);
}

TEST_F(PacketStream, AStreamInOneDirectionNeedsNoTimerAndKeepsLittle) {
  connect();
  pair.window = kMiB;
  for (int message = 0; message < 200; ++message) send(0);
  for (int round = 0; round < 5; ++round) pair.ranks[0].pump();
  EXPECT_LT(pair.newest().from[0].in_flight.size(), 2000U);
  for (int round = 0; round < 200; ++round) pair.pass_bytes();
  EXPECT_TRUE(all_have_succeeded());
}

TEST_F(PacketStream, NothingLeavesDuringAStopHoweverLong) {
  connect();
  pair.is_stopped = true;
  send(0);
  for (int second = 0; second < 10; ++second) wait(std::chrono::seconds(1));
  EXPECT_FALSE(messages.back().receive.done);
  pair.is_stopped = false;
  pair.pass_bytes();
  EXPECT_TRUE(all_have_succeeded());
}

TEST_F(PacketStream, ARequestToAWindowsServerTakesThePortWhichWakesIt) {
  connect();
  send(0);
  Message& request = messages.emplace_back(pair, kShort, 0);
  request.send.context = request.receive.pattern.context = kWindowContext;
  request.receive.pattern.tag = 0;
  request.start_receive().start_send();
  pair.pass_packets();
  EXPECT_TRUE(all_have_succeeded());
}

TEST_F(PacketStream, ARowOfSendsMayShareAWrite) {
  connect();
  const std::size_t writes = pair.writes;
  pair.is_in_row = true;
  send(0, 1);
  pair.ranks[0].pump();
  EXPECT_EQ(pair.writes, writes);
  send(0, 1);
  pair.ranks[0].pump();
  pair.pass_bytes();
  EXPECT_TRUE(all_have_succeeded());
  EXPECT_EQ(pair.writes, writes + 1);
}

TEST_F(PacketStream, DialsThatCrossLeaveOneConnectionAndNoLoss) {
  for (const RankId first : {0, 1}) {
    ConnectedPair both(kLimits);
    both.drops_dials = true;
    Message up(both, 300, 0), down(both, 300, 1), again(both, 300, 0);
    up.start_receive().start_send();
    down.start_receive().start_send();
    both.run();
    ASSERT_EQ(both.dials, 2U);
    both.answer_dial(first);
    both.answer_dial(1 - first);
    both.run();
    again.start_receive().start_send();
    both.run();
    EXPECT_TRUE(again.has_succeeded());
    EXPECT_FALSE(both.connections.at(1).is_reset);
    EXPECT_TRUE(both.connections.at(2).is_reset);
    const RankCounters counters = both.ranks[1].endpoint.counters();
    EXPECT_EQ(counters.bulk_bytes_by_tcp, 300U);
    EXPECT_EQ(counters.least_connections_lost(), 0U);
  }
}

TEST_F(PacketStream, ARerouteThatWouldLosePacketsEndsTheJob) {
  EXPECT_THROW(pair.ranks[1].endpoint.on_packet({.kind = PacketKind::kReroute, .sequence = 1}, {}),
               ProtocolViolation);
}

}  // namespace
}  // namespace sluice::testing
