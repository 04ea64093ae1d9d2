/* Two ranks for the tests of how an agent watches them. The first argument says what they do. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank;
static const char* mode;

static int is(const char* name) { return strcmp(mode, name) == 0; }

static void await_go(void) {
  while (access("go", F_OK) != 0) usleep(20000);
}

/* At the chosen stage rank 1 gives its pid, and the rank `holder` waits for the file "go". */
static void pass(const char* stage, int holder) {
  if (!is(stage)) return;
  if (rank == 1) printf("victim %d\n", (int)getpid());
  if (rank == holder) await_go();
}

/* Rank 0 first awaits a marker, behind 100 messages that overflow a small pool. */
static void overflow(void) {
  static char message[8000];
  enum { kCount = 100, kMarker = 1 };
  if (rank == 1) {
    for (int i = 0; i < kCount; ++i)
      MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    MPI_Send(NULL, 0, MPI_BYTE, 0, kMarker, MPI_COMM_WORLD);
    return;
  }
  MPI_Recv(NULL, 0, MPI_BYTE, 1, kMarker, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int i = 0; i < kCount; ++i)
    MPI_Recv(message, sizeof message, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* The library's threads have had work to do by then. */
static void allocate(size_t mib) {
  static char out[8000], in[8000];
  MPI_Request request;
  MPI_Issend(out, sizeof out, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, &request);
  usleep(600000);
  MPI_Recv(in, sizeof in, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  void* volatile data = malloc(mib << 20);
  if (data == NULL) MPI_Abort(MPI_COMM_WORLD, 3);
  free(data);
}

static void finish(void) {
  MPI_Barrier(MPI_COMM_WORLD);
  pass("in-finalize", 0);
  MPI_Finalize();
  pass("after-finalize", 1);
  printf("finished %d\n", rank);
}

static void* take_over(void* unused) {
  sleep(5);
  if (is("thread-takes-over")) finish();
  return unused;
}

static void leave_first_thread(void) {
  FILE* notes = fopen("notes", "w");
  fputs("unflushed", notes);
  if (is("exit-handler-finalizes")) atexit(finish);
  pthread_t thread;
  if (strstr(mode, "thread")) pthread_create(&thread, NULL, take_over, NULL);
  pthread_exit(NULL);
}

int main(int argc, char** argv) {
  mode = argv[1];
  rank = atoi(getenv("PMI_RANK"));
  pass("before-init", 1);
  pass("in-init", 0);
  int provided = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  pass("running", 1);
  if (is("running") && argc > 2) overflow();
  if (is("allocate")) allocate(atoi(argv[2]));
  const int leaves = is("leaves") || is("second-thread-leaves") || is("thread-takes-over") ||
                     is("exit-handler-finalizes");
  if (leaves && rank == 1) leave_first_thread();
  finish();
  return 0;
}
