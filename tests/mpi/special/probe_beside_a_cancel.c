/* Past a full pool, a probe's answer holds although its sender cancels a later send of that tag. */
#include <unistd.h>

#include "../check.h"

enum { FILLER, TRACE };
enum { PROBED = 1, OTHER = 2, FILLERS = 30, BYTES = 4000 };
static char filler[BYTES];

/* The sender's traces follow into the pool. */
static void make_room_for(int sender) {
  for (int each = 0; each < FILLERS; ++each) {
    MPI_Recv(filler, BYTES, MPI_BYTE, sender, FILLER, WORLD, MPI_STATUS_IGNORE);
  }
  usleep(200000);
}

int main(void) {
  int source, cancelled;
  MPI_Request sends[FILLERS + 1], later;
  MPI_Status status;
  start_test(MPI_THREAD_SINGLE);
  const int is_sender = rank == PROBED || rank == OTHER;
  for (int each = 0; is_sender && each < FILLERS; ++each) {
    MPI_Isend(filler, BYTES, MPI_BYTE, 0, FILLER, WORLD, &sends[each]);
  }
  if (rank == PROBED) {
    MPI_Isend(&rank, 1, MPI_INT, 0, TRACE, WORLD, &sends[FILLERS]);
    MPI_Isend(&size, 1, MPI_INT, 0, TRACE, WORLD, &later);
  }
  if (rank == 0) MPI_Probe(MPI_ANY_SOURCE, TRACE, WORLD, &status);
  MPI_Barrier(WORLD);
  if (rank == OTHER) MPI_Isend(&rank, 1, MPI_INT, 0, TRACE, WORLD, &sends[FILLERS]);
  MPI_Barrier(WORLD);
  if (rank == 0) make_room_for(OTHER), make_room_for(PROBED);
  MPI_Barrier(WORLD);
  if (rank == PROBED) {
    MPI_Cancel(&later);
    MPI_Wait(&later, &status);
    MPI_Test_cancelled(&status, &cancelled);
    CHECK(cancelled);
  }
  MPI_Barrier(WORLD);
  for (int expected = PROBED; rank == 0 && expected <= OTHER; ++expected) {
    MPI_Recv(&source, 1, MPI_INT, MPI_ANY_SOURCE, TRACE, WORLD, &status);
    CHECK(source == expected);
  }
  for (int each = 0; is_sender && each <= FILLERS; ++each) MPI_Wait(&sends[each], &status);
  return MPI_Finalize();
}
