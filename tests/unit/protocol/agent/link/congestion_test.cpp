// Slow paths, and what replacing a connection may cost.
#include <gtest/gtest.h>

#include "fake_network.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

// The parameter says whether datagrams pass.
class SlowLink : public ::testing::TestWithParam<bool>, public FakeNetwork {
 protected:
  // 2,000 bytes a second each way.
  void connect_slowly(LinkWatch watch) {
    passes_datagrams = GetParam();
    open_both(watch);
    run(1s);
    window = 200;
    delay = 100ms;
  }
  std::size_t dials() const { return a->dials + b->dials; }
  bool all_arrived() { return a->got_all_from(*b) && b->got_all_from(*a); }
};
INSTANTIATE_TEST_SUITE_P(Datagrams, SlowLink, ::testing::Bool());

TEST_P(SlowLink, FramesThatBlockEachOthersAcknowledgementsKeepTheirConnection) {
  connect_slowly(LinkWatch::kWhileInUse);
  for (int record = 0; record < 4; ++record) {
    a->send(kMaxRecordBytes);
    b->send(kMaxRecordBytes);
  }
  run(140s);
  EXPECT_TRUE(all_arrived());
  EXPECT_FALSE(lost_anything());
  EXPECT_EQ(a->links.counters().reconnects, 0u);
  EXPECT_LE(dials(), passes_datagrams ? 2u : 140u / 2);
}

TEST_P(SlowLink, OneDialAnswersBothEnds) {
  connect_slowly(LinkWatch::kWhileInUse);
  a->send(kMaxRecordBytes);
  b->send(kMaxRecordBytes);
  run(30s);
  EXPECT_LE(dials(), 30u / 5 + 4);
}

TEST_P(SlowLink, AStarvedLinkOfTheTreeAsksPromptlyOnlyWithDatagrams) {
  connect_slowly(LinkWatch::kAlways);
  b->send(8000);
  while (!all_arrived()) run(100ms);
  run(800ms);
  b->is_paused = true;
  const std::size_t before = a->dials + a->datagrams;
  run(2s);
  EXPECT_EQ(a->dials + a->datagrams > before, passes_datagrams);
}

TEST_P(SlowLink, PongsBringNoDialForwardThatTheyHaveNotOvertaken) {
  connect_slowly(LinkWatch::kAlways);
  a->drops_long_writes_until = b->drops_long_writes_until = now + 1h;
  window = kMiB;
  b->records.reader = [](ConstBytes) {};
  const std::size_t before = a->dials;
  a->send(8000);
  a->links.append_last_words(1, Blob(100));  // so it dials while its pings are on their way
  run(1s);
  EXPECT_LE(a->dials - before, 3u);
}

TEST_P(SlowLink, AMachineThatIsLeavingSoonFindsThatItsPeerHasGone) {
  connect_slowly(LinkWatch::kAlways);
  b->send(kMaxRecordBytes);
  run(2s);
  a->links.begin_closing();
  b->is_paused = true;
  reset_connections();
  run(300ms);  // its kernel takes one more dial
  b->refuses = true;
  reset_connections();
  run(300ms);
  EXPECT_TRUE(a->links.is_refused(1));
}

TEST_P(SlowLink, AFrameGoesOnWhereItsLastConnectionLeftIt) {
  connect_slowly(LinkWatch::kAlways);
  std::size_t written = 0;
  tamper = [&](NodeId from, std::size_t, Blob& bytes) { written += from == 0 ? bytes.size() : 0; };
  a->send(kMaxRecordBytes);
  int resets = 0;
  for (; resets < 100 && !all_arrived(); ++resets) {
    reset_connections();
    run(2s);
  }
  EXPECT_TRUE(all_arrived());
  EXPECT_FALSE(lost_anything());
  EXPECT_EQ(b->links.counters().corrupt_frames, 0u);
  EXPECT_LE(written, kMaxRecordBytes + resets * 1000);
}

TEST_P(SlowLink, BytesThatWereAlteredOnOneConnectionAreCaughtOnTheNext) {
  connect_slowly(LinkWatch::kAlways);
  tamper = [writes = 0](NodeId from, std::size_t, Blob& bytes) mutable {
    if (from == 0 && bytes.size() == 200 && ++writes == 3) bytes[100] ^= std::byte{1};
  };
  a->send(8000);
  run(2s);
  reset_connections();
  run(15s);
  EXPECT_EQ(b->links.counters().corrupt_frames, 1u);
  EXPECT_TRUE(all_arrived());
  EXPECT_FALSE(lost_anything());
}

// Sending it again takes longer than a link may stall.
TEST_P(SlowLink, AFrameThatWasSpoiledOnceMovesWhileItIsSentAgain) {
  connect_slowly(LinkWatch::kAlways);
  tamper = [writes = 0](NodeId from, std::size_t, Blob& bytes) mutable {
    if (from == 0 && bytes.size() == 200 && ++writes == 3) bytes[100] ^= std::byte{1};
  };
  a->send(kMaxRecordBytes);
  run(90s);
  EXPECT_EQ(b->links.counters().corrupt_frames, 1u);
  EXPECT_TRUE(all_arrived());
  EXPECT_FALSE(lost_anything());
}

TEST_P(SlowLink, APathThatPassesOnlySmallPacketsIsFatalWithinThirtySeconds) {
  for (const LinkWatch watch : {LinkWatch::kAlways, LinkWatch::kWhileInUse}) {
    for (Duration one_way = 10ms; one_way <= 250ms; one_way += 10ms) {
      FakeNetwork network;
      network.passes_datagrams = GetParam();
      network.open_both(watch);
      network.run(1s);
      network.delay = one_way;
      network.a->drops_long_writes_until = network.now + 1h;
      network.a->send(8000);
      network.run(30s - 2 * one_way);  // the news has yet to spread
      EXPECT_EQ(network.a->records.losses.size(), 1u) << in_seconds(one_way);
    }
  }
}

TEST_P(SlowLink, LastWordsOvertakeABacklog) {
  connect_slowly(LinkWatch::kWhileInUse);
  const Blob words(100, std::byte{7});
  std::vector<Blob> heard;
  b->records.reader = [&](ConstBytes bytes) { heard.emplace_back(bytes.begin(), bytes.end()); };
  a->send(kMaxRecordBytes);
  run(3s);
  a->links.append_last_words(1, words);
  run(1500ms);
  ASSERT_FALSE(heard.empty());
  EXPECT_EQ(heard.front(), words);
}

TEST_P(SlowLink, ALinkThatItsPeerHasReleasedStillGetsItsBacklogAcross) {
  LinkConfig config = config_of(1);
  config.rest_after = 50ms;  // less than a round trip
  restart(config);
  a->links.open_for_now(1);
  b->links.open_for_now(0);
  run(1s);
  passes_datagrams = GetParam();
  delay = 100ms;
  b->links.release(0);
  a->send(100);
  run(5s);
  EXPECT_TRUE(all_arrived());
}

TEST_P(SlowLink, APeerThatSeldomGetsATurnIsOnlySlow) {
  for (const LinkWatch watch : {LinkWatch::kAlways, LinkWatch::kWhileInUse}) {
    for (Duration starved = 500ms; starved <= 9500ms; starved += 100ms) {
      FakeNetwork network;
      network.passes_datagrams = GetParam();
      network.reads_newest_first = starved % 200ms == 0ms;
      network.open_both(watch);
      network.run(1s);
      for (int turn = 0; turn < 20; ++turn) {
        network.a->send(100);
        network.b->is_paused = true;
        network.run(starved);
        network.b->is_paused = false;
        network.run(0s);
      }
      EXPECT_FALSE(network.lost_anything()) << starved.count();
    }
  }
}

TEST_P(SlowLink, ACutOfNineAndAHalfSecondsIsOnlyDelayAtAnyMoment) {
  for (const LinkWatch watch : {LinkWatch::kAlways, LinkWatch::kWhileInUse}) {
    for (Duration before_cut = 500ms; before_cut < 12s; before_cut += 170ms) {
      FakeNetwork network;
      network.passes_datagrams = GetParam();
      network.open_both(watch);
      network.run(1s);
      network.window = 200;
      network.delay = 100ms;
      network.a->send(kMaxRecordBytes);
      network.b->send(kMaxRecordBytes);
      network.run(before_cut);
      network.a->is_cut = network.b->is_cut = true;
      network.run(9500ms);
      network.a->is_cut = network.b->is_cut = false;
      network.run(50s);
      EXPECT_FALSE(network.lost_anything()) << before_cut.count();
      EXPECT_TRUE(network.a->got_all_from(*network.b) && network.b->got_all_from(*network.a));
    }
  }
}

TEST_P(SlowLink, APathThatSpoilsEveryLongFrameIsNoCongestion) {
  connect_slowly(LinkWatch::kWhileInUse);
  tamper = [](NodeId from, std::size_t, Blob& bytes) {
    if (from == 0 && bytes.size() == 200) bytes[100] ^= std::byte{1};
  };
  a->send(3000);
  run(28s);
  EXPECT_EQ(a->records.losses.size(), 1u);
}

// The next test has a queue that may be what drops them. Here a train finds room, or without
// datagrams the answers are prompt.
TEST_P(SlowLink, CongestionDoesNotHideAPathThatDropsLongPackets) {
  connect_slowly(LinkWatch::kWhileInUse);
  window = 400;
  has_room_for_bursts = true;
  if (!passes_datagrams) delay = 4ms;
  a->drops_long_writes_until = now + 1h;
  a->send(8000);
  for (int record = 0; record < 90; ++record) b->send(kMaxRecordBytes);
  run(29s);
  EXPECT_EQ(a->records.losses.size(), 1u);
}

TEST_P(SlowLink, CongestionThatNeverEndsDoesNotHideADeadPathForEver) {
  connect_slowly(LinkWatch::kWhileInUse);
  window = 400;
  a->drops_long_writes_until = now + 1h;
  a->send(8000);
  for (int record = 0; record < 30; ++record) b->send(kMaxRecordBytes);
  run(5min);
  EXPECT_FALSE(lost_anything());
  run(30s);
  EXPECT_EQ(a->records.losses.size(), 1u);
}

TEST_P(SlowLink, ABacklogThatOutlivesItsSenderIsNoSignOfLife) {
  connect_slowly(LinkWatch::kAlways);
  a->send(4000);
  run(1500ms);
  window = kMiB;  // a kernel takes all, and hands on one frame a second
  for (int frame = 0; frame < 60; ++frame) {
    delay = 1s * (frame + 1);
    a->send(100);
    a->links.advance(now);
    a->links.on_writable(first_end_at(0), now);
    a->links.advance(now);
  }
  a->is_paused = true;
  run(25s);
  EXPECT_EQ(b->records.losses.size(), 1u);
}

// As if TCP starved one direction, while the other shows that the path is congested.
TEST_P(SlowLink, AStallIsNoFailureWhileDataCrawls) {
  connect_slowly(LinkWatch::kWhileInUse);
  window = 400;
  a->drops_long_writes_until = now + 1h;
  a->send(8000);
  for (int record = 0; record < 4; ++record) b->send(kMaxRecordBytes);
  const Time began = now;
  while (!a->got_all_from(*b) && now < began + 200s) run(100ms);
  ASSERT_TRUE(a->got_all_from(*b));
  ASSERT_GT(now - began, 60s);
  EXPECT_FALSE(lost_anything());
  EXPECT_LE(a->links.counters().reconnects, static_cast<std::uint64_t>((now - began) / 10s + 1));
  run(25s);
  EXPECT_EQ(a->records.losses.size(), 1u);
}

// Random records, windows and resets cut frames at every kind of place.
TEST(LinkCongestion, EveryRecordArrivesOnceHoweverOftenItsFrameIsCut) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    FakeNetwork network(seed % 2 ? 0 : ~0ull - 5, seed);
    auto& random = network.random;
    network.open_both(seed % 3 ? LinkWatch::kAlways : LinkWatch::kWhileInUse);
    network.window = 1 + random() % 300;
    for (int step = 0; step < 300; ++step) {
      if (random() % 4 == 0) (random() % 2 ? network.a : network.b)->send(8 + random() % 1000);
      if (random() % 3 == 0) network.reset_connections();
      network.run(random() % 30 * 1ms);
    }
    network.window = kMiB;
    network.run(5s);
    ASSERT_FALSE(network.lost_anything());
    ASSERT_TRUE(network.a->got_all_from(*network.b) && network.b->got_all_from(*network.a));
    ASSERT_EQ(network.a->links.counters().corrupt_frames, 0u);
    ASSERT_EQ(network.a->links.counters().buffer_bytes, 0u);
  }
}

}  // namespace
}  // namespace sluice::testing
