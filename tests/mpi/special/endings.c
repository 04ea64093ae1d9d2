/* Jobs that end badly, in the way that the argument names. test_library.py judges the output. */
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include "../check.h"

#define CHECK_FATAL(call) CHECK(is_job_fatal(call))

static int is_job_fatal(int code) {
  return class_of(code) == MPI_ERR_OTHER && text_has(code, "job-fatal error: ");
}

/* The world keeps its fatal handler, so an error that goes there by mistake ends the test. */
static void every_call_fails_after_a_crash(void) {
  int value = 0, flag = 0, index;
  MPI_Comm comm, copy;
  MPI_Request pending, complete, persistent, unused;
  MPI_Message message;
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  MPI_Irecv(&value, 1, MPI_INT, 0, 1, comm, &pending);
  MPI_Isend(&value, 1, MPI_INT, MPI_PROC_NULL, 0, comm, &complete);
  MPI_Send_init(&value, 1, MPI_INT, MPI_PROC_NULL, 0, comm, &persistent);
  if (rank == 0) {
    for (int i = 1; i < size; ++i) MPI_Recv(NULL, 0, MPI_INT, i, 0, comm, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Send(NULL, 0, MPI_INT, 0, 0, comm);
  CHECK_FATAL(MPI_Wait(&pending, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Test(&pending, &flag, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Wait(&complete, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Testany(1, &complete, &index, &flag, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Waitall(1, &complete, MPI_STATUSES_IGNORE));
  CHECK_FATAL(MPI_Start(&persistent));
  CHECK_FATAL(MPI_Send(&value, 1, MPI_INT, MPI_PROC_NULL, 0, comm));
  CHECK_FATAL(MPI_Isend(&value, 1, MPI_INT, rank, 0, comm, &unused));
  CHECK_FATAL(MPI_Iprobe(MPI_ANY_SOURCE, 0, comm, &flag, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Mprobe(MPI_PROC_NULL, 0, comm, &message, MPI_STATUS_IGNORE));
  CHECK_FATAL(MPI_Barrier(comm));
  CHECK_FATAL(MPI_Comm_dup(comm, &copy));
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK_FATAL(MPI_Finalize());
  printf("every call failed\n");
}

/* Like a thread that waits in fgets for input that never comes. */
static void* hold_the_input(void* held) {
  flockfile(stdin);
  pthread_barrier_wait(held);
  for (;;) pause();
  return NULL;
}

static void abort_while_another_thread_reads(void) {
  pthread_t reader;
  pthread_barrier_t held;
  pthread_barrier_init(&held, NULL, 2);
  pthread_create(&reader, NULL, hold_the_input, &held);
  pthread_barrier_wait(&held);
  MPI_Abort(WORLD, 42);
}

int main(int argc, char** argv) {
  const char* ending = argc > 1 ? argv[1] : "";
  if (strcmp(ending, "early") == 0) MPI_Comm_rank(WORLD, &rank);
  start_test(MPI_THREAD_SINGLE);
  if (strcmp(ending, "returned") == 0) {
    every_call_fails_after_a_crash();
    return 0;
  }
  printf("left in the buffer"); /* a whole line would be written at once */
  if (rank != 1) MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
  for (int i = 1; i < size && rank == 1; ++i) {
    MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
  }
  if (rank == 1 && strcmp(ending, "abort") == 0) MPI_Abort(WORLD, 42);
  if (rank == 1 && strcmp(ending, "abort-reading") == 0) abort_while_another_thread_reads();
  if (rank == 1 && strcmp(ending, "bad-rank") == 0) MPI_Send(NULL, 0, MPI_INT, 99, 0, WORLD);
  MPI_Barrier(WORLD);
  printf("went on\n");
  return MPI_Finalize();
}
