#include "fortran/buffer_use.h"

namespace sluice::fortran {
namespace {

bool is_inter(MPI_Comm comm) {
  int flag = 0;
  PMPI_Comm_test_inter(comm, &flag);
  return flag != 0;
}

struct Degrees {
  int in = 0;
  int out = 0;
};

Degrees degrees_in(MPI_Comm comm) {
  int topology = MPI_UNDEFINED;
  PMPI_Topo_test(comm, &topology);
  Degrees degrees;
  if (topology == MPI_CART) {
    PMPI_Cartdim_get(comm, &degrees.in);
    degrees.out = degrees.in *= 2;
  } else if (topology == MPI_GRAPH) {
    PMPI_Graph_neighbors_count(comm, own_rank(comm), &degrees.in);
    degrees.out = degrees.in;
  } else if (topology == MPI_DIST_GRAPH) {
    int is_weighted = 0;
    PMPI_Dist_graph_neighbors_count(comm, &degrees.in, &degrees.out, &is_weighted);
  }
  return degrees;
}

}  // namespace

bool is_root(MPI_Comm comm, int root) {
  return root == (is_inter(comm) ? MPI_ROOT : own_rank(comm));
}

int own_rank(MPI_Comm comm) {
  int rank = 0;
  PMPI_Comm_rank(comm, &rank);
  return rank;
}

int own_group_size(MPI_Comm comm) {
  int size = 0;
  PMPI_Comm_size(comm, &size);
  return size;
}

int peers(MPI_Comm comm) {
  if (!is_inter(comm)) return own_group_size(comm);
  int size = 0;
  PMPI_Comm_remote_size(comm, &size);
  return size;
}

int sources(MPI_Comm comm) { return degrees_in(comm).in; }
int destinations(MPI_Comm comm) { return degrees_in(comm).out; }

}  // namespace sluice::fortran
