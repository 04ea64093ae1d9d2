/* Under MPI_THREAD_SERIALIZED, one thread may finish what another began, even after that has ended.
   The other programs here use the other three levels. */
#include <pthread.h>

#include "check.h"

enum { kCount = 100000 };
static int *out, *in, sum;
static MPI_Request requests[3];

static void* begin(void* unused) {
  int is_main = 1;
  MPI_Is_thread_main(&is_main);
  CHECK(!is_main);
  MPI_Irecv(in, kCount, MPI_INT, left, 0, WORLD, &requests[0]);
  MPI_Isend(out, kCount, MPI_INT, right, 0, WORLD, &requests[1]);
  MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD, &requests[2]);
  return unused;
}

static void* finish(void* unused) {
  MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE);
  CHECK(is_numbered(in, kCount, left) && sum == size * (size - 1) / 2);
  return unused;
}

static void on_a_new_thread(void* (*work)(void*)) {
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, work, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

int main(void) {
  start_test(MPI_THREAD_SERIALIZED);
  out = numbered(kCount, rank);
  for (int round = 0; round < 10; ++round) {
    in = numbered(kCount, -1);
    sum = -1;
    on_a_new_thread(begin);
    on_a_new_thread(finish);
    free(in);
  }
  free(out);
  return MPI_Finalize();
}
