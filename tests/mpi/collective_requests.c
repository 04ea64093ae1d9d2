/* Nonblocking collectives among other traffic, and collectives that run ahead of a slow rank. */
#include <pthread.h>
#include <unistd.h>

#include "check.h"

static void test_many_pending_and_waited_for_in_any_order(void) {
  enum { kPending = 600 };
  MPI_Request requests[kPending];
  int values[kPending];
  for (int i = 0; i < kPending; ++i) {
    values[i] = rank + i;
    if (i % 2) {
      MPI_Ibcast(&values[i], 1, MPI_INT, i % size, WORLD, &requests[i]);
    } else {
      MPI_Iallreduce(MPI_IN_PLACE, &values[i], 1, MPI_INT, MPI_MAX, WORLD, &requests[i]);
    }
    if (i % 250 == 0) MPI_Barrier(WORLD);
  }
  for (int step = 0; step < kPending; ++step) {
    const int i = rank % 2 ? step : kPending - 1 - step;
    MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    CHECK(values[i] == i + (i % 2 ? i % size : size - 1));
  }
}

static void test_two_communicators_in_different_orders(void) {
  MPI_Comm comms[2] = {WORLD};
  MPI_Comm_dup(WORLD, &comms[1]);
  MPI_Request requests[2];
  int sums[2] = {1, 2};
  for (int step = 0; step < 2; ++step) {
    const int i = (rank + step) % 2;
    MPI_Iallreduce(MPI_IN_PLACE, &sums[i], 1, MPI_INT, MPI_SUM, comms[i], &requests[i]);
  }
  MPI_Comm_free(&comms[1]);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  CHECK(sums[0] == size && sums[1] == 2 * size);
}

/* The last rank enters only when it has heard that the others' barrier is still pending. */
static void test_barrier_waits_for_all(void) {
  MPI_Request request;
  if (rank == size - 1) {
    for (int heard = 1; heard < size; ++heard) {
      MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, MPI_STATUS_IGNORE);
    }
  }
  MPI_Ibarrier(WORLD, &request);
  int done = 0;
  if (rank != size - 1) {
    for (int attempt = 0; attempt < 50; ++attempt) {
      MPI_Test(&request, &done, MPI_STATUS_IGNORE);
      CHECK(!done);
    }
    MPI_Send(NULL, 0, MPI_INT, size - 1, 0, WORLD);
  }
  while (!done) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
}

static pthread_t main_thread;

static void add_every_other(void* in, void* in_out, int* count, MPI_Datatype* type) {
  (void)type;
  CHECK(pthread_equal(pthread_self(), main_thread));
  for (int i = 0; i < *count; ++i) ((int*)in_out)[2 * i] += ((int*)in)[2 * i];
}

/* The operation also stays on the program's thread, although data arrives while that sleeps. */
static void test_type_and_operation_freed_while_pending(void) {
  MPI_Datatype spaced;
  MPI_Op op;
  MPI_Request request;
  int sums[4] = {1, rank, 2, rank};
  main_thread = pthread_self();
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
  MPI_Type_commit(&spaced);
  MPI_Op_create(add_every_other, 1, &op);
  if (rank == 1) usleep(20000);
  MPI_Iallreduce(MPI_IN_PLACE, sums, 2, spaced, op, WORLD, &request);
  MPI_Type_free(&spaced);
  MPI_Op_free(&op);
  usleep(60000);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(sums[0] == size && sums[1] == rank && sums[2] == 2 * size && sums[3] == rank);
}

/* Every rank but the last is busy in a receive that only the finished collective lets through. */
static void test_progress_during_other_calls(void) {
  MPI_Request request;
  int sum = 1;
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, WORLD, &request);
  if (rank < size - 1) MPI_Recv(NULL, 0, MPI_INT, rank + 1, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank > 0) MPI_Send(NULL, 0, MPI_INT, rank - 1, 0, WORLD);
  CHECK(sum == size);
}

static void test_streams_to_a_late_rank(void) {
  enum { kCalls = 2000, kCount = 500 };
  int data[kCount] = {0};
  if (rank == size - 1) usleep(100000);
  for (int call = 0; call < kCalls; ++call) {
    data[kCount - 1] = rank == 0 ? call : -1;
    MPI_Bcast(data, kCount, MPI_INT, 0, WORLD);
    CHECK(data[kCount - 1] == call);
  }
  if (rank == 0) usleep(100000);
  for (int call = 0; call < kCalls; ++call) {
    int sums[kCount];
    data[0] = call;
    MPI_Reduce(data, sums, kCount, MPI_INT, MPI_SUM, 0, WORLD);
    CHECK(rank != 0 || sums[0] == call * size);
  }
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  test_many_pending_and_waited_for_in_any_order();
  test_two_communicators_in_different_orders();
  test_barrier_waits_for_all();
  test_type_and_operation_freed_while_pending();
  test_progress_during_other_calls();
  test_streams_to_a_late_rank();
  MPI_Finalize();
  return 0;
}
