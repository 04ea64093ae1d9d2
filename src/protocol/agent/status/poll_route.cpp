#include "protocol/agent/status/poll_route.h"

#include <algorithm>

namespace sluice {

std::optional<NodeId> PollRoute::after(NodeId node, bool going_back) const {
  std::array<NodeId, 4> way = stops;
  if (going_back) std::ranges::reverse(way);
  // From its last mention, so that no route can lead in a circle.
  const auto last = std::find(way.rbegin(), way.rend(), node);
  if (last == way.rend() || last == way.rbegin()) return std::nullopt;
  return *std::prev(last);
}

PollRoute PollRoute::usual(const Grid& grid, NodeId from, NodeId to) {
  return {{from, grid.first_hop(from, to), to, to}};
}

std::optional<PollRoute> PollRoute::detour(const Grid& grid, NodeId from, NodeId to,
                                           FunctionRef<bool(NodeId)> has_answered) {
  const std::vector<NodeId> near_origin = grid.neighbours(from);
  for (const NodeId last : grid.neighbours(to)) {
    if (last == from || last == grid.first_hop(from, to) || !has_answered(last)) continue;
    if (grid.adjacent(from, last)) return PollRoute{{from, last, to, to}};
    for (const NodeId first : near_origin) {
      if (grid.adjacent(first, last) && has_answered(first)) {
        return PollRoute{{from, first, last, to}};
      }
    }
  }
  return std::nullopt;
}

}  // namespace sluice
