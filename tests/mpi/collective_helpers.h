/* Shared by the tests of collectives. */
#pragma once

#include "check.h"

static inline int rank_in(MPI_Comm comm) {
  int result;
  MPI_Comm_rank(comm, &result);
  return result;
}

static inline int size_of(MPI_Comm comm) {
  int result;
  MPI_Comm_size(comm, &result);
  return result;
}

/* Calls a collective, or its nonblocking twin and then waits. */
#define EITHER(nonblocking, name, twin, ...)        \
  do {                                              \
    MPI_Request either_request = MPI_REQUEST_NULL;  \
    if (nonblocking) {                              \
      MPI_##twin(__VA_ARGS__, &either_request);     \
      MPI_Wait(&either_request, MPI_STATUS_IGNORE); \
    } else {                                        \
      MPI_##name(__VA_ARGS__);                      \
    }                                               \
  } while (0)

/* Runs a test on the world, on its two halves dealt in turn and reversed, and on each rank alone.
 */
static inline void on_several_communicators(void (*test)(MPI_Comm)) {
  MPI_Comm half;
  MPI_Comm_split(WORLD, rank % 2, -rank, &half);
  test(WORLD);
  test(half);
  test(MPI_COMM_SELF);
  MPI_Comm_free(&half);
}
