/* What the library does while the program computes must not differ from doing it in a call. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <unistd.h>

#include "check.h"

enum { kBytes = 65536 };
static int* page;
static atomic_int faults;

static void unprotect(int number) {
  (void)number;
  mprotect(page, kBytes, PROT_READ | PROT_WRITE);
  ++faults;
}

/* Incremental checkpoints find the pages that have changed in this way. */
static void test_a_fault_in_a_buffer_reaches_the_programs_handler(void) {
  struct sigaction handler = {.sa_handler = unprotect}, before;
  MPI_Request request;
  page = mmap(NULL, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaction(SIGSEGV, &handler, &before);
  if (rank == 0) {
    MPI_Irecv(page, 1, MPI_INT, 1, 0, WORLD, &request);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
    usleep(300000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(*page == 1 && faults == 1);
  } else if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    usleep(20000);
    /* With a gap in the type, the receiver copies, and cannot leave that to the kernel. */
    MPI_Datatype spaced;
    MPI_Type_create_resized(MPI_INT, 0, 8, &spaced);
    MPI_Type_commit(&spaced);
    MPI_Ssend(&rank, 1, spaced, 0, 0, WORLD);
    MPI_Type_free(&spaced);
  }
  sigaction(SIGSEGV, &before, NULL);
  munmap(page, kBytes);
}

/* The program's own thread has its stack, its locale, its signal mask and its thread-local data. */
static pthread_t main_thread;

static void add_on_the_main_thread(void* in, void* in_out, int* count, MPI_Datatype* type) {
  CHECK(*type == MPI_INT && pthread_equal(pthread_self(), main_thread));
  for (int i = 0; i < *count; ++i) ((int*)in_out)[i] += ((int*)in)[i];
}

static void test_a_users_operation_runs_on_the_programs_thread(void) {
  const int one = 1;
  int sum = 0;
  MPI_Op op;
  MPI_Request request;
  main_thread = pthread_self();
  MPI_Op_create(add_on_the_main_thread, 1, &op);
  if (rank == 1) usleep(20000);
  MPI_Iallreduce(&one, &sum, 1, MPI_INT, op, WORLD, &request);
  usleep(100000);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(sum == size);
  MPI_Op_free(&op);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_a_fault_in_a_buffer_reaches_the_programs_handler);
  RUN(test_a_users_operation_runs_on_the_programs_thread);
  MPI_Finalize();
  return 0;
}
