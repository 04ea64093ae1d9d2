// Declares a ring with MPI_Dist_graph_create. Each rank names an edge on the far side of it.
#include "program.h"

using namespace sluice_test;

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int source = (Rank() + Size() / 3) % Size();
  const int destination = (source + 1) % Size();
  const int degree = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &source, &degree, &destination, &source, MPI_INFO_NULL,
                        0, &ring);
  int previous = -1, weight_in = -1, next = -1, weight_out = -1;
  MPI_Dist_graph_neighbors(ring, 1, &previous, &weight_in, 1, &next, &weight_out);
  EXPECT((previous + 1) % Size() == Rank() && weight_in == previous);
  EXPECT(next == (Rank() + 1) % Size() && weight_out == Rank());
  MPI_Comm_free(&ring);
  return Finish();
}
