// The way from a surveyor to one machine: along the grid, through at most two others.
#pragma once

#include <array>
#include <optional>

#include "base/function_ref.h"
#include "protocol/fabric/grid.h"

namespace sluice {

struct SurveyRoute {
  // The surveyor, two relays and the target. A stop that is not needed repeats the one before it.
  std::array<NodeId, 4> stops{};

  NodeId surveyor() const { return stops.front(); }
  NodeId target() const { return stops.back(); }
  // The stop after `node` on the way out or back, if there is one.
  std::optional<NodeId> after(NodeId node, bool going_back) const;

  static SurveyRoute usual(const Grid& grid, NodeId from, NodeId to);
  // Another way, through machines that are known to be there.
  static std::optional<SurveyRoute> detour(const Grid& grid, NodeId from, NodeId to,
                                           FunctionRef<bool(NodeId)> has_answered);
};

}  // namespace sluice
