/* What is special to persistent collectives. collective_forms.c checks the result of each kind. */
#include <malloc.h>
#include <unistd.h>

#include "check.h"

/* Every rank starts them in an order of its own, with other collectives in between. */
static void start_in_different_orders(int count) {
  enum { kMany = 24 };
  MPI_Request requests[kMany];
  int* values[kMany];
  for (int i = 0; i < kMany; ++i) {
    values[i] = numbered(count, 0);
    if (i % 2) {
      MPI_Bcast_init(values[i], count, MPI_INT, i % size, WORLD, MPI_INFO_NULL, &requests[i]);
    } else {
      MPI_Allreduce_init(MPI_IN_PLACE, values[i], count, MPI_INT, MPI_MAX, WORLD, MPI_INFO_NULL,
                         &requests[i]);
    }
  }
  for (int round = 0; round < 3; ++round) {
    for (int step = 0; step < kMany; ++step) {
      const int i = ((rank % 2 ? step : kMany - 1 - step) + 5 * rank * round) % kMany;
      for (int at = 0; at < count; ++at) values[i][at] = round + i + rank + 1009 * at;
      MPI_Start(&requests[i]);
      if (step % 10 == 0) MPI_Barrier(WORLD);
    }
    MPI_Waitall(kMany, requests, MPI_STATUSES_IGNORE);
    for (int i = 0; i < kMany; ++i) {
      CHECK(is_numbered(values[i], count, round + i + (i % 2 ? i % size : size - 1)));
    }
  }
  for (int i = 0; i < kMany; ++i) {
    MPI_Request_free(&requests[i]);
    free(values[i]);
  }
}

static void test_different_orders(void) {
  start_in_different_orders(40000); /* only now do some need a ticket and some not */
  start_in_different_orders(1);
  start_in_different_orders(1500);
  start_in_different_orders(40000);
}

static long allocated_bytes(void) {
  const struct mallinfo2 heap = mallinfo2();
  return (long)(heap.uordblks + heap.hblkhd);
}

/* The last rank holds them all up, so the others have all of them under way at once. */
static void test_many_large_ones_share_their_scratch_space(void) {
  enum { kMany = 48, kCount = 1 << 18 };
  MPI_Request requests[kMany];
  int* in = numbered(kCount, rank);
  int* out = malloc(sizeof(int) * kMany * kCount);
  for (int i = 0; i < kMany; ++i) {
    MPI_Allreduce_init(in, out + i * kCount, kCount, MPI_INT, MPI_MAX, WORLD, MPI_INFO_NULL,
                       &requests[i]);
  }
  const long before = allocated_bytes();
  if (rank != size - 1) MPI_Startall(kMany, requests);
  MPI_Barrier(WORLD);
  if (rank == size - 1) MPI_Startall(kMany, requests);
  for (int i = 0; i < kMany; ++i) {
    CHECK(allocated_bytes() - before < 10 << 20);
    MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    CHECK(is_numbered(out + i * kCount, kCount, size - 1));
    MPI_Request_free(&requests[i]);
  }
  free(in);
  free(out);
}

/* The ranks beside the root pass no count, so they cannot tell that the reduction is large. */
static void test_a_large_reduction_between_two_groups(void) {
  enum { kCount = 40000 };
  MPI_Comm half, inter;
  MPI_Request request;
  MPI_Comm_split(WORLD, rank < 2, rank, &half);
  MPI_Intercomm_create(half, 0, WORLD, rank < 2 ? 2 : 0, 0, &inter);
  int* in = numbered(kCount, rank);
  int* out = numbered(kCount, -1);
  const int root = rank == 0 ? MPI_ROOT : rank == 1 ? MPI_PROC_NULL : 0;
  MPI_Reduce_init(in, out, rank == 1 ? 0 : kCount, MPI_INT, MPI_MAX, root, inter, MPI_INFO_NULL,
                  &request);
  for (int run = 0; run < 2; ++run) {
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(is_numbered(out, kCount, rank == 0 ? size - 1 : -1));
  }
  MPI_Request_free(&request);
  MPI_Comm_free(&inter);
  MPI_Comm_free(&half);
  free(in);
  free(out);
}

/* The root restarts it as fast as it can, while a rank with a small pool sleeps. */
static void test_runs_stay_in_order_behind_a_slow_rank(void) {
  int values[100];
  MPI_Request request;
  MPI_Bcast_init(values, LENGTH(values), MPI_INT, 0, WORLD, MPI_INFO_NULL, &request);
  for (int run = 0; run < 400; ++run) {
    if (rank == size - 1 && run % 200 == 0) usleep(30000);
    for (int i = 0; i < LENGTH(values); ++i) values[i] = rank == 0 ? run + 1009 * i : -1;
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(is_numbered(values, LENGTH(values), run));
  }
  MPI_Request_free(&request);
}

static void add_ends(void* in, void* in_out, MPI_Count* count, MPI_Datatype* type) {
  (void)type;
  for (MPI_Count i = 0; i < 3 * *count; i += 3) {
    ((int*)in_out)[i] += ((int*)in)[i];
    ((int*)in_out)[i + 2] += ((int*)in)[i + 2];
  }
}

static void test_it_outlives_its_communicator_datatype_and_operation(void) {
  MPI_Comm comm;
  MPI_Datatype ends;
  MPI_Op op;
  MPI_Request requests[2];
  int values[3] = {1, 7, 2};
  MPI_Comm_dup(WORLD, &comm);
  MPI_Type_vector(2, 1, 2, MPI_INT, &ends);
  MPI_Type_commit(&ends);
  MPI_Op_create_c(add_ends, 1, &op);
  MPI_Allreduce_init(MPI_IN_PLACE, values, 1, ends, op, comm, MPI_INFO_NULL, &requests[0]);
  MPI_Barrier_init(comm, MPI_INFO_NULL, &requests[1]);
  MPI_Op_free(&op);
  MPI_Type_free(&ends);
  MPI_Comm_free(&comm);
  for (int run = 0; run < 2; ++run) {
    MPI_Startall(2, requests);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  }
  CHECK(values[0] == size * size && values[1] == 7 && values[2] == 2 * size * size);
  for (int i = 0; i < 2; ++i) MPI_Request_free(&requests[i]);
}

static void test_states_and_errors(void) {
  MPI_Comm comm;
  MPI_Request request;
  int done = 0;
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  CHECK_CLASS(MPI_ERR_ROOT, MPI_Bcast_init(&done, 1, MPI_INT, size, comm, MPI_INFO_NULL, &request));
  MPI_Barrier_init(comm, MPI_INFO_NULL, &request);
  MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  CHECK(done && request != MPI_REQUEST_NULL);
  if (rank == 0) {
    MPI_Start(&request);
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    CHECK(!done);
    CHECK_CLASS(MPI_ERR_REQUEST, MPI_Start(&request));
    CHECK_CLASS(MPI_ERR_REQUEST, MPI_Request_free(&request));
    CHECK_CLASS(MPI_ERR_REQUEST, MPI_Cancel(&request));
  }
  MPI_Barrier(comm);
  if (rank != 0) MPI_Start(&request);
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  CHECK(MPI_Request_free(&request) == MPI_SUCCESS);
  MPI_Comm_free(&comm);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_different_orders);
  RUN(test_many_large_ones_share_their_scratch_space);
  RUN(test_a_large_reduction_between_two_groups);
  RUN(test_runs_stay_in_order_behind_a_slow_rank);
  RUN(test_it_outlives_its_communicator_datatype_and_operation);
  RUN(test_states_and_errors);
  return MPI_Finalize();
}
