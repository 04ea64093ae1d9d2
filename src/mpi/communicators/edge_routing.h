// In MPI_Dist_graph_create any rank may name any edge, and no rank knows who has some for it.
#pragma once

#include <span>
#include <vector>

#include "mpi/objects/communicator/communicator.h"

namespace sluice::mpi {

struct Edge {
  int source;
  int destination;
  int weight;
};

// Sends each edge to the ranks at its ends, and returns those that touch this rank. They come in
// the order of the ranks that named them, so the two ends agree about the order of parallel edges.
std::vector<Edge> deliver_to_their_ends(const Communicator& parent, std::span<const Edge> named);

}  // namespace sluice::mpi
