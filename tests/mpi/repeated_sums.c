/* After its first few, a communicator's short sums take another way between machines. */
#include <unistd.h>

#include "check.h"

enum { kTurns = 40, kLongest = 700 };

/* Their sum rounds differently in almost any other order. */
static double term(int of_rank, int turn, int index) {
  return (of_rank % 2 ? 1e9 : 1.0) / (3 + 7 * of_rank + turn + index);
}

static double in_canonical_order(int first, int end, int turn, int index) {
  if (end - first == 1) return term(first, turn, index);
  int half = 1;
  while (2 * half < end - first) half *= 2;
  return in_canonical_order(first, first + half, turn, index) +
         in_canonical_order(first + half, end, turn, index);
}

static void check_sum(MPI_Comm comm, int turn) {
  const int count = turn % 4 == 3 ? 1 + turn * 97 % kLongest : 1;
  double values[kLongest];
  int own, ranks;
  MPI_Comm_rank(comm, &own);
  MPI_Comm_size(comm, &ranks);
  for (int i = 0; i < count; ++i) values[i] = term(own, turn, i);
  MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, comm);
  for (int i = 0; i < count; ++i) {
    const double expected = in_canonical_order(0, ranks, turn, i);
    CHECK(is_sluice() ? values[i] == expected : values[i] > 0.99 * expected);
  }
}

static void test_beside_other_collectives_and_a_late_rank(void) {
  for (int turn = 0; turn < kTurns; ++turn) {
    int one = 1, total = 0, told = rank == turn % size ? turn : -1;
    MPI_Request request;
    MPI_Iallreduce(&one, &total, 1, MPI_INT, MPI_SUM, WORLD, &request);
    if (rank == turn % size) usleep(turn % 8 == 0 ? 10000 : 100);
    check_sum(WORLD, turn);
    MPI_Bcast(&told, 1, MPI_INT, turn % size, WORLD);
    MPI_Barrier(WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(total == size && told == turn);
  }
}

/* More than a machine has halls for, and then again in the halls that those have left. */
static void test_on_many_communicators(void) {
  enum { kCommunicators = 10 };
  for (int lap = 0; lap < 2; ++lap) {
    MPI_Comm comms[kCommunicators];
    for (int i = 0; i < kCommunicators; ++i)
      MPI_Comm_split(WORLD, i % 3 == 2 && rank % 3 == 0, i % 2 ? -rank : rank, &comms[i]);
    for (int turn = 0; turn < 12; ++turn) {
      for (int i = 0; i < kCommunicators; ++i) check_sum(comms[i], turn);
    }
    for (int i = 0; i < kCommunicators; ++i) MPI_Comm_free(&comms[i]);
  }
}

static void test_another_length_is_an_error_on_all_ranks(void) {
  MPI_Comm comm;
  int values[2] = {0};
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  for (int turn = 0; turn < 12; ++turn) {
    const int count = rank == turn % size ? 2 : 1;
    CHECK(MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_INT, MPI_SUM, comm) != MPI_SUCCESS);
    check_sum(comm, turn);
  }
  MPI_Comm_free(&comm);
}

/* In every fourth turn rank 0 has no room for its block, and in the next it gets none. */
static void test_a_sparse_alltoall_among_them(void) {
  enum { kMostRanks = 64, kLong = 1500 };
  MPI_Comm comm;
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  for (int turn = 0; turn < kTurns; ++turn) {
    int sent[kMostRanks] = {0}, expected[kMostRanks] = {0}, places[kMostRanks] = {0};
    int out[kLong] = {100 * turn + rank}, in[kLong] = {-1};
    const int has_no_room = turn % 4 == 1 && rank == 0, gets_none = turn % 4 == 2 && rank == 0;
    sent[right] = turn % 4 != 2 || right != 0 ? kLong : 0;
    expected[left] = has_no_room ? 0 : kLong;
    check_sum(comm, turn);
    CHECK_CLASS(has_no_room ? MPI_ERR_TRUNCATE : MPI_SUCCESS,
                MPI_Alltoallv(out, sent, places, MPI_INT, in, expected, places, MPI_INT, comm));
    CHECK(in[0] == (has_no_room || gets_none ? -1 : 100 * turn + left));
  }
  MPI_Comm_free(&comm);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_beside_other_collectives_and_a_late_rank);
  RUN(test_on_many_communicators);
  if (is_sluice()) RUN(test_another_length_is_an_error_on_all_ranks);
  if (is_sluice()) RUN(test_a_sparse_alltoall_among_them);
  return MPI_Finalize();
}
