/* Past a full pool, a pending receive may take a probed message, and only its sender can tell. That
   one is paused. The nonblocking calls return all the same, and the receives match in order. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include "../check.h"

enum { HEADER, TRACE, OTHER, MARKER };
enum { PAUSED = 1, BYSTANDER = 2 };
enum { FILLERS = 20, INTS = 2000, TRACES = 4, CROWD = 8000 };
static MPI_Comm fillers;
static int filler[INTS], received[1 + TRACES][INTS];
static MPI_Request requests[1 + TRACES];

static void pause_process(int pid) {
  char path[64], state = 0;
  snprintf(path, sizeof path, "/proc/%d/stat", pid);
  CHECK(kill(pid, SIGSTOP) == 0);
  while (state != 'T') {
    usleep(10000);
    FILE* stat = fopen(path, "r");
    CHECK(stat && fscanf(stat, "%*d %*s %c", &state) == 1);
    fclose(stat);
  }
}

static void* start_second_trace(void* unused) {
  MPI_Recv_init(received[2], INTS, MPI_INT, MPI_ANY_SOURCE, TRACE, WORLD, &requests[2]);
  MPI_Start(&requests[2]);
  return unused;
}

static void start_receives(void) {
  int flag, unused;
  pthread_t thread;
  MPI_Message message;
  MPI_Request withdrawn;
  MPI_Status status;
  MPI_Irecv(received[0], INTS, MPI_INT, PAUSED, MPI_ANY_TAG, WORLD, &requests[0]);
  MPI_Improbe(MPI_ANY_SOURCE, TRACE, WORLD, &flag, &message, &status);
  CHECK(!flag);
  MPI_Irecv(received[1], INTS, MPI_INT, MPI_ANY_SOURCE, TRACE, WORLD, &requests[1]);
  MPI_Irecv(&unused, 1, MPI_INT, MPI_ANY_SOURCE, TRACE, WORLD, &withdrawn);
  CHECK(pthread_create(&thread, NULL, start_second_trace, NULL) == 0);
  pthread_join(thread, NULL);
  MPI_Irecv(received[3], INTS, MPI_INT, PAUSED, TRACE, WORLD, &requests[3]);
  MPI_Irecv(received[4], INTS, MPI_INT, PAUSED, MPI_ANY_TAG, WORLD, &requests[4]);
  MPI_Cancel(&withdrawn);
  MPI_Wait(&withdrawn, &status);
  MPI_Test_cancelled(&status, &flag);
  CHECK(flag);
}

/* The second half overlaps none of the first. Starting them must not take the cube of their number.
 */
static void start_and_cancel_a_crowd(void) {
  static MPI_Request crowd[CROWD];
  for (int each = 0; each < CROWD; ++each) {
    const int source = each < CROWD / 2 ? PAUSED : BYSTANDER;
    const int tag = each < CROWD / 2 ? TRACE : each == CROWD / 2 ? MPI_ANY_TAG : MARKER;
    MPI_Irecv(NULL, 0, MPI_INT, source, tag, WORLD, &crowd[each]);
  }
  for (int each = 0; each < CROWD; ++each) MPI_Cancel(&crowd[each]);
  for (int each = 0; each < CROWD; ++each) MPI_Wait(&crowd[each], MPI_STATUS_IGNORE);
}

static void collect(void) {
  int pid, flag;
  MPI_Status status;
  MPI_Recv(&pid, 1, MPI_INT, PAUSED, MARKER, fillers, &status);
  MPI_Probe(MPI_ANY_SOURCE, TRACE, WORLD, &status);
  pause_process(pid);
  start_receives();
  start_and_cancel_a_crowd();
  MPI_Sendrecv(NULL, 0, MPI_INT, BYSTANDER, OTHER, NULL, 0, MPI_INT, BYSTANDER, OTHER, WORLD,
               &status);
  MPI_Test(&requests[1], &flag, &status);
  CHECK(!flag);
  CHECK(kill(pid, SIGCONT) == 0);
  for (int each = 0; each <= TRACES; ++each) {
    MPI_Wait(&requests[each], &status);
    CHECK(is_numbered(received[each], INTS, each));
  }
  MPI_Request_free(&requests[2]);
  for (int each = 0; each < FILLERS; ++each) {
    MPI_Recv(filler, INTS, MPI_INT, PAUSED, OTHER, fillers, &status);
  }
}

static void send_all(void) {
  const int pid = getpid();
  for (int each = 0; each < FILLERS; ++each) MPI_Send(filler, INTS, MPI_INT, 0, OTHER, fillers);
  for (int each = 0; each <= TRACES; ++each) {
    int* data = numbered(INTS, each);
    MPI_Send(data, INTS, MPI_INT, 0, each == 0 ? HEADER : TRACE, WORLD);
    free(data);
  }
  MPI_Send(&pid, 1, MPI_INT, 0, MARKER, fillers);
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  MPI_Comm_dup(WORLD, &fillers);
  if (rank == 0) collect();
  if (rank == PAUSED) send_all();
  if (rank == BYSTANDER) {
    MPI_Recv(NULL, 0, MPI_INT, 0, OTHER, WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 0, OTHER, WORLD);
  }
  MPI_Barrier(WORLD);
  return MPI_Finalize();
}
