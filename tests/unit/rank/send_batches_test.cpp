#include "rank/send_batches.h"

#include <gtest/gtest.h>

namespace sluice {
namespace {

using namespace std::chrono_literals;

class Rows : public testing::Test {
 protected:
  // Plays a row of sends that are `gap` apart, and is followed by `absence`. Returns its writes.
  int writes_of_row(int sends, int peers, Duration gap, Duration absence) {
    int writes = 0;
    for (int send = 0; send < sends; ++send) {
      batches_.on_packet(send % peers);
      is_last_held_ = batches_.may_hold(now_);
      writes += !is_last_held_;
      batches_.on_leave(now_);
      batches_.on_return(now_ += send + 1 < sends ? gap : absence);
    }
    batches_.end_row();
    return writes + is_last_held_;
  }
  void repeat_row(int sends, int peers, Duration gap, Duration absence) {
    for (int row = 0; row < 100; ++row) writes_of_row(sends, peers, gap, absence);
  }

  SendBatches batches_;
  Time now_{};
  bool is_last_held_ = false;
};

TEST_F(Rows, TheFirstSendsOfAProgramLeaveOneByOne) {
  EXPECT_EQ(writes_of_row(50, 1, 1us, 1us), 50);
}

TEST_F(Rows, QuickSendsToOnePeerComeToLeaveTogether) {
  repeat_row(20, 1, 1us, 1us);
  EXPECT_EQ(writes_of_row(20, 1, 1us, 1us), 1);
}

TEST_F(Rows, OneSendComesToLeaveWithThatOfTheCallAfterIt) {
  for (int row = 0; row < 200; ++row) {
    batches_.on_packet(0);
    is_last_held_ = batches_.may_hold(now_);
    batches_.on_packet(0);
    batches_.end_row();
  }
  EXPECT_TRUE(is_last_held_);
}

TEST_F(Rows, ACallOutsideARowEarnsNothing) {
  for (int call = 0; call < 200; ++call) {
    batches_.on_packet(0);
    batches_.on_packet(0);
    batches_.end_row();
  }
  EXPECT_EQ(writes_of_row(20, 1, 1us, 1us), 20);
}

TEST_F(Rows, ALongRowDoesNotKeepItsFirstPacketsWaiting) {
  repeat_row(20, 1, 1us, 1us);
  EXPECT_EQ(writes_of_row(260, 1, 1us, 1us), 10);
}

TEST_F(Rows, OneSendToEachPeerIsNeverHeld) {
  repeat_row(6, 6, 1us, 1us);
  EXPECT_EQ(writes_of_row(6, 6, 1us, 1us), 6);
}

TEST_F(Rows, SendsThatAreFurtherApartThanAWriteTakesAreNeverHeld) {
  repeat_row(20, 1, 6us, 1us);
  EXPECT_EQ(writes_of_row(20, 1, 6us, 1us), 20);
}

TEST_F(Rows, AProgramThatBeginsToComputeAfterItsSendsIsDelayedOnce) {
  repeat_row(20, 1, 1us, 1us);
  writes_of_row(20, 1, 1us, 10ms);
  EXPECT_TRUE(is_last_held_);
  for (int row = 0; row < 100; ++row) EXPECT_EQ(writes_of_row(20, 1, 1us, 10ms), 20);
}

}  // namespace
}  // namespace sluice
