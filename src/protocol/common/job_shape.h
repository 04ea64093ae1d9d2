// How many ranks and machines a job has, and which rank runs where.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>

#include "base/types.h"

namespace sluice {

// Ranks are dealt in consecutive blocks; the first machines get one more if they do not divide.
// Another launcher may choose other sizes, which are then listed in bands. It has no pointers,
// because it lives in shared memory.
struct JobShape {
  // Consecutive machines with the same number of ranks.
  struct Band {
    NodeId first_node = 0;
    RankId first_rank = 0;
    std::int32_t ranks_each = 0;

    bool operator==(const Band&) const = default;
  };
  static constexpr int kMostBands = 64;

  std::int32_t ranks = 1;
  std::int32_t nodes = 1;
  std::int32_t band_count = 0;
  std::array<Band, kMostBands> bands{};

  // From each machine's number of ranks. Nothing if that takes too many bands.
  static std::optional<JobShape> of(std::span<const std::int32_t> sizes);

  RankId first_rank(NodeId node) const {
    if (band_count > 0) [[unlikely]]
      return first_rank_by_band(node);
    return node * (ranks / nodes) + std::min(node, ranks % nodes);
  }
  std::int32_t ranks_on(NodeId node) const { return first_rank(node + 1) - first_rank(node); }
  NodeId node_of(RankId rank) const {
    if (band_count > 0) [[unlikely]]
      return node_by_band(rank);
    const std::int32_t block = ranks / nodes;
    const std::int32_t larger = ranks % nodes;
    return rank < larger * (block + 1) ? rank / (block + 1) : (rank - larger) / block;
  }
  bool operator==(const JobShape&) const = default;

 private:
  RankId first_rank_by_band(NodeId node) const;
  NodeId node_by_band(RankId rank) const;
};

// The number by which a user knows a rank. Another launcher may have numbered the ranks otherwise
// than by machine; `world_ranks` is empty if it has not.
inline int world_rank_of(std::span<const RankId> world_ranks, RankId rank) {
  return static_cast<std::size_t>(rank) < world_ranks.size() ? world_ranks[rank] : rank;
}

}  // namespace sluice
