// The way from the machine that polls to one other: along the grid, through at most two others.
#pragma once

#include <array>
#include <optional>

#include "base/function_ref.h"
#include "protocol/agent/flow/grid.h"

namespace sluice {

struct PollRoute {
  // The origin, two relays and the target. A stop that is not needed repeats the one before it.
  std::array<NodeId, 4> stops{};

  NodeId origin() const { return stops.front(); }
  NodeId target() const { return stops.back(); }
  // The stop after `node` on the way out or back, if there is one.
  std::optional<NodeId> after(NodeId node, bool going_back) const;

  static PollRoute usual(const Grid& grid, NodeId from, NodeId to);
  // Another way, through machines that are known to be there.
  static std::optional<PollRoute> detour(const Grid& grid, NodeId from, NodeId to,
                                         FunctionRef<bool(NodeId)> has_answered);
};

}  // namespace sluice
