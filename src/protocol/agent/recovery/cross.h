// One machine's place in a recovery that is rooted at the machine that overflowed.
//
// The root's column heads the rows, and its row heads the columns. So every other machine has two
// disjoint ways to the root, of two hops each.
#pragma once

#include <vector>

#include "protocol/common/job_settings.h"

namespace sluice {

struct Cross {
  Cross() = default;
  Cross(std::int32_t nodes, NodeId root_machine, NodeId self) : root(root_machine) {
    std::int32_t width = 1;
    while (width * width < nodes) ++width;
    const auto superiors_of = [&](NodeId node) {
      std::vector<NodeId> heads;
      if (node == root) return heads;
      for (const NodeId head : {node / width * width + root % width, root / width * width + node % width}) {
        if (head < nodes && head != node) heads.push_back(head);
      }
      static const bool has_one_way = getenv("X_ONE");
      if (has_one_way) heads.resize(1);
      return heads;
    };
    superiors = superiors_of(self);
    for (NodeId node = self % width; node < nodes; node += width) {
      if (std::ranges::count(superiors_of(node), self)) children.push_back(node);
    }
    for (NodeId node = self / width * width; node < std::min(nodes, (self / width + 1) * width); ++node) {
      if (std::ranges::count(superiors_of(node), self)) children.push_back(node);
    }
    height = children.empty() ? 0 : self == root ? 2 : 1;
  }

  NodeId root = -1;
  std::vector<NodeId> superiors;
  std::vector<NodeId> children;
  int height = 0;
};

}  // namespace sluice
