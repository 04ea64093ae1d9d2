/* Intercommunicators: making them, messages across them, and their collectives. */
#include <math.h>

#include "collective_helpers.h"

enum { kMostRanks = 64 };

/* The intercommunicator under test, and this rank's own side of it. */
static MPI_Comm inter, local;
static int side, own_rank, own_size, remote_size;
static int remote_world[kMostRanks]; /* the world rank of each remote rank */

static void list_remote_ranks(MPI_Comm comm, int* world_ranks) {
  MPI_Group world, remote;
  int count;
  MPI_Comm_group(WORLD, &world);
  MPI_Comm_remote_group(comm, &remote);
  MPI_Group_size(remote, &count);
  for (int i = 0; i < count; ++i) MPI_Group_translate_ranks(remote, 1, &i, world, &world_ranks[i]);
  MPI_Group_free(&world);
  MPI_Group_free(&remote);
}

/* Each side is in the opposite order to the world, and is led by its last rank. World rank 0 leads
   one side and rank 1 the other. */
static void open_sides(int own_side) {
  side = own_side;
  MPI_Comm_split(WORLD, side, -rank, &local);
  own_rank = rank_in(local);
  own_size = size_of(local);
  const int leads = own_rank == own_size - 1;

  /* The leaders' own messages must not be taken by a receive of the program's. */
  int stray, cancelled;
  MPI_Request request;
  MPI_Status status;
  MPI_Irecv(&stray, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &request);
  MPI_Intercomm_create(local, own_size - 1, leads ? WORLD : MPI_COMM_NULL, 1 - side, 7, &inter);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &cancelled);
  CHECK(cancelled);

  int is_inter;
  MPI_Comm_test_inter(inter, &is_inter);
  MPI_Comm_remote_size(inter, &remote_size);
  CHECK(is_inter && rank_in(inter) == own_rank && size_of(inter) == own_size);
  CHECK(own_size + remote_size == size);
  list_remote_ranks(inter, remote_world);
  CHECK(remote_world[remote_size - 1] == 1 - side);
}

/* Everyone sends more than a small pool holds, and the last message is wanted first. */
static void messages(void) {
  enum { kMessages = 40, kCount = 300 };
  int* sent = numbered(kCount, rank);
  int got[kCount], next_tag[kMostRanks] = {0};
  static MPI_Request requests[kMostRanks * kMessages];
  MPI_Status status;
  for (int i = 0; i < remote_size * kMessages; ++i) {
    MPI_Isend(sent, kCount, MPI_INT, i % remote_size, i / remote_size, inter, &requests[i]);
  }
  for (int source = 0; source < remote_size; ++source) {
    MPI_Probe(source, kMessages - 1, inter, &status);
    CHECK(status.MPI_SOURCE == source);
    MPI_Recv(got, kCount, MPI_INT, source, kMessages - 1, inter, MPI_STATUS_IGNORE);
  }
  for (int i = 0; i < remote_size * (kMessages - 1); ++i) {
    MPI_Recv(got, kCount, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, inter, &status);
    CHECK(status.MPI_TAG == next_tag[status.MPI_SOURCE]++);
    CHECK(is_numbered(got, kCount, remote_world[status.MPI_SOURCE]));
  }
  MPI_Waitall(remote_size * kMessages, requests, MPI_STATUSES_IGNORE);
  free(sent);
}

/* The root argument for the last rank of `root_side`. */
static int root_on(int root_side) {
  if (side != root_side) return remote_size - 1;
  return own_rank == own_size - 1 ? MPI_ROOT : MPI_PROC_NULL;
}

static void check_blocks_and_clear(int* got, int count, int reversed, int seed) {
  for (int i = 0; i < remote_size; ++i) {
    const int place = reversed ? remote_size - 1 - i : i;
    CHECK(is_numbered(got + place * count, count, 100 * remote_world[i] + seed));
  }
  memset(got, 0, sizeof(int) * count * remote_size);
}

static void movement(int count, int nonblocking) {
  int counts[kMostRanks], forwards[kMostRanks], backwards[kMostRanks];
  int* sent = malloc(sizeof(int) * (count * remote_size + 1));
  int* got = calloc(count * remote_size + 1, sizeof(int));
  for (int i = 0; i < remote_size; ++i) {
    int* block = numbered(count, 100 * rank + i);
    memcpy(sent + i * count, block, sizeof(int) * count);
    free(block);
    counts[i] = count;
    forwards[i] = i * count;
    backwards[i] = (remote_size - 1 - i) * count;
  }
  for (int root_side = 0; root_side < 2; ++root_side) {
    const int root = root_on(root_side);
    const MPI_Datatype type = root == MPI_PROC_NULL && is_sluice() ? MPI_DATATYPE_NULL : MPI_INT;
    EITHER(nonblocking, Bcast, Ibcast, root == MPI_ROOT ? sent : got, count, type, root, inter);
    CHECK(root < 0 || is_numbered(got, count, 100 * root_side));
    EITHER(nonblocking, Scatter, Iscatter, sent, count, type, got, count, type, root, inter);
    CHECK(root < 0 || is_numbered(got, count, 100 * root_side + own_rank));
    EITHER(nonblocking, Scatterv, Iscatterv, sent, counts, backwards, type, got, count, type, root,
           inter);
    CHECK(root < 0 || is_numbered(got, count, 100 * root_side + own_size - 1 - own_rank));
    EITHER(nonblocking, Gather, Igather, sent, count, type, got, count, type, root, inter);
    if (root == MPI_ROOT) check_blocks_and_clear(got, count, 0, 0);
    EITHER(nonblocking, Gatherv, Igatherv, sent, count, type, got, counts, backwards, type, root,
           inter);
    if (root == MPI_ROOT) check_blocks_and_clear(got, count, 1, 0);
  }
  EITHER(nonblocking, Allgather, Iallgather, sent, count, MPI_INT, got, count, MPI_INT, inter);
  check_blocks_and_clear(got, count, 0, 0);
  EITHER(nonblocking, Allgatherv, Iallgatherv, sent, count, MPI_INT, got, counts, backwards,
         MPI_INT, inter);
  check_blocks_and_clear(got, count, 1, 0);
  EITHER(nonblocking, Alltoall, Ialltoall, sent, count, MPI_INT, got, count, MPI_INT, inter);
  check_blocks_and_clear(got, count, 0, own_rank);
  EITHER(nonblocking, Alltoallv, Ialltoallv, sent, counts, forwards, MPI_INT, got, counts,
         backwards, MPI_INT, inter);
  check_blocks_and_clear(got, count, 1, own_rank);
  EITHER(nonblocking, Barrier, Ibarrier, inter);
  free(sent);
  free(got);
}

/* Terms of very different sizes, whose sum depends on the order of adding. */
static float term(int world_rank, int index) {
  return ldexpf((float)((world_rank * 7919 + index % 9973 * 31) % 1999 - 999) / 7,
                (world_rank * 5 + index) % 17);
}

/* The documented order of combining, over remote ranks from `first` to before `end`. */
static float remote_sum(int first, int end, int index) {
  if (end - first == 1) return term(remote_world[first], index);
  int half = 1;
  while (2 * half < end - first) half *= 2;
  return remote_sum(first, first + half, index) + remote_sum(first + half, end, index);
}

static void check_sums_and_clear(float* got, int first, int count) {
  for (int i = 0; i < count; ++i) {
    CHECK(!is_sluice() || got[i] == remote_sum(0, remote_size, first + i));
    got[i] = 0;
  }
}

static void reductions(int about, int nonblocking) {
  const int count = about - about % (own_size * remote_size);
  float* own = malloc(sizeof(float) * (count + 1));
  float* got = calloc(count + 1, sizeof(float));
  for (int i = 0; i < count; ++i) own[i] = term(rank, i);
  for (int root_side = 0; root_side < 2; ++root_side) {
    const int root = root_on(root_side);
    EITHER(nonblocking, Reduce, Ireduce, own, got, count, MPI_FLOAT, MPI_SUM, root, inter);
    if (root == MPI_ROOT) check_sums_and_clear(got, 0, count);
  }
  EITHER(nonblocking, Allreduce, Iallreduce, own, got, count, MPI_FLOAT, MPI_SUM, inter);
  check_sums_and_clear(got, 0, count);

  const int share = count / own_size;
  EITHER(nonblocking, Reduce_scatter_block, Ireduce_scatter_block, own, got, share, MPI_FLOAT,
         MPI_SUM, inter);
  check_sums_and_clear(got, own_rank * share, share);
  int shares[kMostRanks] = {count / 3};
  shares[own_size - 1] += count - count / 3;
  EITHER(nonblocking, Reduce_scatter, Ireduce_scatter, own, got, shares, MPI_FLOAT, MPI_SUM, inter);
  check_sums_and_clear(got, own_rank == 0 ? 0 : count / 3, shares[own_rank]);
  free(own);
  free(got);
}

static void collectives(void) {
  const int counts[] = {0, 50, 3000, 20000};
  for (int i = 0; i < 2 * LENGTH(counts); ++i) {
    movement(counts[i / 2], i % 2);
    reductions(counts[i / 2], i % 2);
  }
  reductions(300000, 0); /* in several pieces */
}

/* The root never waits for data, and so runs ahead into the others' pools. */
static void a_persistent_broadcast(void) {
  int values[200] = {0};
  MPI_Request request;
  MPI_Bcast_init(values, LENGTH(values), MPI_INT, root_on(0), inter, MPI_INFO_NULL, &request);
  for (int round = 0; round < 150; ++round) {
    if (root_on(0) == MPI_ROOT) values[199] = round;
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(side == 0 || values[199] == round);
  }
  MPI_Request_free(&request);
}

static int compared(MPI_Comm first, MPI_Comm second) {
  int result;
  MPI_Comm_compare(first, second, &result);
  return result;
}

/* The remote group that this rank sees must be the one that answers. */
static void check_remote_and_free(MPI_Comm comm, int expected_size) {
  int count, listed[kMostRanks], heard[kMostRanks];
  MPI_Comm_remote_size(comm, &count);
  list_remote_ranks(comm, listed);
  MPI_Allgather(&rank, 1, MPI_INT, heard, 1, MPI_INT, comm);
  CHECK(count == expected_size && memcmp(listed, heard, count * sizeof(int)) == 0);
  MPI_Comm_free(&comm);
}

static void derived_communicators(void) {
  MPI_Comm made;
  MPI_Comm_dup(inter, &made);
  CHECK(compared(inter, made) == MPI_CONGRUENT && compared(inter, local) == MPI_UNEQUAL);
  check_remote_and_free(made, remote_size);

  MPI_Comm_split(inter, 0, side == 0 ? -own_rank : 0, &made);
  CHECK(rank_in(made) == (side == 0 ? own_size - 1 - own_rank : own_rank));
  CHECK(compared(inter, made) == MPI_SIMILAR);
  check_remote_and_free(made, remote_size);

  /* A color that only one side has makes no communicator. */
  MPI_Comm_split(inter, own_rank, 0, &made);
  CHECK((made != MPI_COMM_NULL) == (own_rank < remote_size));
  if (made != MPI_COMM_NULL) check_remote_and_free(made, 1);

  MPI_Group group, last;
  MPI_Comm_group(inter, &group);
  MPI_Group_incl(group, 1, (int[]){own_size - 1}, &last);
  MPI_Comm_create(inter, side == 0 ? last : group, &made);
  CHECK((made != MPI_COMM_NULL) == (side == 1 || rank == 0));
  if (made != MPI_COMM_NULL) check_remote_and_free(made, side == 0 ? remote_size : 1);
  MPI_Comm_create(inter, side == 0 ? MPI_GROUP_EMPTY : group, &made);
  CHECK(made == MPI_COMM_NULL);
  MPI_Group_free(&group);
  MPI_Group_free(&last);

  for (int high_side = 0; high_side < 3; ++high_side) {
    int sum;
    MPI_Intercomm_merge(inter, side == high_side, &made);
    CHECK(high_side == 2 || rank_in(made) == own_rank + (side == high_side ? remote_size : 0));
    MPI_Allreduce((int[]){rank_in(made)}, &sum, 1, MPI_INT, MPI_SUM, made);
    CHECK(sum == size * (size - 1) / 2);
    MPI_Comm_free(&made);
  }
}

static void from_groups(void) {
  MPI_Group own, remote;
  MPI_Comm made;
  MPI_Comm_group(inter, &own);
  MPI_Comm_remote_group(inter, &remote);
  MPI_Intercomm_create_from_groups(own, own_size - 1, remote, remote_size - 1, "a tag",
                                   MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
  CHECK(compared(inter, made) == MPI_CONGRUENT);
  CHECK_CLASS(MPI_ERR_RANK, MPI_Send(NULL, 0, MPI_INT, remote_size, 0, made));
  check_remote_and_free(made, remote_size);
  CHECK_CLASS(MPI_ERR_RANK,
              MPI_Intercomm_create_from_groups(own, own_size, remote, 0, "a tag", MPI_INFO_NULL,
                                               MPI_ERRORS_RETURN, &made));
  MPI_Group_free(&own);
  MPI_Group_free(&remote);
}

static void errors(void) {
  int value = 0, got;
  MPI_Comm made;
  MPI_Comm_set_errhandler(inter, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(local, MPI_ERRORS_RETURN);
  CHECK_CLASS(MPI_ERR_RANK, MPI_Send(&value, 1, MPI_INT, remote_size, 0, inter));
  CHECK_CLASS(MPI_ERR_ROOT, MPI_Bcast(&value, 1, MPI_INT, remote_size, inter));
  CHECK_CLASS(MPI_ERR_ROOT, MPI_Bcast(&value, 1, MPI_INT, MPI_ROOT, local));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Scan(&value, &got, 1, MPI_INT, MPI_SUM, inter));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Comm_remote_size(local, &got));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Intercomm_merge(local, 0, &made));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Allreduce(MPI_IN_PLACE, &got, 1, MPI_INT, MPI_SUM, inter));
  if (!is_sluice()) return;
  CHECK_CLASS(MPI_ERR_COMM, MPI_Cart_create(inter, 1, &own_size, &value, 0, &made));
  CHECK_CLASS(MPI_ERR_COMM, MPI_Intercomm_create(local, 0, local, 0, 0, &made));
}

static void with_sides(int own_side) {
  open_sides(own_side);
  RUN(messages);
  RUN(collectives);
  RUN(a_persistent_broadcast);
  RUN(derived_communicators);
  RUN(from_groups);
  RUN(errors);
  MPI_Comm_free(&inter);
  MPI_Comm_free(&local);
}

/* The order must not follow the machines, on which these two ranks may be the other way round. */
static void equal_highs_merge_in_the_order_of_the_world(void) {
  for (int higher = 1; is_sluice() && higher < size; ++higher) {
    MPI_Comm pair, merged;
    if (rank != higher - 1 && rank != higher) continue;
    MPI_Intercomm_create(MPI_COMM_SELF, 0, WORLD, rank == higher ? rank - 1 : higher, 0, &pair);
    MPI_Intercomm_merge(pair, 0, &merged);
    CHECK(rank_in(merged) == (rank == higher));
    MPI_Comm_free(&merged);
    MPI_Comm_free(&pair);
  }
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(size <= kMostRanks);
  with_sides(rank % 2);
  with_sides(rank == 1);
  RUN(equal_highs_merge_in_the_order_of_the_world);
  return MPI_Finalize();
}
