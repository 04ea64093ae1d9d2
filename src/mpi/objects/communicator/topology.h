// The arrangement of ranks that a communicator may carry. It never changes, so duplicates share it.
#pragma once

#include <variant>
#include <vector>

#include "protocol/rank/collective/moving/neighbourhood.h"

namespace sluice::mpi {

// Ranks are in row-major order.
struct CartesianGrid {
  struct Dimension {
    int size;
    bool periodic;
  };
  std::vector<Dimension> dimensions;
};

// The whole graph, as MPI_Graph_create takes it.
struct Graph {
  std::vector<int> ends;  // for each rank, where its neighbours end in `edges`
  std::vector<int> edges;

  std::span<const int> neighbours_of(int rank) const {
    const int first = rank == 0 ? 0 : ends[rank - 1];
    return std::span(edges).subspan(first, ends[rank] - first);
  }
};

// This rank's edges alone.
struct DistributedGraph {
  struct Edges {
    std::vector<int> ranks;
    std::vector<int> weights;  // empty if the graph has none
  };
  Edges incoming;
  Edges outgoing;
  bool is_weighted = false;
};

struct Topology {
  std::variant<CartesianGrid, Graph, DistributedGraph> shape;
  collective::Neighbourhood neighbourhood;
};

}  // namespace sluice::mpi
