// Direct links go to the machines that talk to each other now, whoever came first.
#include "test_cluster.h"

namespace sluice::testing {
namespace {

// A grid of 6 by 6, with one rank on each machine, and direct links for two pairs at each.
class DirectLinks : public ::testing::Test {
 protected:
  static constexpr int kMachines = 36;
  static constexpr int kRound = 8;  // messages

  void exchange(NodeId one, NodeId other) {
    cluster.send(one, other, kRound, 8);
    cluster.send(other, one, kRound, 8);
  }

  void talk_to(const std::vector<NodeId>& peers, int steps, Duration step = 5ms) {
    for (int i = 0; i < steps; ++i) {
      for (const NodeId peer : peers) exchange(kSelf, peer);
      cluster.run(step);
    }
  }

  // Then a message arrives while all other machines are frozen.
  bool is_direct(NodeId from, NodeId to) {
    cluster.run(10ms);
    const int before = cluster.delivered(from, to);
    for (NodeId node = 0; node < kMachines; ++node) {
      cluster[node].is_frozen = node != from && node != to;
    }
    cluster.send(from, to, 1, 8);
    cluster.run(2ms);
    for (NodeId node = 0; node < kMachines; ++node) cluster[node].is_frozen = false;
    return cluster.delivered(from, to) > before;
  }

  std::uint64_t links() { return cluster[kSelf].connections.size(); }

  // None of these peers is in its row or column, or next to it in a tree.
  static constexpr NodeId kSelf = 29;
  const std::vector<NodeId> strangers{6, 7, 8, 9, 10, 12, 13, 14, 15, 16};
  TestCluster cluster{{.shape = {.ranks = kMachines, .nodes = kMachines}}, {.heavy_pairs = 2}};
};

TEST_F(DirectLinks, FollowTheTraffic) {
  talk_to({6, 7}, 20);
  EXPECT_TRUE(is_direct(kSelf, 6));
  talk_to({8, 9}, 20);
  EXPECT_TRUE(is_direct(kSelf, 8) && is_direct(8, kSelf) && is_direct(kSelf, 9));
  EXPECT_FALSE(is_direct(kSelf, 6) || is_direct(6, kSelf));
}

TEST_F(DirectLinks, CloseWhenTheyAreGivenUpAndOpenAgain) {
  const std::uint64_t of_the_grid = links();
  for (int lap = 0; lap < 2; ++lap) {
    for (const NodeId peer : strangers) {
      talk_to({peer}, 30, 20ms);
      EXPECT_TRUE(is_direct(kSelf, peer) && is_direct(peer, kSelf)) << peer;
      EXPECT_LE(links(), of_the_grid + 3);
    }
  }
  cluster.run(40s);
  EXPECT_EQ(links(), of_the_grid + 2);
  EXPECT_EQ(cluster[kSelf].machine.links().counters().reconnects, 0);
}

TEST_F(DirectLinks, ThatHaveClosedAreNotOpenedByARecovery) {
  talk_to({6, 7}, 20);
  talk_to({8, 9}, 20);
  cluster.run(1s);
  const std::uint64_t before = links();
  cluster[kSelf].machine.on_overflow(kSelf, cluster.now);
  cluster[kSelf].machine.advance(cluster.now);
  cluster.run(100ms);
  EXPECT_EQ(links(), before);
  EXPECT_TRUE(is_direct(kSelf, 8)) << "the job has resumed";
}

TEST_F(DirectLinks, StayPutWhileAllPeersAreAlike) {
  const std::uint64_t of_the_grid = links();
  for (int lap = 0; lap < 8; ++lap) {
    for (const NodeId peer : strangers) talk_to({peer}, 1, 30ms);
    EXPECT_EQ(links(), of_the_grid + 2);
  }
  EXPECT_TRUE(is_direct(kSelf, 6) && is_direct(kSelf, 7));
}

}  // namespace
}  // namespace sluice::testing
