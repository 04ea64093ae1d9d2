// Which of a collector's senders get a direct link.
#include "test_cluster.h"

namespace sluice::testing {
namespace {

// A grid of 7 by 7, in which 36 machines reach a collector through relays.
class Shortcut : public ::testing::Test {
 protected:
  static constexpr int kMachines = 49;
  static constexpr NodeId kLast = kMachines - 1;

  void start(const ShortcutLimits& limits = {}, Duration delay = 250us) {
    cluster.emplace(JobSettings{.shape = {.ranks = kMachines, .nodes = kMachines}},
                    CreditLimits{.ample_total = 0, .shortcuts = limits});
    cluster->delay = delay;
  }
  // From each machine below `end`.
  void flood(RankId collector, RankId end = kMachines) {
    std::map<RankId, int> due;
    for (RankId rank = 2; rank < end; ++rank) {
      due[rank] = cluster->delivered(rank, collector) + each;
      cluster->send(rank, collector, each, kMaxPayload);
    }
    for (const auto& [rank, messages] : due) {
      while (cluster->delivered(rank, collector) < messages) cluster->run(1ms);
    }
    cluster->run(20 * cluster->delay);
  }
  bool is_direct(NodeId from, NodeId to) {
    return (*cluster)[from].machine.traffic_with(to).next_hop == to;
  }
  int shortcuts_to_first() {
    int count = 0;
    for (NodeId node = 7; node < kMachines; ++node) count += node % 7 != 0 && is_direct(node, 0);
    return count;
  }

  int each = 16;  // messages of 64 KiB
  std::optional<TestCluster> cluster;
};

TEST_F(Shortcut, AFastCollectorOffersOneToEachBigSenderAndToNoOther) {
  start();
  for (int step = 0; step < 6; ++step) {
    cluster->send(kLast, 0, 3, 20 * kKiB);
    flood(0, kLast);
  }
  EXPECT_EQ(shortcuts_to_first(), 35);
  EXPECT_FALSE(is_direct(kLast, 0));
}

TEST_F(Shortcut, ASlowOneOffersNone) {
  start({}, 5ms);
  for (int step = 0; step < 2; ++step) flood(0);
  EXPECT_EQ(shortcuts_to_first(), 0);
}

TEST_F(Shortcut, AJobThatAsksForRelaysGetsNone) {
  for (const Routing routing : {Routing::kAutomatic, Routing::kRelayed}) {
    const JobSettings job{.shape = {.ranks = kMachines, .nodes = kMachines}, .routing = routing};
    cluster.emplace(job, CreditLimits::for_job(job));
    (*cluster)[0].machine.on_distant_network();
    for (int step = 0; step < 5; ++step) flood(0);
    EXPECT_EQ(shortcuts_to_first(), routing == Routing::kRelayed ? 0 : 36);
  }
}

TEST_F(Shortcut, ADistantOneNeedsNoProofButSparesSmallSenders) {
  start({}, 5ms);
  (*cluster)[0].machine.on_distant_network();
  each = 4;
  for (int step = 0; step < 7; ++step) {
    cluster->send(kLast, 0, 3, 20 * kKiB);
    flood(0, kLast);
  }
  EXPECT_EQ(shortcuts_to_first(), 35);
  EXPECT_FALSE(is_direct(kLast, 0));
}

TEST_F(Shortcut, BothEndsBoundTheirLinks) {
  each = 4;
  start({.proof_bytes = 2 * kMiB, .most_offered = 5});
  for (int step = 0; step < 2; ++step) flood(0);
  EXPECT_EQ(shortcuts_to_first(), 5);

  start({.proof_bytes = 2 * kMiB, .most_taken = 1});
  for (int step = 0; step < 16; ++step) flood(step / 8);
  EXPECT_TRUE(is_direct(kLast, 0));
  EXPECT_FALSE(is_direct(kLast, 1));
}

}  // namespace
}  // namespace sluice::testing
