#include <gtest/gtest.h>

#include "fake_network.h"
#include "protocol/agent/link/connecting/connection_table.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

// A running link, all of whose bytes an eavesdropper has recorded.
class LinkStrangers : public ::testing::Test, public FakeNetwork {
 protected:
  void SetUp() override {
    tamper = [this](NodeId from, std::size_t, Blob& bytes) {
      overheard[from].insert(overheard[from].end(), bytes.begin(), bytes.end());
    };
    open_both(LinkWatch::kAlways);
    a->send(100);
    run(1s);
    tamper = nullptr;
  }

  void expect_turned_away(Host& host, ConstBytes bytes) {
    const std::uint64_t dropped = host.links.counters().strangers_dropped;
    const ConnectionId stranger = intrude(host);
    host.links.on_bytes(stranger, bytes, now);
    EXPECT_FALSE(is_open(stranger));
    EXPECT_EQ(host.links.counters().strangers_dropped, dropped + 1);
  }

  void expect_undisturbed() {
    a->send(100);
    run(1s);
    EXPECT_TRUE(b->got_all_from(*a));
    EXPECT_EQ(b->links.counters().reconnects, 0u);
    EXPECT_FALSE(lost_anything());
  }

  Blob overheard[2];
};

TEST_F(LinkStrangers, GarbageIsCountedAndDropped) {
  Blob garbage(5000);
  a->fill_random(garbage);
  expect_turned_away(*b, garbage);
  expect_undisturbed();
}

TEST_F(LinkStrangers, APortScanIsCounted) {
  b->links.on_closed(intrude(*b), now);
  EXPECT_EQ(b->links.counters().strangers_dropped, 1u);
  expect_undisturbed();
}

TEST_F(LinkStrangers, ReplayedAndReflectedHandshakesFail) {
  for (Host* host : {a.get(), b.get()}) {
    for (const Blob& stream : overheard) expect_turned_away(*host, stream);
  }
  expect_undisturbed();
}

TEST_F(LinkStrangers, EveryByteOfAHelloIsSigned) {
  for (std::size_t i = 0; i < sizeof(link::Greeting); ++i) {
    Blob hello(overheard[0].begin(), overheard[0].begin() + sizeof(link::Greeting));
    hello[i] ^= std::byte{1};
    expect_turned_away(*b, hello);
  }
}

TEST_F(LinkStrangers, AReplayedWelcomeFails) {
  tamper = [this](NodeId from, std::size_t position, Blob& bytes) {
    if (from == 1 && position == 0) bytes = overheard[1];
  };
  reset_connections();
  run(15ms);
  EXPECT_EQ(a->links.counters().strangers_dropped, 1u);
  EXPECT_EQ(a->links.counters().reconnects, 0u);
}

TEST_F(LinkStrangers, IdleConnectionsAreBoundedInNumberAndTime) {
  for (int i = 0; i < 5000; ++i) intrude(*b);
  EXPECT_EQ(open_ends(1), link::kLobbySize + 1);
  EXPECT_EQ(b->links.counters().buffer_bytes, 0u);
  run(link::kHandshakeLimit);
  EXPECT_EQ(open_ends(1), 1u);
  EXPECT_EQ(b->links.counters().strangers_dropped, 5000u);
  expect_undisturbed();
}

TEST_F(LinkStrangers, AFloodOfReplayedHellosCannotLockARedialOut) {
  const ConstBytes hello = ConstBytes(overheard[0]).first(sizeof(link::Greeting));
  a->refuses = true;  // so that the flooded machine's own dials do not help
  reset_connections();
  a->send(100);
  for (int millisecond = 0; millisecond < 10; ++millisecond) {
    for (int i = 0; i < 1000; ++i) b->links.on_bytes(intrude(*b), hello, now);
    run(1ms);
    EXPECT_LE(open_ends(1), link::kLobbySize + 2);
  }
  EXPECT_TRUE(b->got_all_from(*a));
}

// Someone on the path hides that machine 0 is gone, by feeding its connection a frame without end.
TEST_F(LinkStrangers, TrickledBytesCannotPutOffTheFailureForLong) {
  for (const Duration first_bytes_after : {0ms, 900ms, 10'000ms}) {
    FakeNetwork network;
    network.open_both(LinkWatch::kAlways);
    network.run(1s);
    const ConnectionId connection = network.first_end_at(1);
    network.a->is_paused = network.a->is_cut = true;
    const Time cut_at = network.now;
    network.run(first_bytes_after);

    const link::FrameHeader header = link::header_for(256 * kKiB, 0);
    network.b->links.on_bytes(connection, std::as_bytes(std::span(&header, 1)), network.now);
    while (!network.lost_anything() && network.now - cut_at < 100s) {
      network.b->links.on_bytes(connection, Blob(kKiB), network.now);
      network.run(500ms);
    }
    EXPECT_LE(in_seconds(network.now - cut_at), 23.5);
  }
}

// Someone on the path swallows a short frame, and feeds its receiver a long one in its place.
TEST_F(LinkStrangers, TrickledBytesAreNotTakenForOursMoving) {
  const ConnectionId connection = first_end_at(1);
  std::size_t next_position = overheard[0].size();  // other connections are left alone
  tamper = [&](NodeId from, std::size_t position, Blob& bytes) {
    if (from != 0 || position != next_position) return;
    next_position += bytes.size();
    bytes.clear();
  };
  a->send(100);
  const link::FrameHeader header = link::header_for(256 * kKiB, 1);
  b->links.on_bytes(connection, std::as_bytes(std::span(&header, 1)), now);
  for (int turn = 0; turn < 400 && is_open(connection); ++turn) {
    b->links.on_bytes(connection, Blob(1), now);
    run(250ms);
  }
  run(5s);
  EXPECT_FALSE(is_open(connection));
  EXPECT_TRUE(b->got_all_from(*a));
  EXPECT_FALSE(lost_anything());
}

// Someone on the path holds back the pongs of a machine, and plays them once it is gone.
TEST_F(LinkStrangers, SavedAlteredAndReflectedDatagramsCannotHideADeath) {
  std::vector<Blob> saved;
  tamper_with_datagram = [&](NodeId from, Blob& bytes) {
    saved.push_back(bytes);
    if (from == 0) bytes.clear();
  };
  delay = 2s;
  run(5s);
  tamper_with_datagram = nullptr;
  ASSERT_GT(saved.size(), 50u);
  delay = 1ms;
  run(10s);
  ASSERT_FALSE(lost_anything());

  a->is_paused = a->is_cut = true;
  for (int round = 0; round < 205; ++round) {
    for (Blob datagram : saved) {
      if (round % 2) datagram[random() % datagram.size()] ^= std::byte(1 << random() % 8);
      b->links.on_datagram(datagram, now);
    }
    run(100ms);
  }
  EXPECT_EQ(b->records.losses.size(), 1u);
}

// The same with hellos, which say nothing of when they were made.
TEST_F(LinkStrangers, SavedHellosCannotHideADeath) {
  std::vector<Blob> saved;
  tamper = [&](NodeId from, std::size_t position, Blob& bytes) {
    if (from == 0 && position == 0) saved.push_back(std::exchange(bytes, Blob(bytes.size())));
  };
  b->is_paused = true;
  run(9s);
  b->is_paused = false;
  run(2s);
  ASSERT_GE(saved.size(), 5u);

  const ConnectionId connection = first_end_at(1);
  a->is_paused = a->is_cut = true;
  const link::FrameHeader header = link::header_for(256 * kKiB, 0);
  b->links.on_bytes(connection, std::as_bytes(std::span(&header, 1)), now);
  for (const Blob& hello : std::span(saved).first(3)) {
    run(9900ms);
    b->links.on_bytes(intrude(*b), hello, now);
    b->links.on_bytes(connection, Blob(1), now);
  }
  EXPECT_EQ(b->records.losses.size(), 1u);
}

TEST_F(LinkStrangers, APingIsAnsweredOnceAndOnlyIfEveryByteIsRight) {
  Blob ping;
  tamper_with_datagram = [&](NodeId from, Blob& bytes) {
    if (from == 0) ping = std::exchange(bytes, {});
  };
  b->is_paused = true;
  run(700ms);
  b->is_paused = false;
  run(1s);
  tamper_with_datagram = [](NodeId, Blob& bytes) { bytes.clear(); };
  const std::size_t datagrams = b->datagrams;
  const auto answers_after = [&](const Blob& datagram) {
    b->links.on_datagram(datagram, now);
    run(1ms);
    return b->datagrams - datagrams;
  };
  for (std::size_t i = 0; i < ping.size(); ++i) {
    Blob altered = ping;
    altered[i] ^= std::byte{1};
    EXPECT_EQ(answers_after(altered), 0u) << i;
  }
  EXPECT_EQ(answers_after(ping), 1u);
  EXPECT_EQ(answers_after(ping), 1u);
}

TEST_F(LinkStrangers, ARestartedMachineOrAnotherJobCannotTakeAPeersPlace) {
  for (const bool has_the_key : {true, false}) {
    LinkConfig config = config_of(0);
    if (!has_the_key) config.key[31] ^= std::byte{1};
    restart(config);
    a->links.open(1, LinkWatch::kAlways);
    a->send(100);
    const std::uint64_t dropped = b->links.counters().strangers_dropped;
    run(11s);
    EXPECT_FALSE(a->links.is_up(1));
    EXPECT_GT(b->links.counters().strangers_dropped, dropped);
  }
  EXPECT_EQ(b->received(), 1u);
  EXPECT_EQ(b->records.losses.size(), 1u);
}

}  // namespace
}  // namespace sluice::testing
