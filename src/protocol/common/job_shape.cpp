#include "protocol/common/job_shape.h"

namespace sluice {

std::optional<JobShape> JobShape::of(std::span<const std::int32_t> sizes) {
  JobShape banded{.ranks = 0, .nodes = 0};
  for (const std::int32_t size : sizes) {
    if (banded.nodes == 0 || size != sizes[banded.nodes - 1]) {
      if (banded.band_count == kMostBands) return std::nullopt;
      banded.bands[banded.band_count++] = {banded.nodes, banded.ranks, size};
    }
    banded.ranks += size;
    ++banded.nodes;
  }
  const JobShape even{banded.ranks, banded.nodes};
  for (NodeId node = 0; node < even.nodes; ++node) {
    if (even.ranks_on(node) != sizes[node]) return banded;
  }
  return even;
}

RankId JobShape::first_rank_by_band(NodeId node) const {
  const Band& band = std::ranges::upper_bound(bands.data(), bands.data() + band_count, node, {},
                                              &Band::first_node)[-1];
  return band.first_rank + (node - band.first_node) * band.ranks_each;
}

NodeId JobShape::node_by_band(RankId rank) const {
  const Band& band = std::ranges::upper_bound(bands.data(), bands.data() + band_count, rank, {},
                                              &Band::first_rank)[-1];
  return band.first_node + (rank - band.first_rank) / band.ranks_each;
}

}  // namespace sluice
