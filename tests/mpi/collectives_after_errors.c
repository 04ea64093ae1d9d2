/* After a mistake, no collective succeeds with wrong data on any rank, then or in a later call. */
#include <unistd.h>

#include "collective_helpers.h"

enum { kMostRanks = 64, kMiB = 1 << 20 };

static MPI_Comm comm; /* a fresh one for each case, which returns errors */

static int on_how_many(int holds) {
  MPI_Allreduce(MPI_IN_PLACE, &holds, 1, MPI_INT, MPI_SUM, WORLD);
  return holds;
}

static void check_in_step(void) {
  int own = 100 + rank, all[kMostRanks];
  CHECK(MPI_Allgather(&own, 1, MPI_INT, all, 1, MPI_INT, comm) == MPI_SUCCESS);
  for (int peer = 0; peer < size; ++peer) CHECK(all[peer] == 100 + peer);
}

#define CHECK_ALL_SUCCEED(call) CHECK(on_how_many((call) == MPI_SUCCESS) == size)

static void aliased_blocks(void) {
  int all[kMostRanks], counts[kMostRanks], places[kMostRanks];
  for (int peer = 0; peer < size; ++peer) counts[peer] = peer != 1, places[peer] = peer;

  all[rank] = rank;
  CHECK_ALL_SUCCEED(MPI_Allgather(&all[rank], 1, MPI_INT, all, 1, MPI_INT, comm));
  for (int peer = 0; peer < size; ++peer) CHECK(all[peer] == peer);

  all[rank] = 10 + rank;
  CHECK_ALL_SUCCEED(
      MPI_Allgatherv(&all[rank], counts[rank], MPI_INT, all, counts, places, MPI_INT, comm));
  for (int peer = 0; peer < size; ++peer) CHECK(peer == 1 || all[peer] == 10 + peer);

  all[rank] = 20 + rank;
  CHECK_ALL_SUCCEED(MPI_Gather(&all[rank], 1, MPI_INT, all, 1, MPI_INT, 0, comm));
  for (int peer = 0; rank == 0 && peer < size; ++peer) CHECK(all[peer] == 20 + peer);

  if (rank != 0) all[rank] = -1;
  CHECK_ALL_SUCCEED(MPI_Scatter(all, 1, MPI_INT, &all[rank], 1, MPI_INT, 0, comm));
  CHECK(all[rank] == 20 + rank);

  /* Every rank's own block is empty. */
  for (int peer = 0; peer < size; ++peer) counts[peer] = peer != rank;
  CHECK_CLASS(MPI_ERR_BUFFER,
              MPI_Alltoallv(all, counts, places, MPI_INT, all, counts, places, MPI_INT, comm));
}

/* The root's own data then lies in the block of rank 0. */
static void one_buffer_at_the_last_rank(void) {
  enum { kLong = 50000 };
  const int root = size - 1;
  int* const all = malloc(sizeof(int) * kLong * size);
  for (int count = 1; count <= kLong; count += kLong - 1) {
    for (int i = 0; i < count; ++i) all[i] = 100 + rank;
    if (rank == root) usleep(100000); /* so that the others' blocks are waiting */
    CHECK_ALL_SUCCEED(MPI_Gather(all, count, MPI_INT, all, count, MPI_INT, root, comm));
    for (int i = 0; rank == root && i < count * size; ++i) CHECK(all[i] == 100 + i / count);
    if (rank == 0) usleep(100000);
    CHECK_ALL_SUCCEED(MPI_Scatter(all, count, MPI_INT, all, count, MPI_INT, root, comm));
    for (int i = 0; i < count; ++i) CHECK(all[i] == 100 + rank);
  }
  free(all);
}

/* Each rank's block is a column, so the own data overlaps every block, its own too. */
static void one_buffer_with_columns(void) {
  enum { kRows = 5000 };
  const int root = 1;
  int* const all = malloc(sizeof(int) * kRows * size);
  MPI_Datatype strided, column;
  MPI_Type_vector(kRows, 1, size, MPI_INT, &strided);
  MPI_Type_create_resized(strided, 0, sizeof(int), &column);
  MPI_Type_commit(&column);
  for (int to_all = 0; to_all < 2; ++to_all) {
    for (int row = 0; row < kRows; ++row) all[row] = row * size + rank;
    CHECK_ALL_SUCCEED(to_all ? MPI_Allgather(all, kRows, MPI_INT, all, 1, column, comm)
                             : MPI_Gather(all, kRows, MPI_INT, all, 1, column, root, comm));
    for (int i = 0; (to_all || rank == root) && i < kRows * size; ++i) CHECK(all[i] == i);
  }
  CHECK_ALL_SUCCEED(MPI_Scatter(all, kRows, MPI_INT, all, 1, column, root, comm));
  for (int row = 0; row < kRows; ++row) CHECK(all[row * size] == rank * kRows + row);
  MPI_Type_free(&column);
  MPI_Type_free(&strided);
  free(all);
}

/* Of the even ranks and the odd ones. */
static MPI_Comm two_groups(void) {
  MPI_Comm half, made;
  MPI_Comm_split(comm, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, comm, 1 - rank % 2, 0, &made);
  MPI_Comm_free(&half);
  return made;
}

static void one_buffer_between_groups(void) {
  int all[kMostRanks] = {rank}, others;
  MPI_Comm groups = two_groups();
  MPI_Comm_remote_size(groups, &others);
  CHECK_ALL_SUCCEED(MPI_Allgather(all, 1, MPI_INT, all, 1, MPI_INT, groups));
  for (int peer = 0; peer < others; ++peer) CHECK(all[peer] == 2 * peer + 1 - rank % 2);
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Alltoall(all, 1, MPI_INT, all, 1, MPI_INT, groups));
  MPI_Comm_free(&groups);
}

/* Rank 2 has the counts of the first two blocks the other way round, with the same sum. */
static void counts_in_another_order(void) {
  int in[2 * kMostRanks] = {0}, out[2 * kMostRanks], counts[kMostRanks], places[kMostRanks];
  for (int peer = 0; peer < size; ++peer) counts[peer] = 1, places[peer] = 2 * peer;
  counts[rank == 2 ? 1 : 0] = 2;
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Reduce_scatter(in, out, counts, MPI_INT, MPI_SUM, comm));
  MPI_Comm groups = two_groups();
  const int code =
      MPI_Allgatherv(in, rank < 2 ? 2 : 1, MPI_INT, out, counts, places, MPI_INT, groups);
  CHECK(rank != 2 || class_of(code) == MPI_ERR_OTHER);
  MPI_Comm_free(&groups);
}

static void aliased_operands(void) {
  int values[kMostRanks], counts[kMostRanks];
  values[0] = 1;
  CHECK_ALL_SUCCEED(MPI_Reduce(values, values, 1, MPI_INT, MPI_SUM, 2, comm));
  CHECK(values[0] == (rank == 2 ? size : 1));

  values[0] = 2;
  CHECK_ALL_SUCCEED(MPI_Reduce(MPI_IN_PLACE, values, 1, MPI_INT, MPI_SUM, 2, comm));
  CHECK(values[0] == (rank == 2 ? 2 * size : 2));

  for (int peer = 0; peer < size; ++peer) values[peer] = peer, counts[peer] = peer != 0;
  CHECK_ALL_SUCCEED(MPI_Reduce_scatter(values, values, counts, MPI_INT, MPI_SUM, comm));
  CHECK(rank == 0 || values[0] == size * (rank - 1));
}

/* The other ranks cannot tell this from a program that has left the refused call out. */
static void refused_on_one_rank_and_repeated(void) {
  MPI_Comm spoilt;
  int value = 1;
  MPI_Comm_dup(comm, &spoilt);
  if (rank == 1)
    CHECK_CLASS(MPI_ERR_COUNT, MPI_Allreduce(MPI_IN_PLACE, &value, -1, MPI_INT, MPI_SUM, spoilt));
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Allreduce_c(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, spoilt));
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Barrier(spoilt));
  MPI_Comm_free(&spoilt);
}

/* Only the root can see the mistake. What the others sent must not pass for a later call's data. */
static void refused_at_the_root_and_left(void) {
  int own = -1, all[kMostRanks];
  MPI_Request request = MPI_REQUEST_NULL;
  const int expected = rank == 0 ? MPI_ERR_BUFFER : MPI_SUCCESS;
  CHECK_CLASS(expected, MPI_Gather(&own, 1, MPI_INT, NULL, 1, MPI_INT, 0, comm));
  check_in_step();
  CHECK_CLASS(expected, MPI_Ireduce(&own, NULL, 1, MPI_INT, MPI_SUM, 0, comm, &request));
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  check_in_step();

  CHECK_CLASS(expected,
              MPI_Reduce_init(&own, NULL, 1, MPI_INT, MPI_SUM, 0, comm, MPI_INFO_NULL, &request));
  if (rank != 0) MPI_Request_free(&request);
  own = rank;
  MPI_Allgather_init(&own, 1, MPI_INT, all, 1, MPI_INT, comm, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  for (int peer = 0; peer < size; ++peer) CHECK(all[peer] == peer);
  MPI_Request_free(&request);
}

static void refused_at_the_leaders(void) {
  MPI_Comm half, made;
  MPI_Comm_split(comm, rank % 2, 0, &half);
  CHECK_CLASS(MPI_ERR_TAG, MPI_Intercomm_create(half, 0, comm, 1 - rank % 2, -5, &made));
  CHECK_CLASS(MPI_ERR_RANK, MPI_Intercomm_create(half, 0, comm, size, 0, &made));
  CHECK(MPI_Intercomm_create(half, 0, comm, 1 - rank % 2, 0, &made) == MPI_SUCCESS);
  MPI_Comm_free(&made);
  MPI_Comm_free(&half);
}

static void empty_blocks(void) {
  int out[kMostRanks], in[kMostRanks], none[kMostRanks] = {0}, one[kMostRanks], places[kMostRanks];
  for (int peer = 0; peer < size; ++peer) {
    out[peer] = rank, in[peer] = -1, one[peer] = 1, places[peer] = peer;
  }
  CHECK_ALL_SUCCEED(MPI_Alltoallv(out, none, places, MPI_INT, in, one, places, MPI_INT, comm));
  for (int peer = 0; peer < size; ++peer) CHECK(in[peer] == -1);
  none[rank] = 1;
  CHECK_CLASS(MPI_ERR_TRUNCATE,
              MPI_Alltoallv(out, one, places, MPI_INT, in, none, places, MPI_INT, comm));
}

static void lengths_that_differ_by_segments(void) {
  static char in[2 * kMiB], out[2 * kMiB];
  const int bytes = rank == 1 ? 2 * kMiB : kMiB;
  const int expected = rank == 1 ? MPI_ERR_OTHER : MPI_ERR_TRUNCATE;
  CHECK_CLASS(expected, MPI_Reduce(in, out, bytes, MPI_BYTE, MPI_BOR, 0, comm));
  CHECK_CLASS(expected, MPI_Exscan(in, out, bytes, MPI_BYTE, MPI_BOR, comm));
  CHECK(MPI_Allreduce(in, out, bytes, MPI_BYTE, MPI_BOR, comm) != MPI_SUCCESS || rank != 1);
}

static void run_case(void (*test)(void)) {
  MPI_Comm_dup(WORLD, &comm);
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  test();
  check_in_step();
  MPI_Comm_free(&comm);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(size <= kMostRanks);
  run_case(aliased_blocks);
  run_case(one_buffer_at_the_last_rank);
  run_case(one_buffer_with_columns);
  run_case(one_buffer_between_groups);
  run_case(counts_in_another_order);
  run_case(aliased_operands);
  run_case(refused_on_one_rank_and_repeated);
  run_case(refused_at_the_root_and_left);
  run_case(refused_at_the_leaders);
  run_case(empty_blocks);
  run_case(lengths_that_differ_by_segments);
  return MPI_Finalize();
}
