// Credit that was lent to a frozen machine, or through one, must not be missing for the others.
#include "test_cluster.h"

namespace sluice::testing {
namespace {

// A grid of 4 by 4, with one rank on each machine. Machines 4, 8 and 12 relay for their rows.
class OverdueCredit : public ::testing::Test {
 protected:
  static constexpr int kMachines = 16;
  static constexpr int kEach = 100;

  explicit OverdueCredit(const CreditLimits& limits = {.standing_total = 0,
                                                       .lent_per_link = 512 * kKiB})
      : cluster({.shape = {.ranks = kMachines, .nodes = kMachines}, .routing = Routing::kRelayed},
                limits) {}

  // The frozen machines' requests are first in line, and are answered after the freeze.
  void flood_and_freeze(const std::set<NodeId>& frozen, const std::set<NodeId>& first_in_line) {
    cluster[0].is_frozen = true;
    for (const NodeId node : first_in_line) cluster.send(node, 0, kEach);
    cluster.run(5ms);
    for (NodeId node = 1; node < kMachines; ++node) {
      if (!first_in_line.contains(node)) cluster.send(node, 0, kEach);
    }
    cluster.run(5ms);
    for (const NodeId node : frozen) cluster[node].is_frozen = true;
    cluster[0].is_frozen = false;
  }

  void expect_all_but(const std::set<NodeId>& cut_off) {
    cluster.run(500ms);
    for (NodeId node = 1; node < kMachines; ++node) {
      EXPECT_EQ(cluster.delivered(node, 0) == kEach, !cut_off.contains(node)) << "from " << node;
    }
  }

  void TearDown() override {
    for (NodeId node = 0; node < kMachines; ++node) cluster[node].is_frozen = false;
    expect_all_but({});
  }

  TestCluster cluster;
};

TEST_F(OverdueCredit, SendersThatHoldTheBudgetOfANearlyFullPool) {
  cluster[0].pressure = PoolPressure::kCritical;
  flood_and_freeze({1, 2}, {1, 2});
  expect_all_but({1, 2});
}

TEST_F(OverdueCredit, SendersThatHoldTheirLinksBudget) {
  flood_and_freeze({5, 6}, {5, 6});
  expect_all_but({5, 6});
}

TEST_F(OverdueCredit, ARelay) {
  cluster[0].pressure = PoolPressure::kCritical;
  flood_and_freeze({4}, {4, 5, 6, 7});
  expect_all_but({4, 5, 6, 7});
}

class OverdueCreditAtItsLimit : public OverdueCredit {
 protected:
  OverdueCreditAtItsLimit() : OverdueCredit({.standing_total = 0, .overdue_total = 0}) {}
};

TEST_F(OverdueCreditAtItsLimit, MemoryComesBeforeProgress) {
  cluster[0].pressure = PoolPressure::kCritical;
  flood_and_freeze({1, 2}, {1, 2});
  cluster.run(500ms);
  EXPECT_LT(cluster.delivered(15, 0), kEach);
}

}  // namespace
}  // namespace sluice::testing
