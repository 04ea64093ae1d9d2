/* Past a full pool, a probe's answer holds although another receive of that sender is pending. */
#include "../check.h"

enum { HEADER, TRACE, MARKER };
enum { RECV, IRECV, PERSISTENT, SENDRECV, MPROBE, WAYS };
enum { ROUNDS = 50, FILLERS = 20, BYTES = 8000 };
static char header[BYTES], trace[BYTES];

static int source_of_next_trace(int way) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message;
  MPI_Status status;
  if (way == RECV) MPI_Recv(trace, BYTES, MPI_BYTE, MPI_ANY_SOURCE, TRACE, WORLD, &status);
  if (way == IRECV) MPI_Irecv(trace, BYTES, MPI_BYTE, MPI_ANY_SOURCE, TRACE, WORLD, &request);
  if (way == PERSISTENT) {
    MPI_Recv_init(trace, BYTES, MPI_BYTE, MPI_ANY_SOURCE, TRACE, WORLD, &request);
    MPI_Start(&request);
  }
  if (way == SENDRECV) {
    MPI_Sendrecv(NULL, 0, MPI_BYTE, MPI_PROC_NULL, 0, trace, BYTES, MPI_BYTE, MPI_ANY_SOURCE, TRACE,
                 WORLD, &status);
  }
  if (way == MPROBE) {
    MPI_Mprobe(MPI_ANY_SOURCE, TRACE, WORLD, &message, &status);
    MPI_Imrecv(trace, BYTES, MPI_BYTE, &message, &request);
  }
  if (request != MPI_REQUEST_NULL) MPI_Wait(&request, &status);
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  return status.MPI_SOURCE;
}

static void collect(MPI_Comm fillers) {
  for (int other = 1; other < size; ++other) {
    MPI_Recv(NULL, 0, MPI_BYTE, other, MARKER, fillers, MPI_STATUS_IGNORE);
  }
  for (int round = 0; round < ROUNDS * (size - 1); ++round) {
    MPI_Status probed, first;
    MPI_Request pending;
    MPI_Probe(MPI_ANY_SOURCE, TRACE, WORLD, &probed);
    MPI_Irecv(header, BYTES, MPI_BYTE, probed.MPI_SOURCE, MPI_ANY_TAG, WORLD, &pending);
    CHECK(source_of_next_trace(round % WAYS) == probed.MPI_SOURCE);
    MPI_Wait(&pending, &first);
    CHECK(first.MPI_TAG == HEADER);
  }
  /* Here the pending receive takes the probed message itself, so the next is open to all senders.
   */
  for (int left_over = FILLERS * (size - 1); left_over > 0; left_over -= 2) {
    MPI_Request pending;
    MPI_Probe(MPI_ANY_SOURCE, TRACE, fillers, MPI_STATUS_IGNORE);
    MPI_Irecv(header, BYTES, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, fillers, &pending);
    MPI_Recv(trace, BYTES, MPI_BYTE, MPI_ANY_SOURCE, TRACE, fillers, MPI_STATUS_IGNORE);
    MPI_Wait(&pending, MPI_STATUS_IGNORE);
  }
}

int main(void) {
  MPI_Comm fillers;
  start_test(MPI_THREAD_SINGLE);
  MPI_Comm_dup(WORLD, &fillers);
  if (rank == 0) return collect(fillers), MPI_Finalize();
  for (int i = 0; i < FILLERS; ++i) MPI_Send(trace, BYTES, MPI_BYTE, 0, TRACE, fillers);
  for (int round = 0; round < ROUNDS; ++round) {
    MPI_Send(header, 240, MPI_BYTE, 0, HEADER, WORLD);
    MPI_Send(trace, BYTES, MPI_BYTE, 0, TRACE, WORLD);
  }
  MPI_Send(NULL, 0, MPI_BYTE, 0, MARKER, fillers);
  return MPI_Finalize();
}
