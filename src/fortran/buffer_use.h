// Which buffers a collective call uses on this rank. The program may do as it likes with the
// others. The communicator must exist.
#pragma once

#include <mpi.h>

#include <algorithm>
#include <numeric>

namespace sluice::fortran {

bool is_root(MPI_Comm comm, int root);
int own_rank(MPI_Comm comm);
int own_group_size(MPI_Comm comm);

// How many blocks a buffer has.
int peers(MPI_Comm comm);
int sources(MPI_Comm comm);
int destinations(MPI_Comm comm);

template <class Count>
bool any_data(const Count* counts, int blocks) {
  return std::any_of(counts, counts + blocks, [](Count count) { return count != 0; });
}

template <class Count>
MPI_Count sum_of(const Count* counts, int blocks) {
  return std::accumulate(counts, counts + blocks, MPI_Count{0});
}

// How many items reach from a buffer's address to the end of its last block. It is 0 if a block
// begins before that address.
template <class Count, class Displacement>
MPI_Count end_of(const Count* counts, const Displacement* displacements, int blocks) {
  MPI_Count end = 0;
  for (int block = 0; block < blocks; ++block) {
    if (counts[block] <= 0) continue;
    if (displacements[block] < 0) return 0;
    end = std::max(end, MPI_Count{displacements[block]} + counts[block]);
  }
  return end;
}

}  // namespace sluice::fortran
