/* Preloaded into a program that we cannot change, this makes it overflow a pool of 16 KiB.

   Whether a message arrives before its receive is posted is normally a race. So MPI_Recv probes
   first, which makes the message an unexpected one. Once that has happened to an eager message that
   is larger than the pool, an overflow is certain, and the rank goes back to plain receives. */
#include <mpi.h>
#include <stdio.h>

enum { kPoolBytes = 16 << 10, kLargestEagerBytes = 64 << 10 };

int MPI_Recv(void* buffer, int count, MPI_Datatype type, int source, int tag, MPI_Comm comm,
             MPI_Status* status) {
  static int has_overflowed;
  int type_bytes;
  PMPI_Type_size(type, &type_bytes);
  if (!has_overflowed && (long)count * type_bytes > kPoolBytes) {
    MPI_Status probed;
    int bytes;
    PMPI_Probe(source, tag, comm, &probed);
    PMPI_Get_count(&probed, MPI_BYTE, &bytes);
    has_overflowed = bytes > kPoolBytes && bytes <= kLargestEagerBytes;
    if (has_overflowed) fputs("a receive was late for a message that exceeds the pool\n", stderr);
  }
  return PMPI_Recv(buffer, count, type, source, tag, comm, status);
}
