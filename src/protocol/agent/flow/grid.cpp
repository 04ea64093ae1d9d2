#include "protocol/agent/flow/grid.h"

namespace sluice {
namespace {

constexpr std::int32_t kLargestFullMesh = 32;

}  // namespace

Grid::Grid(const JobSettings& job) : nodes_(job.shape.nodes) {
  if (job.routing != Routing::kRelayed && nodes_ <= kLargestFullMesh) width_ = nodes_;
  while (width_ * width_ < nodes_) ++width_;
}

NodeId Grid::first_hop(NodeId from, NodeId to) const {
  if (adjacent(from, to)) return to;
  const NodeId along_row = row(from) * width_ + column(to);
  return along_row < nodes_ ? along_row : row(to) * width_ + column(from);  // the last row is short
}

std::vector<NodeId> Grid::neighbours(NodeId node) const {
  std::vector<NodeId> neighbours;
  for (NodeId other = 0; other < nodes_; ++other) {
    if (other != node && adjacent(node, other)) neighbours.push_back(other);
  }
  return neighbours;
}

}  // namespace sluice
