// Authentic frames with stale, expected, duplicate and early numbers.
#include <gtest/gtest.h>

#include "scripted_peer.h"

namespace sluice::testing {
namespace {

class LinkNumbering : public ::testing::Test {
 protected:
  void SetUp() override {
    peer.connect();
    peer.links.advance(peer.now);
  }
  void say(std::uint64_t number, std::uint64_t acknowledged) {
    peer.say(peer.frame(number, acknowledged, bytes_of(number)));
    peer.links.advance(peer.now);
  }

  ScriptedPeer peer{~0ull - 1};
};

TEST_F(LinkNumbering, DuplicateAndStaleFramesAreSkipped) {
  for (const std::uint64_t number : {0, 0, 1, 2, 0, 2, 3}) say(number, 0);
  EXPECT_EQ(peer.delivered.size(), 4u);
  EXPECT_EQ(peer.losses, 0);
}

TEST_F(LinkNumbering, AnEarlyFrameLosesTheLink) {
  say(1, 0);
  EXPECT_TRUE(peer.delivered.empty());
  EXPECT_EQ(peer.losses, 1);
}

TEST_F(LinkNumbering, AcknowledgingWhatWasNeverSentLosesTheLink) {
  peer.links.append(0, 8);
  say(0, 1);
  EXPECT_FALSE(peer.links.is_delivered(0));
  EXPECT_EQ(peer.losses, 1);
}

TEST_F(LinkNumbering, AFrameAcknowledgedInTheMiddleOfItsReplayIsFinished) {
  std::ranges::fill(peer.links.append(0, 1000), std::byte{});
  peer.links.advance(peer.now);
  peer.connect();
  peer.write_limit = 100;
  peer.say(peer.frame(0, 0, {}));  // its opening, for which the replay waits
  peer.links.advance(peer.now);
  say(0, 1);
  EXPECT_TRUE(peer.links.is_delivered(0));

  peer.write_limit = SIZE_MAX;
  peer.links.on_writable(peer.connection, peer.now);
  peer.links.advance(peer.now);
  EXPECT_EQ(peer.last_written.size(), 1000 + link::kFrameOverhead - 100);
  EXPECT_EQ(peer.links.counters().buffer_bytes, 0u);
}

}  // namespace
}  // namespace sluice::testing
