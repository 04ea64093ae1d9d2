// A failure that many ranks meet at once, such as a full disk, should be reported once.
#pragma once

#include <mpi.h>

#include <climits>
#include <stdexcept>
#include <string>

namespace rtm {

// All ranks call this together, each with its own trouble or an empty text. If there is any, the
// first rank that has some throws it, and the others wait for that rank's MPI_Abort.
inline void stop_on_any(const std::string& trouble) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int first = trouble.empty() ? INT_MAX : rank;
  MPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  if (first == rank) throw std::runtime_error(trouble);
  if (first != INT_MAX) MPI_Barrier(MPI_COMM_WORLD);
}

}  // namespace rtm
