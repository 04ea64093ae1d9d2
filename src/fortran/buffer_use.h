// Which buffers a collective call uses on this rank. The program may do as it likes with the
// others. These are for a call that has succeeded, and so has valid arguments.
#pragma once

#include <mpi.h>

#include <algorithm>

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

}  // namespace sluice::fortran
