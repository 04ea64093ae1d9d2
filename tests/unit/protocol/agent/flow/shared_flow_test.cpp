// All ranks of two machines share one flow, and none of them may spoil it for the others.
#include "test_cluster.h"

namespace sluice::testing {
namespace {

constexpr int kFlood = 1000;

// Ranks 0 to 99 are on one machine, and 100 to 199 on the other.
class SharedFlow : public ::testing::Test {
 protected:
  explicit SharedFlow(const CreditLimits& limits = {})
      : cluster({.shape = {.ranks = 200, .nodes = 2}}, limits) {}

  TestCluster cluster;
};

TEST_F(SharedFlow, PassesARankWhoseInboxStaysFull) {
  cluster.full_inboxes = {100};
  cluster.send(0, 100, kFlood);
  cluster.run(5ms);
  cluster.send(1, 101, kFlood);
  cluster.run(200ms);
  EXPECT_EQ(cluster.delivered(1, 101), kFlood);
  EXPECT_LT(cluster[0].bytes_written, kFlood * 8 * kKiB * 3 / 2) << "most must wait at the source";

  cluster.empty_inbox(100);
  cluster.run(200ms);
  EXPECT_EQ(cluster.delivered(0, 100), kFlood);
}

TEST_F(SharedFlow, LetsTheSenderToABusyRankReachOthers) {
  cluster.full_inboxes = {100};
  cluster.send(0, 100, kFlood);
  cluster.send(0, 101, 1);
  cluster.run(200ms);
  EXPECT_EQ(cluster.delivered(0, 101), 1);

  cluster.send(0, 100, kFlood);
  cluster.run(200ms);
  EXPECT_FALSE(cluster[0].machine.accepts_from(0)) << "what is withheld has a limit";
  EXPECT_TRUE(cluster[0].machine.accepts_from(1));
}

TEST_F(SharedFlow, KeepsItsOrderWhileRanksComeAndGo) {
  for (RankId round = 0; round < 12; ++round) {
    for (RankId to = 100; to < 103; ++to) cluster.send(round % 2, to, 100);
    cluster.full_inboxes.insert(100 + round % 3);
    cluster.run(round * 3ms);
    cluster.empty_inbox(100 + (round + 2) % 3);
  }
  cluster.empty_inbox(102);
  cluster.run(300ms);
  for (RankId to = 100; to < 103; ++to) {
    EXPECT_EQ(cluster.delivered(0, to) + cluster.delivered(1, to), 1200);
  }
}

TEST_F(SharedFlow, TrimsOnlyForTheRankThatIsClosed) {
  cluster[1].closed = {100, 199};
  cluster[1].machine.advance(cluster.now);
  cluster.send(0, 101, 1);  // the credit in reply names the closed ranks
  cluster.run(5ms);
  for (RankId to = 100; to < 200; ++to) cluster.send(0, to, 1);
  cluster.run(50ms);
  EXPECT_EQ(cluster.had_payload_trimmed, (std::set<RankId>{100, 199}));
}

}  // namespace
}  // namespace sluice::testing
