// How many ranks and machines a job has, and which rank runs where.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace sluice {

// Ranks are dealt in consecutive blocks; the first machines get one more if they do not divide.
struct JobShape {
  std::int32_t ranks = 1;
  std::int32_t nodes = 1;

  RankId first_rank(NodeId node) const {
    return node * (ranks / nodes) + std::min(node, ranks % nodes);
  }
  std::int32_t ranks_on(NodeId node) const { return first_rank(node + 1) - first_rank(node); }
  NodeId node_of(RankId rank) const {
    const std::int32_t block = ranks / nodes;
    const std::int32_t larger = ranks % nodes;
    return rank < larger * (block + 1) ? rank / (block + 1) : (rank - larger) / block;
  }
  bool operator==(const JobShape&) const = default;
};

}  // namespace sluice
