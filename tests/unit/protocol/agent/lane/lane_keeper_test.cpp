// What becomes of a lane during a stop, and while it closes.
#include "../connection/broker_pair.h"
#include "../flow/test_cluster.h"
#include "quiet_lanes.h"

namespace sluice::testing {
namespace {

struct End final : QuietLanes {
  void serve(Machine& machine) { machine.open_lanes(memory_, *this, *this); }
  void block() { memory_.board().blocked.add(0); }
  void spoil() { memory_.board().unusable.add(0); }
  void send_unacknowledged() { memory_.lane(0).sent.store(sizeof(LaneRecord)); }
  bool is_open() const { return memory_.board().open.load() != 0; }

  bool job_is_stopped() const override { return is_stopped; }
  void on_deserted(int) override { has_handed_over = true; }
  void reset(int) override { ++resets; }
  bool has_bytes_in_flight(int) override { return true; }

  bool is_stopped = false;
  int resets = 0;
  bool has_handed_over = false;  // the rest of its ring, to the flow
};

// Two machines with a rank each, and an open lane between them.
class KeepingLanes : public ::testing::Test {
 protected:
  KeepingLanes() {
    for (const NodeId node : {0, 1}) cluster[node].machine.open_broker(sockets);
    near.serve(cluster[0].machine);
    far.serve(cluster[1].machine);
    cluster.send(1, 0, 100, 8);
    cluster.run(10ms);
  }

  // Machine 1 is frozen, so the stop lasts until it wakes.
  void stop() {
    cluster[1].is_frozen = near.is_stopped = true;
    cluster[0].machine.on_overflow(0, cluster.now);
    cluster[0].machine.advance(cluster.now);
    cluster.run(1ms);
  }

  BrokerEnd sockets{0};
  End near, far;
  TestCluster cluster{{.shape = {.ranks = 2, .nodes = 2}}};
};

TEST_F(KeepingLanes, AStopAloneClosesNone) {
  stop();
  cluster.run(5ms);
  EXPECT_TRUE(near.is_open());
}

TEST_F(KeepingLanes, ABlockedLaneStaysOpenWhileTheJobRuns) {
  near.block();
  cluster[0].machine.advance(cluster.now);
  EXPECT_TRUE(near.is_open());
}

TEST_F(KeepingLanes, ALaneThatBlocksDuringAStopIsClosedAtOnce) {
  stop();
  ASSERT_TRUE(near.is_open());
  near.block();
  EXPECT_LE(cluster[0].machine.deadline(), cluster.now + 250us);
  cluster.run(500us);
  EXPECT_FALSE(near.is_open());
}

TEST_F(KeepingLanes, TheAgentSleepsWhileAClosedLaneWaitsForItsFarEnd) {
  cluster[1].is_frozen = true;
  near.spoil();
  cluster[0].machine.advance(cluster.now);
  ASSERT_FALSE(near.is_open());
  int wake_ups = 0;
  for (const Time end = cluster.now + 400ms; cluster.now < end; cluster.run(250us)) {
    wake_ups += cluster[0].machine.deadline() <= cluster.now;
  }
  EXPECT_LT(wake_ups, 20);  // a look at the lane every 10 ms would make 40

  cluster[1].is_frozen = false;
  cluster.run(2ms);
  EXPECT_TRUE(near.has_handed_over);
}

TEST_F(KeepingLanes, NoneIsDialledUntilCongestionIsOver) {
  const Duration delay = std::exchange(cluster.delay, 600ms);
  cluster.run(8s);
  cluster.delay = delay;
  near.spoil();
  for (const bool is_over : {false, true}) {
    cluster.run(is_over ? 5s : 1s);
    cluster.send(1, 0, 100, 8);
    cluster.run(10ms);
    EXPECT_EQ(near.is_open(), is_over);
  }
}

TEST_F(KeepingLanes, TheRestOfAClosedLaneWaitsForTheResume) {
  stop();
  near.block();
  cluster.run(1ms);
  cluster[1].is_frozen = false;
  cluster.run(20ms);
  EXPECT_TRUE(far.has_handed_over);
  EXPECT_FALSE(near.has_handed_over);
  near.is_stopped = false;
  cluster[0].machine.advance(cluster.now);
  EXPECT_TRUE(near.has_handed_over);
}

TEST_F(KeepingLanes, ARecoveryDoesNotWaitForTheResetOfALaneThatMetTheOverflow) {
  cluster[0].on_stop_or_resume = [&](bool is_stopped) {
    near.is_stopped = is_stopped;
    EXPECT_EQ(near.resets, 0);
    EXPECT_EQ(near.is_open(), is_stopped);
  };
  near.spoil();
  cluster[0].machine.on_overflow(0, cluster.now);
  cluster[0].machine.advance(cluster.now);
  ASSERT_TRUE(near.is_stopped);
  cluster.run(5ms);
  EXPECT_FALSE(near.is_stopped);
  EXPECT_EQ(near.resets, 1);
}

TEST_F(KeepingLanes, ALaneThatClosesUndrainedIsResetAtOnce) {
  near.send_unacknowledged();
  stop();
  near.block();
  cluster[0].machine.advance(cluster.now);
  EXPECT_EQ(near.resets, 1);
}

}  // namespace
}  // namespace sluice::testing
