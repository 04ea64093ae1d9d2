// Rank 0 flushes a buffered send that nobody receives, and rank 1 waits for another tag. With an
// argument it flushes by a request.
#include <mpi.h>
static char data[1000000], room[2000000];
int main(int argc, char** argv) {
  int me;
  MPI_Request request;
  MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &me);
  if (me) return MPI_Recv(data, 8, MPI_BYTE, 0, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Buffer_attach(room, sizeof room);
  MPI_Bsend(data, sizeof data, MPI_BYTE, 1, 1, MPI_COMM_WORLD);
  if (argc == 1) return MPI_Buffer_flush();
  MPI_Buffer_iflush(&request);
  return MPI_Wait(&request, MPI_STATUS_IGNORE);
}
