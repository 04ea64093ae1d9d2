/* On one machine the first few communicators hold their collectives on bulletins, and the rest use
   messages. Neither may show, however their collectives interleave. */
#include "check.h"

enum { kCommunicators = 11, kEach = 6 };
static const int kCounts[kEach] = {1, 70000, 0, 300, 9000, 25};

static int is_sum(const int* values, int count, int seed) {
  for (int i = 0; i < count; ++i) {
    if (values[i] != size * (seed + i % 1000) + size * (size - 1) / 2) return 0;
  }
  return 1;
}

static int* terms(int count, int seed) {
  int* values = malloc((count + 1) * sizeof *values);
  for (int i = 0; i < count; ++i) values[i] = seed + i % 1000 + rank;
  return values;
}

/* Each rank starts the communicators' collectives in another order, with a blocking one behind. */
static void test_pending_in_any_order(void) {
  MPI_Comm comms[kCommunicators];
  for (int i = 0; i < kCommunicators; ++i) MPI_Comm_dup(WORLD, &comms[i]);
  for (int turn = 0; turn < 4; ++turn) {
    MPI_Request requests[kCommunicators * kEach];
    int* data[kCommunicators * kEach];
    for (int step = 0; step < kCommunicators; ++step) {
      const int comm = (step + 3 * rank) % kCommunicators;
      for (int op = 0; op < kEach; ++op) {
        const int id = comm * kEach + op, count = kCounts[op], root = id % size;
        if ((op + turn) % 2 == 0) {
          data[id] = terms(count, id);
          MPI_Iallreduce(MPI_IN_PLACE, data[id], count, MPI_INT, MPI_SUM, comms[comm],
                         &requests[id]);
        } else {
          data[id] = numbered(count, rank == root ? id : -1);
          MPI_Ibcast(data[id], count, MPI_INT, root, comms[comm], &requests[id]);
        }
      }
    }
    for (int comm = 0; comm < kCommunicators; ++comm) MPI_Barrier(comms[comm]);
    MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE);
    for (int id = 0; id < LENGTH(data); ++id) {
      const int op = id % kEach;
      CHECK(((op + turn) % 2 == 0 ? is_sum : is_numbered)(data[id], kCounts[op], id));
      free(data[id]);
    }
    MPI_Comm_free(&comms[turn]);
    MPI_Comm_dup(WORLD, &comms[turn]);
  }
  for (int i = 0; i < kCommunicators; ++i) MPI_Comm_free(&comms[i]);
}

/* The root frees each communicator before the others have read what it has posted. */
static void test_freed_at_once(void) {
  enum { kMany = 30 };
  MPI_Comm comms[kMany];
  for (int i = 0; i < kMany; ++i) MPI_Comm_split(WORLD, i % 3 == 0 ? rank % 2 : 0, rank, &comms[i]);
  for (int i = 0; i < kMany; ++i) {
    int own_rank;
    MPI_Comm_rank(comms[i], &own_rank);
    int* data = numbered(500, own_rank == 0 ? i : -1);
    MPI_Bcast(data, 500, MPI_INT, 0, comms[i]);
    MPI_Comm_free(&comms[i]);
    CHECK(is_numbered(data, 500, i));
    free(data);
  }
}

static void add_and_spoil(void* in, void* in_out, int* count, MPI_Datatype* type) {
  (void)type;
  for (int i = 0; i < *count; ++i) {
    ((int*)in_out)[i] += ((int*)in)[i];
    ((int*)in)[i] = -1;
  }
}

/* Other ranks combine the same notes. */
static void test_function_that_overwrites_its_input(void) {
  MPI_Op op;
  MPI_Op_create(add_and_spoil, 1, &op);
  int* data = terms(10, 0);
  MPI_Allreduce(MPI_IN_PLACE, data, 10, MPI_INT, op, WORLD);
  CHECK(is_sum(data, 10, 0));
  free(data);
  MPI_Op_free(&op);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_pending_in_any_order);
  RUN(test_freed_at_once);
  RUN(test_function_that_overwrites_its_input);
  return MPI_Finalize();
}
