#include "protocol/agent/status/poll_route.h"

#include <gtest/gtest.h>

#include <set>

namespace sluice {
namespace {

bool leads_there_and_back(const Grid& grid, const PollRoute& route,
                          const std::set<NodeId>& silent) {
  NodeId node = route.origin();
  for (const bool going_back : {false, true}) {
    while (node != (going_back ? route.origin() : route.target())) {
      const std::optional<NodeId> next = route.after(node, going_back);
      if (!next || !grid.adjacent(node, *next) || silent.contains(*next)) return false;
      node = *next;
    }
  }
  return true;
}

std::set<NodeId> unreached(const Grid& grid, std::int32_t nodes, NodeId from,
                           const std::set<NodeId>& silent) {
  std::set<NodeId> missing;
  for (NodeId to = 0; to < nodes; ++to) {
    if (!leads_there_and_back(grid, PollRoute::usual(grid, from, to), silent)) missing.insert(to);
  }
  for (int round = 0; round < 2; ++round) {
    const std::set<NodeId> before = missing;
    for (const NodeId to : before) {
      const auto route =
          PollRoute::detour(grid, from, to, [&](NodeId node) { return !before.contains(node); });
      if (route && leads_there_and_back(grid, *route, silent)) missing.erase(to);
    }
  }
  return missing;
}

TEST(PollRoute, NoTwoSilentMachinesHideAThird) {
  for (const std::int32_t nodes : {33, 37, 49}) {  // the last row is short, a single one, and full
    const Grid grid({.shape = {.ranks = nodes, .nodes = nodes}});
    for (const NodeId from : {0, 10, nodes - 1}) {
      for (NodeId a = 0; a < nodes; ++a) {
        for (NodeId b = a; b < nodes; ++b) {
          if (a == from || b == from) continue;
          ASSERT_EQ(unreached(grid, nodes, from, {a, b}), (std::set{a, b})) << nodes << " " << from;
        }
      }
    }
  }
}

TEST(PollRoute, ACircularRouteComesToAnEnd) {
  EXPECT_EQ((PollRoute{{0, 1, 0, 2}}.after(0, false)), 2);
  EXPECT_EQ((PollRoute{{0, 1, 2, 3}}.after(7, false)), std::nullopt);
}

}  // namespace
}  // namespace sluice
