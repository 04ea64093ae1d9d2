// Rank 0 prints where each rank lies in a grid of 4 by 4. The argument is `reorder`. Any further
// ranks are left out.
#include "../check.h"

int main(int argc, char** argv) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(argc == 2 && size >= 16);
  const int sizes[] = {4, 4}, periodic[] = {1, 0}, reorder = atoi(argv[1]);
  MPI_Comm grid;
  int mapped, own, all[16], around[4] = {-1, -1, -1, -1}, expected[4];
  MPI_Cart_create(WORLD, 2, sizes, periodic, reorder, &grid);
  MPI_Cart_map(WORLD, 2, sizes, periodic, &mapped);
  CHECK((grid == MPI_COMM_NULL) == (rank >= 16) && (mapped == MPI_UNDEFINED) == (rank >= 16));
  if (grid == MPI_COMM_NULL) return MPI_Finalize();
  MPI_Comm_rank(grid, &own);
  CHECK(own == (reorder ? mapped : rank));
  MPI_Neighbor_allgather(&own, 1, MPI_INT, around, 1, MPI_INT, grid);
  for (int axis = 0; axis < 2; ++axis)
    MPI_Cart_shift(grid, axis, 1, &expected[2 * axis], &expected[2 * axis + 1]);
  for (int i = 0; i < 4; ++i) CHECK(around[i] == (expected[i] == MPI_PROC_NULL ? -1 : expected[i]));
  MPI_Allgather(&rank, 1, MPI_INT, all, 1, MPI_INT, grid);
  for (int i = 0; rank == 0 && i < 16; ++i) printf("%d\n", all[i]);
  return MPI_Finalize();
}
