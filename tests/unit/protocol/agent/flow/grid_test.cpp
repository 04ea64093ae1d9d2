#include "protocol/agent/flow/grid.h"

#include <gtest/gtest.h>

#include <cmath>

namespace sluice {
namespace {

Grid grid_of(std::int32_t nodes, Routing routing) {
  return Grid({.shape = {.ranks = nodes, .nodes = nodes}, .routing = routing});
}

TEST(Grid, EveryRouteTurnsOnceAtMostAtAMachineThatExists) {
  for (std::int32_t nodes = 1; nodes <= 130; ++nodes) {
    const Grid grid = grid_of(nodes, Routing::kRelayed);
    for (NodeId from = 0; from < nodes; ++from) {
      for (NodeId to = 0; to < nodes; ++to) {
        const NodeId hop = grid.first_hop(from, to);
        ASSERT_TRUE(hop >= 0 && hop < nodes && grid.adjacent(from, hop) && grid.adjacent(hop, to) &&
                    (hop == to) == grid.adjacent(from, to))
            << from << " to " << to << " of " << nodes;
      }
    }
  }
}

TEST(Grid, NeighboursAreMutualAndAboutTwiceTheSquareRoot) {
  for (const std::int32_t nodes : {2, 3, 33, 64, 65, 512, 1000}) {
    const Grid grid = grid_of(nodes, Routing::kRelayed);
    std::vector<std::vector<NodeId>> neighbours;
    for (NodeId node = 0; node < nodes; ++node) neighbours.push_back(grid.neighbours(node));
    for (NodeId node = 0; node < nodes; ++node) {
      EXPECT_LE(neighbours[node].size(), 2 * (std::ceil(std::sqrt(nodes)) - 1));
      for (const NodeId other : neighbours[node]) {
        ASSERT_NE(other, node);
        ASSERT_EQ(std::ranges::count(neighbours.at(other), node), 1);
      }
    }
  }
}

TEST(Grid, ASmallJobIsFullyLinkedUnlessRelaysAreAskedFor) {
  EXPECT_EQ(grid_of(32, Routing::kAutomatic).neighbours(7).size(), 31u);
  EXPECT_EQ(grid_of(36, Routing::kAutomatic).neighbours(7).size(), 10u);
  EXPECT_EQ(grid_of(16, Routing::kRelayed).neighbours(7).size(), 6u);
}

}  // namespace
}  // namespace sluice
