// Graph and distributed-graph topologies. Ranks are never reordered.
#include <algorithm>

#include "mpi/communicators/communicators.h"
#include "mpi/communicators/edge_routing.h"
#include "mpi/entry.h"
#include "mpi/objects/info.h"

namespace sluice::mpi {
namespace {

using collective::Neighbourhood;
using Edges = DistributedGraph::Edges;

const Graph& graph_of(const Communicator& communicator) {
  return communicator.shape<Graph>("graph topology");
}

const DistributedGraph& distributed_graph_of(MPI_Comm comm) {
  return Communicator::from(comm).shape<DistributedGraph>("distributed graph topology");
}

Neighbourhood neighbourhood_of(const Communicator& communicator, std::span<const int> sources,
                               std::span<const int> destinations) {
  return {communicator.rank(), communicator.size(), Neighbourhood::in_order(sources),
          Neighbourhood::in_order(destinations)};
}

// A program may ask for only the start of a list.
void copy_start(std::span<const int> list, int* array, int room, const char* what) {
  const int count = std::min(room, static_cast<int>(list.size()));
  std::copy_n(list.begin(), count, required_array(array, count, what).begin());
}

Graph checked_graph(const Communicator& parent, int nodes, const int* ends, const int* edges) {
  parent.check_intra();
  if (nodes > parent.size()) {
    fail(MPI_ERR_ARG, "the graph needs more than {} processes", parent.size());
  }
  Graph graph;
  int edge_count = 0;
  for (const int end : required_array(ends, nodes, "index")) {
    if (end < edge_count) fail(MPI_ERR_ARG, "the index falls from {} to {}", edge_count, end);
    graph.ends.push_back(end);
    edge_count = end;
  }
  for (const int node : required_array(edges, edge_count, "edges")) {
    if (node < 0 || node >= nodes)
      fail(MPI_ERR_ARG, "an edge leads to {}, of {} nodes", node, nodes);
    graph.edges.push_back(node);
  }
  return graph;
}

std::span<const int> checked_neighbours(MPI_Comm comm, int rank) {
  const Communicator& communicator = Communicator::from(comm);
  const Graph& graph = graph_of(communicator);
  communicator.checked_world_rank(rank);
  return graph.neighbours_of(rank);
}

// As in MPICH, a rank may list a neighbour that is missing, as MPI_Cart_shift does at a border.
Edges checked_edges(const Communicator& parent, int count, const int* ranks, const int* weights) {
  Edges edges;
  for (const int rank : required_array(ranks, count, "neighbours")) {
    if (rank != MPI_PROC_NULL) parent.checked_world_rank(rank);
    edges.ranks.push_back(rank);
  }
  if (weights == MPI_UNWEIGHTED) return edges;
  for (const int weight :
       required_array(weights == MPI_WEIGHTS_EMPTY ? nullptr : weights, count, "weights")) {
    if (weight < 0) fail(MPI_ERR_ARG, "weight {} is negative", weight);
    edges.weights.push_back(weight);
  }
  return edges;
}

std::vector<Edge> checked_named_edges(const Communicator& parent, int count, const int* sources,
                                      const int* degrees, const int* destinations,
                                      const int* weights) {
  required_array(sources, count, "sources");
  std::vector<Edge> edges;
  for (const int degree : required_array(degrees, count, "degrees")) {
    if (degree < 0) fail(MPI_ERR_ARG, "degree {} is negative", degree);
    parent.checked_world_rank(*sources);
    edges.insert(edges.end(), degree, Edge{*sources++, 0, 0});
  }
  const Edges ends = checked_edges(parent, static_cast<int>(edges.size()), destinations, weights);
  for (std::size_t at = 0; at < edges.size(); ++at) {
    parent.checked_world_rank(ends.ranks[at]);  // an edge that is named needs two ends
    edges[at].destination = ends.ranks[at];
    if (!ends.weights.empty()) edges[at].weight = ends.weights[at];
  }
  return edges;
}

Ref<Communicator> create_distributed(const char* name, Communicator& parent,
                                     DistributedGraph graph) {
  Ref<Communicator> communicator = derive_communicator(name, parent, parent.group());
  Neighbourhood neighbourhood =
      neighbourhood_of(parent, graph.incoming.ranks, graph.outgoing.ranks);
  communicator->set_topology({std::move(graph), std::move(neighbourhood)});
  return communicator;
}

void copy_out(const Edges& edges, int room, int* ranks, int* weights) {
  copy_start(edges.ranks, ranks, room, "neighbours");
  if (weights == MPI_UNWEIGHTED) return;
  copy_start(edges.weights, weights == MPI_WEIGHTS_EMPTY ? nullptr : weights, room, "weights");
}

}  // namespace

SLUICE_MPI(Graph_create)
(MPI_Comm comm, int nodes, const int index[], const int edges[], int /*reorder*/,
 MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    Graph graph = checked_graph(parent, nodes, index, edges);
    std::vector<RankId> members = parent.group().members();
    members.resize(nodes);
    Ref<Communicator> communicator = derive_communicator(name, parent, Group::of(members));
    if (!communicator) return communicator;
    const std::span<const int> own = graph.neighbours_of(communicator->rank());
    Neighbourhood neighbourhood = neighbourhood_of(*communicator, own, own);
    communicator->set_topology({std::move(graph), std::move(neighbourhood)});
    return communicator;
  });
}

SLUICE_MPI(Graph_map)(MPI_Comm comm, int nodes, const int index[], const int edges[], int* rank) {
  return enter(__func__, comm, [&] {
    const Communicator& parent = Communicator::from(comm);
    checked_graph(parent, nodes, index, edges);
    required(rank, "rank") = parent.rank() < nodes ? parent.rank() : MPI_UNDEFINED;
  });
}

SLUICE_MPI(Graphdims_get)(MPI_Comm comm, int* nodes, int* edges) {
  return enter(__func__, comm, [&] {
    const Graph& graph = graph_of(Communicator::from(comm));
    required(nodes, "nodes") = static_cast<int>(graph.ends.size());
    required(edges, "edges") = static_cast<int>(graph.edges.size());
  });
}

SLUICE_MPI(Graph_get)(MPI_Comm comm, int index_room, int edge_room, int index[], int edges[]) {
  return enter(__func__, comm, [&] {
    const Graph& graph = graph_of(Communicator::from(comm));
    copy_start(graph.ends, index, index_room, "index");
    copy_start(graph.edges, edges, edge_room, "edges");
  });
}

SLUICE_MPI(Graph_neighbors_count)(MPI_Comm comm, int rank, int* count) {
  return enter(__func__, comm, [&] {
    required(count, "count") = static_cast<int>(checked_neighbours(comm, rank).size());
  });
}

SLUICE_MPI(Graph_neighbors)(MPI_Comm comm, int rank, int room, int neighbours[]) {
  return enter(__func__, comm,
               [&] { copy_start(checked_neighbours(comm, rank), neighbours, room, "neighbours"); });
}

SLUICE_MPI(Dist_graph_create_adjacent)
(MPI_Comm comm, int indegree, const int sources[], const int source_weights[], int outdegree,
 const int destinations[], const int destination_weights[], MPI_Info info, int /*reorder*/,
 MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    parent.check_intra();
    Info::check(info);
    return create_distributed(
        name, parent,
        {checked_edges(parent, indegree, sources, source_weights),
         checked_edges(parent, outdegree, destinations, destination_weights),
         source_weights != MPI_UNWEIGHTED || destination_weights != MPI_UNWEIGHTED});
  });
}

SLUICE_MPI(Dist_graph_create)
(MPI_Comm comm, int count, const int sources[], const int degrees[], const int destinations[],
 const int weights[], MPI_Info info, int /*reorder*/, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    parent.check_intra();
    Info::check(info);
    const std::vector<Edge> named =
        checked_named_edges(parent, count, sources, degrees, destinations, weights);
    DistributedGraph graph;
    graph.is_weighted = weights != MPI_UNWEIGHTED;
    const auto add = [&](Edges& edges, int rank, int weight) {
      edges.ranks.push_back(rank);
      if (graph.is_weighted) edges.weights.push_back(weight);
    };
    parent.collectives.history.on_accepted();  // it goes on with collectives of other names
    for (const Edge& edge : deliver_to_their_ends(parent, named)) {
      if (edge.destination == parent.rank()) add(graph.incoming, edge.source, edge.weight);
      if (edge.source == parent.rank()) add(graph.outgoing, edge.destination, edge.weight);
    }
    return create_distributed(name, parent, std::move(graph));
  });
}

SLUICE_MPI(Dist_graph_neighbors_count)
(MPI_Comm comm, int* indegree, int* outdegree, int* weighted) {
  return enter(__func__, comm, [&] {
    const DistributedGraph& graph = distributed_graph_of(comm);
    required(indegree, "indegree") = static_cast<int>(graph.incoming.ranks.size());
    required(outdegree, "outdegree") = static_cast<int>(graph.outgoing.ranks.size());
    required(weighted, "weighted") = graph.is_weighted;
  });
}

SLUICE_MPI(Dist_graph_neighbors)
(MPI_Comm comm, int source_room, int sources[], int source_weights[], int destination_room,
 int destinations[], int destination_weights[]) {
  return enter(__func__, comm, [&] {
    const DistributedGraph& graph = distributed_graph_of(comm);
    copy_out(graph.incoming, source_room, sources, source_weights);
    copy_out(graph.outgoing, destination_room, destinations, destination_weights);
  });
}

}  // namespace sluice::mpi
