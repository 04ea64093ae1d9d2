#include <gtest/gtest.h>

#include "connected_pair.h"
#include "protocol/rank/bulk/frames.h"
#include "protocol/rank/bulk/tcp_receiver.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBytes = 450;
constexpr std::size_t kWholeFrame = bulk::kSealedHeaderBytes + 100 + link::kTagBytes;
constexpr std::size_t kOnTheWire = 5 * kWholeFrame - 50;

// Rank 0 sends to rank 1. When this has been made, all the frames are in flight.
struct Transfer {
  explicit Transfer(ConnectedPair& on) : pair(on) {
    for (std::size_t i = 0; i < kBytes; ++i) out[i] = static_cast<std::byte>(i % 251 + 1);
    pair.ranks[1].endpoint.start(receive);
    pair.ranks[0].endpoint.start(send);
    pair.pass_packets();
    pair.pass_packets();  // without a connection, chunks are pulled and then broken off
    pair.pass_bytes();
  }
  bool has_succeeded() const { return send.done && receive.done && in == out; }
  RankCounters counters() const { return pair.ranks[1].endpoint.counters(); }

  ConnectedPair& pair;
  Blob out = Blob(kBytes);
  Blob in = Blob(kBytes);
  SendRequest send{.destination = 1, .data = {out.data(), kBytes}};
  ReceiveRequest receive{.buffer = {in.data(), kBytes}};
};

TEST(TcpPath, OnlyTheEnvelopeHasToPassThroughTheAgents) {
  ConnectedPair pair;
  const Transfer transfer(pair);
  pair.pass_bytes();
  pair.pass_bytes();
  EXPECT_TRUE(transfer.has_succeeded());
  EXPECT_EQ(transfer.counters().bulk_bytes_by_tcp, kBytes);
  pair.ranks[1].pump();
  EXPECT_TRUE(pair.ranks[1].outbox.empty());
  pair.now += ConnectedPair::kLimits.release_delay;
  pair.run();  // the release is expected, once
  EXPECT_THROW(pair.ranks[0].endpoint.on_packet(
                   {.kind = PacketKind::kClearToSend, .source = 1, .id = 1}, {}),
               ProtocolViolation);
}

TEST(TcpPath, AnyDamagedByteCostsOnlyTheFramesFromItsOwnOn) {
  for (std::size_t damaged = 0; damaged < kOnTheWire; ++damaged) {
    ConnectedPair pair;
    const Transfer transfer(pair);
    ASSERT_EQ(pair.newest().from[0].in_flight.size(), kOnTheWire);
    pair.newest().from[0].in_flight[damaged] ^= std::byte{0x10};
    pair.pass_bytes();
    ASSERT_FALSE(transfer.receive.done || transfer.send.done) << damaged;
    pair.run();
    ASSERT_TRUE(transfer.has_succeeded()) << damaged;
    // A connection that never worked is not dialled again at once.
    const bool had_worked = damaged >= kWholeFrame;
    EXPECT_EQ(transfer.counters().bulk_bytes_by_tcp, had_worked ? kBytes : 0);
    EXPECT_EQ(transfer.counters().bulk_bytes_by_agent, had_worked ? 0 : kBytes);
    EXPECT_EQ(transfer.counters().bulk_connections_lost, 1U);
  }
}

TEST(TcpPath, FramesThatAreSwappedAreRefused) {
  ConnectedPair pair;
  const Transfer transfer(pair);
  const auto first = pair.newest().from[0].in_flight.begin();
  std::swap_ranges(first + kWholeFrame, first + 2 * kWholeFrame, first + 2 * kWholeFrame);
  pair.pass_bytes();
  EXPECT_EQ(transfer.counters().bulk_bytes_by_tcp, 100U);
  pair.run();
  EXPECT_TRUE(transfer.has_succeeded());
}

TEST(TcpPath, AfterSilenceChunksBringTheRestAndLateBytesTouchNoBuffer) {
  ConnectedPair pair;
  pair.resets_arrive = false;
  pair.window = 2 * kWholeFrame + 70;  // the sender is left in the middle of a frame
  Transfer transfer(pair);
  pair.window = 0;
  pair.pass_bytes();
  EXPECT_TRUE(pair.ranks[1].endpoint.status(true).has_work) << "it would look like a deadlock";
  EXPECT_EQ(pair.ranks[1].endpoint.deadline(), pair.now + 1s);
  pair.now += 1s;
  for (int round = 0; round < 3; ++round) pair.pass_packets();
  ASSERT_TRUE(transfer.has_succeeded());
  EXPECT_EQ(transfer.counters().bulk_bytes_by_agent, kBytes - 200);
  EXPECT_FALSE(pair.ranks[1].endpoint.status(true).has_work);

  pair.window = 1000;
  pair.ranks[0].pump();
  EXPECT_TRUE(pair.newest().from[0].in_flight.empty()) << "a buffer was read after its send";
  transfer.in.assign(kBytes, {});
  pair.newest().from[0].in_flight.assign(100, std::byte{1});
  pair.run();
  EXPECT_EQ(transfer.in, Blob(kBytes));
}

TEST(TcpPath, ALostShortcutLeavesTheSendToItsRelease) {
  ConnectedPair pair;
  const Transfer transfer(pair);
  pair.pass_bytes();
  pair.newest().is_reset = true;
  pair.pass_bytes();
  EXPECT_TRUE(transfer.receive.done && !transfer.send.done);
  pair.pass_packets();
  EXPECT_TRUE(transfer.has_succeeded());
}

TEST(TcpPath, ASendIsReleasedSoonIfItsConnectionFallsSilentAtTheEnd) {
  ConnectedPair pair;
  const Transfer transfer(pair);
  pair.window = 0;
  pair.run();
  ASSERT_TRUE(transfer.receive.done && !transfer.send.done);
  EXPECT_EQ(pair.ranks[1].endpoint.deadline(), pair.now + 100ms);
  pair.now += 100ms;
  pair.pass_packets();
  EXPECT_TRUE(transfer.has_succeeded());
}

TEST(TcpPath, ReleasesLeaveTogetherBeforeManyHavePiledUp) {
  ConnectedPair pair;
  for (int message = 1; message <= 200; ++message) {
    const Transfer transfer(pair);
    pair.pass_bytes();
    pair.pass_bytes();
    ASSERT_TRUE(transfer.has_succeeded());
    ASSERT_EQ(pair.ranks[1].outbox.size(), message % 64 == 0 ? 64U : 0U);
  }
}

TEST(TcpPath, APeerThatCannotBeReachedIsDialledEverLessOften) {
  ConnectedPair pair;
  pair.refuses_dials = true;
  for (int second = 0; second < 100; ++second, pair.now += 1s) {
    const Transfer transfer(pair);
    pair.run();
    ASSERT_TRUE(transfer.has_succeeded());
  }
  EXPECT_EQ(pair.dials, 7U);  // at 0, 1, 3, 7, 15, 31 and 63 s
}

// A rank has a large message from each of many peers in turn, and every dial succeeds.
std::size_t dials_among_many_peers(Duration round_trip) {
  struct : BulkPath::Owner {
    Pusher::Admission on_pushed(const PushedEnvelope&) override { return {}; }
    void announce_pushes(RankId) override {}
    void on_finished_by_sender(RankId, std::uint32_t) override {}
    bool is_kept(RankId, std::uint32_t) override { return false; }
    void on_fetch_ended(ReceiveRequest&) override {}
    void on_path_opened(RankId) override {}
    void on_path_closed() override {}
    SendRequest* find_exposed(RankId, std::uint32_t) override { return nullptr; }
    void on_fetched(RankId, std::uint32_t) override {}
  } owner;
  ConnectedPair pair;
  pair.drops_dials = true;
  pair.round_trip = round_trip;
  RankCounters counters;
  bulk::TcpReceiver receiver(pair.limits, pair.ranks[0], owner, counters);
  for (RankId peer = 1; peer <= 100; ++peer) {
    ReceiveRequest receive;
    receive.matched.source = peer;
    receive.pulled_bytes = kBytes;
    const std::size_t dials_before = pair.dials;
    EXPECT_FALSE(receiver.fetch(receive, pair.now));
    if (pair.dials > dials_before) receiver.on_dial_ended({pair.dials, peer, true}, pair.now);
  }
  return pair.dials;
}

TEST(TcpPath, ARankConnectsToAllItsNeighboursInAGridUnlessTheyAreDistant) {
  EXPECT_EQ(dials_among_many_peers(100us), 26U);
  EXPECT_EQ(dials_among_many_peers(3ms), 12U);
}

TEST(TcpPath, NoMessageWaitsForADial) {
  ConnectedPair pair;  // its clock stands still
  pair.drops_dials = true;
  for (int message = 0; message < 3; ++message) {
    const Transfer transfer(pair);
    pair.run();
    ASSERT_TRUE(transfer.has_succeeded());
  }
  EXPECT_EQ(pair.dials, 1U);
}

TEST(TcpPath, NoMessageWaitsForTheDialThatFollowsAReset) {
  ConnectedPair pair;
  pair.window = kWholeFrame;
  const Transfer transfer(pair);
  pair.pass_bytes();
  pair.drops_dials = pair.newest().is_reset = true;
  pair.run();
  ASSERT_TRUE(transfer.has_succeeded());
  EXPECT_EQ(pair.dials, 2U);
  EXPECT_EQ(transfer.counters().bulk_bytes_by_tcp, 100U);
}

TEST(TcpPath, AConnectionTakesOverFromChunksAtAnyPoint) {
  constexpr std::size_t kChunks = kBytes / ConnectedPair::kEagerBytes + 1;
  for (std::size_t delay = 0; delay <= kChunks; ++delay) {
    ConnectedPair pair;
    pair.drops_dials = true;
    pair.outbox_packets = 1;
    const Transfer transfer(pair);
    for (std::size_t chunk = 0; chunk < delay; ++chunk) pair.pass_packets();
    pair.answer_dial(1);
    pair.run();
    ASSERT_TRUE(transfer.has_succeeded()) << delay;
    // One chunk came before the delay, and two more leave before the sender hears of the answer.
    const std::size_t in_chunks = std::min((delay + 3) * ConnectedPair::kEagerBytes, kBytes);
    EXPECT_LE(transfer.counters().bulk_bytes_by_agent, in_chunks) << delay;
    EXPECT_EQ(transfer.counters().bulk_bytes_by_agent + transfer.counters().bulk_bytes_by_tcp,
              kBytes);
  }
}

// Sends a message each second. Returns how long it is until one of them causes a dial.
Duration time_until_next_dial(ConnectedPair& pair) {
  const Time began = pair.now;
  pair.drops_dials = true;
  for (const std::size_t dials = pair.dials; pair.now < began + 100s; pair.now += 1s) {
    const Transfer transfer(pair);
    pair.now += transfer.receive.done ? 0s : 1s;
    pair.run();
    SLUICE_CHECK(transfer.has_succeeded());
    if (pair.dials > dials) break;
  }
  return pair.now - began;
}

TEST(TcpPath, AnUnansweredDialCountsAsOneFailure) {
  ConnectedPair pair;
  pair.refuses_dials = true;
  time_until_next_dial(pair);
  for (const Duration expected : {1s, 2s, 4s}) {
    pair.now += 10s;
    pair.run();
    pair.answer_dial(1);  // the agent gives up
    pair.run();
    EXPECT_EQ(time_until_next_dial(pair), expected);
  }
}

TEST(TcpPath, APeerWhoseConnectionFellSilentIsLeftAloneForLong) {
  ConnectedPair pair;
  pair.window = 0;
  const Transfer transfer(pair);
  pair.now += 1s;
  pair.run();
  ASSERT_TRUE(transfer.has_succeeded());
  EXPECT_EQ(time_until_next_dial(pair), 32s);
}

TEST(TcpPath, OnlyOneMessageWaitsForASilentPathUntilThatHasHealed) {
  ConnectedPair pair;
  pair.window = 0;
  const Transfer first(pair);
  for (int second = 0; second < 100; ++second) {
    pair.now += 1s;
    const Transfer transfer(pair);
    pair.run();  // the clock stands still meanwhile
    ASSERT_TRUE(first.has_succeeded() && transfer.has_succeeded()) << second;
  }
  EXPECT_EQ(pair.dials, 3U);  // at 0, 33 and 98 s
  EXPECT_EQ(first.counters().bulk_connections_lost, 1U);

  pair.window = 30;  // so that the trial's frame leaves in parts
  pair.now += 64s;
  for (const std::size_t bytes_by_tcp : {std::size_t{0}, kBytes}) {
    const Transfer transfer(pair);
    pair.run(60);
    ASSERT_TRUE(transfer.has_succeeded());
    EXPECT_EQ(transfer.counters().bulk_bytes_by_tcp, bytes_by_tcp);
  }
}

TEST(TcpPath, AnAuthenticPullBeyondTheBufferEndsTheJob) {
  ConnectedPair pair;
  const Transfer transfer(pair);
  ConnectedPair::Rank& liar = pair.ranks[1];
  liar.dial(0);
  bulk::FrameWriter writer(liar, *liar.take_news());
  writer.add({bulk::FrameHeader::Kind::kClearToSend, transfer.receive.id, 1, kBytes});
  writer.write();
  EXPECT_THROW(pair.pass_bytes(), ProtocolViolation);
}

}  // namespace
}  // namespace sluice::testing
