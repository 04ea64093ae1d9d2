/* Graph topologies, and the neighbourhood collectives on them and on grids. */
#include "collective_helpers.h"

enum { kMostEdges = 1024 };

/* For each block of a receive buffer: who sends it, and from which block of its send buffer. */
typedef struct {
  int indegree, outdegree;
  int source[kMostEdges], sent_as[kMostEdges];
} Edges;

static int seed_of(int sender, int block) { return 2000 * sender + block + 1; }

/* The blocks are `count` apart, and in the opposite order if `reversed`. */
static void check_and_clear(int* got, const Edges* edges, int count, int reversed, int gathered) {
  for (int i = 0; i < edges->indegree; ++i) {
    const int* block = got + count * (reversed ? edges->indegree - 1 - i : i);
    if (edges->source[i] == MPI_PROC_NULL) {
      for (int at = 0; at < count; ++at) CHECK(block[at] == 0);
    } else {
      CHECK(is_numbered(block, count, seed_of(edges->source[i], gathered ? 0 : edges->sent_as[i])));
    }
  }
  memset(got, 0, sizeof(int) * count * edges->indegree);
}

static void exchange(MPI_Comm comm, const Edges* edges, int count, int nonblocking) {
  static int counts[kMostEdges], forwards[kMostEdges], backwards[kMostEdges];
  static MPI_Aint forward_bytes[kMostEdges], backward_bytes[kMostEdges];
  static MPI_Datatype types[kMostEdges];
  int* sent = malloc(sizeof(int) * (count * (edges->outdegree + 1) + 1));
  int* got = calloc(count * edges->indegree + 1, sizeof(int));
  for (int i = 0; i <= edges->outdegree; ++i) {
    int* block = numbered(count, seed_of(rank_in(comm), i));
    memcpy(sent + i * count, block, sizeof(int) * count);
    free(block);
  }
  for (int i = 0; i < kMostEdges; ++i) {
    counts[i] = count;
    types[i] = MPI_INT;
    forwards[i] = i * count;
    backwards[i] = (edges->indegree - 1 - i) * count;
    forward_bytes[i] = forwards[i] * (MPI_Aint)sizeof(int);
    backward_bytes[i] = backwards[i] * (MPI_Aint)sizeof(int);
  }
  EITHER(nonblocking, Neighbor_allgather, Ineighbor_allgather, sent, count, MPI_INT, got, count,
         MPI_INT, comm);
  check_and_clear(got, edges, count, 0, 1);
  EITHER(nonblocking, Neighbor_allgatherv, Ineighbor_allgatherv, sent, count, MPI_INT, got, counts,
         backwards, MPI_INT, comm);
  check_and_clear(got, edges, count, 1, 1);
  EITHER(nonblocking, Neighbor_alltoall, Ineighbor_alltoall, sent, count, MPI_INT, got, count,
         MPI_INT, comm);
  check_and_clear(got, edges, count, 0, 0);
  EITHER(nonblocking, Neighbor_alltoallv, Ineighbor_alltoallv, sent, counts, forwards, MPI_INT, got,
         counts, backwards, MPI_INT, comm);
  check_and_clear(got, edges, count, 1, 0);
  EITHER(nonblocking, Neighbor_alltoallw, Ineighbor_alltoallw, sent, counts, forward_bytes, types,
         got, counts, backward_bytes, types, comm);
  check_and_clear(got, edges, count, 1, 0);

  MPI_Request request;
  MPI_Neighbor_alltoall_init_c(sent, count, MPI_INT, got, count, MPI_INT, comm, MPI_INFO_NULL,
                               &request);
  for (int run = 0; run < 2; ++run) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    check_and_clear(got, edges, count, 0, 0);
  }
  MPI_Request_free(&request);
  free(sent);
  free(got);
}

/* The largest blocks need a rendezvous. */
static void exchange_and_free(MPI_Comm comm, const Edges* edges) {
  const int counts[] = {0, 3, 3000, 20000};
  for (int i = 0; i < LENGTH(counts); ++i) {
    exchange(comm, edges, counts[i], 0);
    exchange(comm, edges, counts[i], 1);
  }
  MPI_Comm_free(&comm);
}

static int topology_of(MPI_Comm comm) {
  int kind;
  MPI_Topo_test(comm, &kind);
  return kind;
}

/* What is sent downwards arrives from above, even if both neighbours are the same rank. */
static void on_grid(int dimensions, const int* sizes, const int* periodic) {
  MPI_Comm grid;
  MPI_Cart_create(WORLD, dimensions, sizes, periodic, 0, &grid);
  if (grid == MPI_COMM_NULL) return;
  Edges edges = {.indegree = 2 * dimensions, .outdegree = 2 * dimensions};
  for (int axis = 0; axis < dimensions; ++axis) {
    MPI_Cart_shift(grid, axis, 1, &edges.source[2 * axis], &edges.source[2 * axis + 1]);
    edges.sent_as[2 * axis] = 2 * axis + 1;
    edges.sent_as[2 * axis + 1] = 2 * axis;
  }
  exchange_and_free(grid, &edges);
}

static void grids(void) {
  on_grid(1, (int[]){size}, (int[]){1});
  on_grid(2, (int[]){size / 2, 2}, (int[]){0, 0});
  on_grid(4, (int[]){1, 2, size / 2, 1}, (int[]){1, 1, 1, 1});
}

/* A star round rank 0 with every edge doubled. The last rank is left out. */
static void graph(void) {
  const int nodes = size - 1;
  int index[kMostEdges], ends[kMostEdges], count = 0;
  for (int i = 0; i < 2 * (nodes - 1); ++i) ends[count++] = 1 + i % (nodes - 1);
  index[0] = count;
  for (int node = 1; node < nodes; ++node) {
    ends[count] = ends[count + 1] = 0;
    index[node] = count += 2;
  }
  int mapped;
  MPI_Comm original, star;
  MPI_Graph_map(WORLD, nodes, index, ends, &mapped);
  MPI_Graph_create(WORLD, nodes, index, ends, 1, &original);
  CHECK(mapped == (rank < nodes ? rank : MPI_UNDEFINED));
  CHECK((original == MPI_COMM_NULL) == (rank == nodes));
  if (original == MPI_COMM_NULL) return;
  MPI_Comm_dup(original, &star);
  MPI_Comm_free(&original);

  int got_nodes, got_count, got_index[kMostEdges], got_ends[kMostEdges];
  MPI_Graphdims_get(star, &got_nodes, &got_count);
  MPI_Graph_get(star, kMostEdges, kMostEdges, got_index, got_ends);
  CHECK(topology_of(star) == MPI_GRAPH && got_nodes == nodes && got_count == count);
  CHECK(memcmp(index, got_index, nodes * sizeof(int)) == 0);
  CHECK(memcmp(ends, got_ends, count * sizeof(int)) == 0);

  Edges edges;
  MPI_Graph_neighbors_count(star, rank, &edges.indegree);
  MPI_Graph_neighbors(star, rank, kMostEdges, edges.source);
  CHECK(edges.indegree == (rank == 0 ? 2 * (nodes - 1) : 2));
  edges.outdegree = edges.indegree;
  for (int i = 0; i < edges.indegree; ++i) {
    edges.sent_as[i] = rank == 0 ? i / (nodes - 1) : rank - 1 + i * (nodes - 1);
  }
  exchange_and_free(star, &edges);
}

/* Each rank has more edges than it keeps pending, and lists its sources in the opposite order to
   its destinations. Taken as they are listed, they would deadlock. */
static void many_parallel_edges(void) {
  enum { kEach = 70 };
  const int others[] = {right, rank, left};
  int destinations[3 * kEach];
  Edges edges = {.indegree = 3 * kEach, .outdegree = 3 * kEach};
  for (int i = 0; i < 3 * kEach; ++i) {
    destinations[i] = edges.source[i] = others[i / kEach];
    edges.sent_as[i] = (2 - i / kEach) * kEach + i % kEach;
  }
  MPI_Comm comm;
  MPI_Dist_graph_create_adjacent(WORLD, 3 * kEach, edges.source, MPI_UNWEIGHTED, 3 * kEach,
                                 destinations, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &comm);
  int indegree, outdegree, weighted;
  MPI_Dist_graph_neighbors_count(comm, &indegree, &outdegree, &weighted);
  CHECK(indegree == 3 * kEach && outdegree == 3 * kEach && !weighted);
  exchange(comm, &edges, 100, 1);
  exchange(comm, &edges, 17000, 0);
  MPI_Comm_free(&comm);
}

/* Ranks 1 and up form a chain, and rank 0, which is not in it, names all its edges. */
static void edges_named_by_another_rank(void) {
  int sources[kMostEdges], degrees[kMostEdges], destinations[kMostEdges], weights[kMostEdges];
  const int count = rank == 0 ? size - 2 : 0;
  for (int i = 0; i < count; ++i) {
    sources[i] = i + 1;
    degrees[i] = 1;
    destinations[i] = i + 2;
    weights[i] = 10 * sources[i];
  }
  MPI_Comm chain;
  MPI_Dist_graph_create(WORLD, count, sources, degrees, destinations,
                        count > 0 ? weights : MPI_WEIGHTS_EMPTY, MPI_INFO_NULL, 0, &chain);
  Edges edges = {0};
  int weighted, in_weight, next, out_weight;
  MPI_Dist_graph_neighbors_count(chain, &edges.indegree, &edges.outdegree, &weighted);
  CHECK(topology_of(chain) == MPI_DIST_GRAPH && weighted);
  CHECK(edges.indegree == (rank > 1) && edges.outdegree == (rank > 0 && rank < size - 1));
  MPI_Dist_graph_neighbors(chain, 1, edges.source, &in_weight, 1, &next, &out_weight);
  CHECK(edges.indegree == 0 || (edges.source[0] == rank - 1 && in_weight == 10 * (rank - 1)));
  CHECK(edges.outdegree == 0 || (next == rank + 1 && out_weight == 10 * rank));

  /* The head of the chain never waits for data, and so runs ahead into the others' pools. */
  for (int round = 0; round < 100; ++round) exchange(chain, &edges, 500, 0);
  exchange_and_free(chain, &edges);
}

static void errors(void) {
  MPI_Comm comm, ring;
  int value = 0, got[2];
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  CHECK_CLASS(MPI_ERR_TOPOLOGY, MPI_Neighbor_allgather(&value, 1, MPI_INT, got, 1, MPI_INT, comm));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Graph_create(comm, 1, (int[]){1}, (int[]){1}, 0, &ring));
  CHECK_CLASS(MPI_ERR_RANK, MPI_Dist_graph_create_adjacent(comm, 1, &size, &value, 0, NULL, &value,
                                                           MPI_INFO_NULL, 0, &ring));
  ring = WORLD;
  CHECK_CLASS(MPI_ERR_ARG, MPI_Cart_create(comm, 1, (int[]){size + 1}, &value, 0, &ring));
  CHECK(ring == MPI_COMM_NULL);
  MPI_Cart_create(comm, 1, &size, (int[]){1}, 0, &ring);
  CHECK_CLASS(MPI_ERR_TOPOLOGY, MPI_Graphdims_get(ring, &value, &value));
  CHECK_CLASS(MPI_ERR_BUFFER,
              MPI_Neighbor_allgather(MPI_IN_PLACE, 1, MPI_INT, got, 1, MPI_INT, ring));
  CHECK_CLASS(MPI_ERR_TRUNCATE, MPI_Neighbor_allgather(&value, 1, MPI_INT, got, 0, MPI_INT, ring));
  MPI_Comm_free(&ring);
  MPI_Comm_free(&comm);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(grids);
  RUN(graph);
  RUN(many_parallel_edges);
  RUN(edges_named_by_another_rank);
  RUN(errors);
  return MPI_Finalize();
}
