#include <gtest/gtest.h>

#include <list>

#include "message.h"
#include "protocol/rank/base/window_traffic.h"
#include "protocol/rank/bulk/connection.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

constexpr BulkLimits kLimits = ConnectedPair::kWithPushes;
constexpr std::size_t kFrame = kLimits.frame_bytes;

class Pushes : public ::testing::Test {
 protected:
  Pushes() { connect(); }

  void connect() {
    for (const RankId from : {0, 1}) {
      add(3 * kFrame, from).start_receive().start_send();
      pair.run();
    }
    pair.now += kLimits.answer_delay;
    pair.run();
    before = counters();
  }

  Message& add(std::size_t bytes, RankId from = 0) {
    return messages.emplace_back(pair, bytes, from);
  }
  bool all_have_succeeded() const { return std::ranges::all_of(messages, &Message::has_succeeded); }
  RankCounters counters() const { return pair.ranks[1].endpoint.counters(); }
  ConnectedPair::Connection& from_0_to_1() { return pair.newest(); }
  bool no_packet_was_sent() const {
    return pair.ranks[0].outbox.empty() && pair.ranks[1].outbox.empty();
  }

  ConnectedPair pair{kLimits};
  std::list<Message> messages;
  RankCounters before;
};

TEST_F(Pushes, AnExchangeTakesOneWriteEachWayAndNoPacket) {
  for (int step = 0; step < 100; ++step, pair.now += 10ms) {
    const std::size_t bytes = step % 2 == 0 ? kFrame : ConnectedPair::kEagerBytes;
    const std::size_t writes = pair.writes;
    for (const RankId from : {0, 1}) add(bytes, from).start_receive().start_send();
    pair.pass_bytes();
    ASSERT_TRUE(all_have_succeeded() && no_packet_was_sent()) << step;
    ASSERT_EQ(pair.writes, writes + 2) << "a release had a write of its own";
  }
  EXPECT_LE(counters().send_copy_peak_bytes, 2 * SlotArena::kFootprint);
}

TEST_F(Pushes, AStreamInOneDirectionKeepsItsWindowOpen) {
  for (int step = 0; step < 100; ++step) {
    add(kFrame).start_receive().start_send();
    pair.pass_bytes();
    ASSERT_TRUE(all_have_succeeded() && no_packet_was_sent()) << step;
  }
}

TEST_F(Pushes, ASynchronousSendWaitsForItsReceive) {
  Message& message = add(kFrame).start_send(SendMode::kSynchronous);
  pair.run();
  EXPECT_FALSE(message.send.done);
  message.start_receive();
  pair.ranks[1].pump();
  EXPECT_TRUE(message.receive.done) << "the early data was not kept";
  pair.pass_bytes();
  EXPECT_TRUE(message.has_succeeded());
}

TEST_F(Pushes, OrderHoldsWhicheverPathIsFaster) {
  for (const bool packets_are_faster : {false, true}) {
    for (const std::size_t bytes : {std::size_t{8}, kFrame, std::size_t{9}, 2 * kFrame}) {
      add(bytes).start_receive().start_send();
    }
    for (int round = 0; round < 3; ++round) {
      packets_are_faster ? pair.pass_packets() : pair.pass_bytes();
    }
    pair.run();
    ASSERT_TRUE(all_have_succeeded()) << packets_are_faster;
  }
  EXPECT_EQ(counters().bulk_bytes_by_tcp - before.bulk_bytes_by_tcp, 6 * kFrame);
  EXPECT_EQ(pair.dials, 1U);
}

TEST_F(Pushes, ThePacketsBeforeOneLeaveWithIt) {
  const std::size_t writes = pair.writes;
  add(8).start_receive().start_send();
  add(kFrame).start_receive().start_send();
  pair.pass_bytes();
  EXPECT_TRUE(all_have_succeeded() && no_packet_was_sent());
  EXPECT_EQ(pair.writes, writes + 1);
}

TEST_F(Pushes, AWindowsServerIsReleasedAtOnceOnlyIfItWaits) {
  for (const std::size_t bytes : {kFrame, 2 * kFrame}) {
    Message& reply = add(bytes);
    reply.send.context = reply.receive.pattern.context = kWindowContext;
    reply.send.tag = reply.receive.pattern.tag = 1;
    pair.now += kLimits.answer_delay;
    pair.run();
    const std::uint64_t received = pair.ranks[0].endpoint.packets_received();
    const bool server_waits = !reply.start_receive().start_send().send.done;
    EXPECT_EQ(server_waits, bytes > kFrame);
    for (int round = 0; round < 5; ++round) pair.pass_bytes();
    EXPECT_TRUE(reply.has_succeeded());
    EXPECT_EQ(pair.ranks[0].endpoint.packets_received() - received, server_waits ? 1U : 0U);
  }
}

TEST_F(Pushes, EarlyDataThatFindsNoRoomIsPulledAgain) {
  std::array<Message*, 6> early{};
  for (Message*& message : early) message = &add(kFrame).start_send(SendMode::kNonblocking);
  pair.run();
  EXPECT_EQ(counters().bytes_resent, 2 * kFrame) << "four fit the window, and two the room";
  for (Message* message : early) message->start_receive();
  pair.run();
  EXPECT_TRUE(all_have_succeeded());
  EXPECT_EQ(pair.dials, 1U);
}

TEST_F(Pushes, ADamagedByteCostsOnlyTime) {
  constexpr std::size_t kEnvelope = sizeof(NumberedPacket) + sizeof Pusher::kKey;
  constexpr std::size_t kAroundPayload = bulk::kSealedHeaderBytes + link::kTagBytes;
  for (std::size_t damaged = 0; damaged < kEnvelope + kFrame + 2 * kAroundPayload; ++damaged) {
    const Message& message = add(kFrame).start_receive().start_send();
    from_0_to_1().from[0].in_flight.at(damaged) ^= std::byte{0x10};
    pair.pass_bytes();
    ASSERT_FALSE(message.receive.done) << damaged;
    pair.run();
    ASSERT_TRUE(message.has_succeeded()) << damaged;
    pair.now += kLimits.longest_retry;
    connect();
  }
}

TEST_F(Pushes, AMessageOnASilentConnectionIsReroutedAndThenPulled) {
  pair.window = 0;
  const Message& message = add(kFrame).start_receive().start_send();
  pair.run();
  ASSERT_TRUE(message.send.done && !message.receive.done);
  EXPECT_GT(pair.ranks[0].endpoint.status(true).packets_sent,
            pair.ranks[1].endpoint.status(true).packets_received)
      << "it would look like a deadlock";
  EXPECT_EQ(pair.ranks[0].endpoint.deadline(), pair.now + 3 * kLimits.answer_delay);
  for (const Duration wait : {3 * kLimits.answer_delay, kLimits.timeout}) {
    pair.now += wait;
    pair.run();
  }
  EXPECT_TRUE(message.has_succeeded());
}

TEST_F(Pushes, AConnectionThatIsResetUnderAPushCountsAsLost) {
  const Message& message = add(kFrame).start_receive().start_send();
  from_0_to_1().is_reset = true;
  pair.run();
  EXPECT_TRUE(message.has_succeeded());
  EXPECT_EQ(pair.ranks[0].endpoint.counters().least_connections_lost(), 1U);
}

TEST(IdleConnection, IsNotLostIfAMessageCrossesItsCloseAtEitherEnd) {
  BulkLimits limits = kLimits;
  limits.most_connections = limits.most_distant_connections = 1;
  for (const RankId closer : {0, 1}) {
    ConnectedPair pair(limits);
    Message first(pair, 3 * kFrame), second(pair, 3 * kFrame);
    first.start_receive().start_send();
    pair.run();
    pair.now += limits.answer_delay;
    pair.run();
    pair.now += limits.idle_lifetime;
    pair.ranks[closer].pump();
    ConnectedPair::Connection& connection = pair.connections.at(1);
    ASSERT_TRUE(connection.is_reset);
    std::swap(connection.from[closer].arrived, connection.from[closer].in_flight);
    second.start_receive().start_send();
    pair.pass_packets();
    pair.run();
    EXPECT_TRUE(second.has_succeeded());
    EXPECT_EQ(pair.ranks[1 - closer].endpoint.counters().least_connections_lost(), 0U) << closer;
  }
}

TEST_F(Pushes, ALossThatBothEndsSeeCountsOnce) {
  const Message& message = add(3 * kFrame).start_receive().start_send();
  pair.pass_bytes(3 * kFrame);
  pair.ranks[1].pump();
  from_0_to_1().is_reset = true;
  pair.run();
  EXPECT_TRUE(message.has_succeeded());
  RankCounters both = pair.ranks[0].endpoint.counters();
  both.merge(pair.ranks[1].endpoint.counters());
  ASSERT_EQ(both.bulk_connections_lost + both.push_connections_lost, 2U);
  EXPECT_EQ(both.least_connections_lost(), 1U);
}

TEST_F(Pushes, AFrameThatLeavesInPartsDoesNotReadItsFinishedSend) {
  pair.window = 30;
  const Message& message = add(kFrame).start_receive().start_send();
  ASSERT_TRUE(message.send.done);
  pair.run();
  EXPECT_TRUE(message.has_succeeded());
  EXPECT_EQ(counters().bulk_bytes_by_agent, before.bulk_bytes_by_agent);
}

TEST_F(Pushes, ACopiedSendCanBeCancelledUntilItIsMatched) {
  for (const bool was_acknowledged : {false, true}) {
    Message& cancelled = add(kFrame).start_send(SendMode::kNonblocking);
    pair.run();
    if (was_acknowledged) pair.ranks[0].endpoint.flush(1);
    pair.run();
    pair.ranks[0].endpoint.cancel(cancelled.send);
    pair.run();
    EXPECT_TRUE(cancelled.send.done && cancelled.send.cancelled);

    Message& next = add(kFrame).start_receive().start_send(SendMode::kNonblocking);
    pair.ranks[0].endpoint.cancel(next.send);
    pair.run();
    EXPECT_TRUE(next.has_succeeded() && !next.send.cancelled);
  }
}

}  // namespace
}  // namespace sluice::testing
