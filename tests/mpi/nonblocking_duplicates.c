/* MPI_Comm_idup. The program has one thread, so only nonblocking calls make agreements overlap. */
#include <unistd.h>

#include "collective_helpers.h"

/* If two of them had the same context, a receive would get the message sent on the other. */
static void check_distinct_and_free(MPI_Comm* comms, int count) {
  MPI_Request* requests = malloc(count * sizeof *requests);
  int* got = malloc(count * sizeof *got);
  for (int i = 0; i < count; ++i) MPI_Irecv(&got[i], 1, MPI_INT, left, 0, comms[i], &requests[i]);
  for (int i = count - 1; i >= 0; --i) MPI_Send(&i, 1, MPI_INT, right, 0, comms[i]);
  MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
  for (int i = 0; i < count; ++i) {
    CHECK(got[i] == i);
    MPI_Comm_free(&comms[i]);
  }
  free(requests);
  free(got);
}

/* Each rank calls it only after the rank before has returned from the call. */
static void it_waits_for_nobody(void) {
  MPI_Comm copy;
  MPI_Request request;
  int done = 0;
  if (rank > 0) MPI_Recv(NULL, 0, MPI_INT, left, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Comm_idup_with_info(WORLD, MPI_INFO_NULL, &copy, &request);
  if (rank < size - 1) {
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    CHECK(!done || !is_sluice());
    MPI_Ssend(NULL, 0, MPI_INT, right, 0, WORLD);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  check_distinct_and_free(&copy, 1);
}

/* Rank 0 stays outside MPI until rank 1, which needs several answers from it, has finished. */
static void it_goes_on_in_the_background(void) {
  if (!is_sluice()) return;
  char flag[] = "/tmp/sluice-idup-XXXXXX";
  if (rank == 0) close(mkstemp(flag));
  MPI_Bcast(flag, sizeof flag, MPI_CHAR, 0, WORLD);
  MPI_Comm copy;
  MPI_Request request;
  MPI_Comm_idup(WORLD, &copy, &request);
  while (rank == 0 && access(flag, F_OK) == 0) usleep(1000);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) unlink(flag);
  check_distinct_and_free(&copy, 1);
}

/* Ranks start them on different parents in different orders, with blocking calls in between. */
static void overlapping_agreements(void) {
  enum { kParents = 8, kRounds = 40, kEachRound = kParents + 1 };
  MPI_Comm parents[kParents], copies[kRounds * kEachRound];
  MPI_Request requests[kRounds * kParents];
  for (int i = 0; i < kParents; ++i) MPI_Comm_dup(WORLD, &parents[i]);
  for (int round = 0; round < kRounds; ++round) {
    for (int i = 0; i < kParents; ++i) {
      const int parent = rank % 2 ? (i + rank) % kParents : kParents - 1 - i;
      MPI_Comm_idup(parents[parent], &copies[round * kEachRound + parent],
                    &requests[round * kParents + parent]);
    }
    MPI_Comm_dup(WORLD, &copies[round * kEachRound + kParents]);
  }
  MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE);
  check_distinct_and_free(copies, LENGTH(copies));
  check_distinct_and_free(parents, kParents);
}

/* One agreement stays open on all ranks but the last, while hundreds of others come and go. */
static void an_overtaken_agreement(void) {
  MPI_Comm comms[301], parent;
  MPI_Request request;
  MPI_Comm_dup(WORLD, &parent);
  if (rank < size - 1) MPI_Comm_idup(parent, &comms[0], &request);
  for (int i = 1; i < LENGTH(comms); ++i) MPI_Comm_dup(WORLD, &comms[i]);
  if (rank == size - 1) MPI_Comm_idup(parent, &comms[0], &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  check_distinct_and_free(comms, LENGTH(comms));
  MPI_Comm_free(&parent);
}

static void it_copies_the_parent_as_it_is_at_the_call(void) {
  int key, found, kind, before, after, *value;
  MPI_Comm ring, copy;
  MPI_Request request;
  MPI_Cart_create(WORLD, 1, &size, (int[]){1}, 0, &ring);
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
  MPI_Comm_set_attr(ring, key, &before);
  MPI_Comm_idup(ring, &copy, &request);
  MPI_Comm_set_attr(ring, key, &after);
  MPI_Comm_free(&ring);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_get_attr(copy, key, &value, &found);
  MPI_Topo_test(copy, &kind);
  CHECK(found && value == &before && kind == MPI_CART);
  check_distinct_and_free(&copy, 1);
  MPI_Comm_free_keyval(&key);
}

static void of_an_intercommunicator(void) {
  MPI_Comm half, inter, copy;
  MPI_Request request;
  int others;
  MPI_Comm_split(WORLD, rank % 2, rank, &half);
  MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &inter);
  MPI_Comm_idup(inter, &copy, &request);
  MPI_Barrier(inter);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Allreduce((int[]){1}, &others, 1, MPI_INT, MPI_SUM, copy);
  CHECK(others == size - size_of(half));
  MPI_Comm_free(&copy);
  MPI_Comm_free(&inter);
  MPI_Comm_free(&half);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(it_waits_for_nobody);
  RUN(it_goes_on_in_the_background);
  RUN(overlapping_agreements);
  RUN(an_overtaken_agreement);
  RUN(it_copies_the_parent_as_it_is_at_the_call);
  RUN(of_an_intercommunicator);
  return MPI_Finalize();
}
