/* MPI_THREAD_MULTIPLE. */
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

#include "check.h"

enum { kThreads = 4 };
static MPI_Comm own_comms[kThreads];

static void in_threads(void* (*work)(void*)) {
  static int numbers[kThreads] = {0, 1, 2, 3};
  pthread_t threads[kThreads];
  for (int i = 0; i < kThreads; ++i) pthread_create(&threads[i], NULL, work, &numbers[i]);
  for (int i = 0; i < kThreads; ++i) pthread_join(threads[i], NULL);
  MPI_Barrier(WORLD);
}

static void* exchange_under_own_tag(void* number) {
  const int tag = *(int*)number;
  for (int round = 0; round < 100; ++round) {
    const int count = round % 10 == 0 ? 30000 : round * 20;
    int *out = numbered(count, rank + tag), *in = numbered(count, -1);
    MPI_Datatype type;
    MPI_Request send;
    MPI_Type_contiguous(count, MPI_INT, &type);
    MPI_Type_commit(&type);
    MPI_Isend(out, 1, type, right, tag, WORLD, &send);
    MPI_Type_free(&type);
    MPI_Recv(in, count, MPI_INT, left, tag, WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&send, MPI_STATUS_IGNORE);
    CHECK(is_numbered(in, count, left + tag));
    free(in), free(out);
  }
  return NULL;
}

/* Threads compete for the same messages, whose tags give their lengths. */
static void* claim_from_one_queue(void* number) {
  enum { kMessages = 50 };
  int out[kThreads * kMessages] = {0}, in[kThreads * kMessages];
  MPI_Request sends[kMessages];
  for (int i = 0; i < kMessages; ++i) {
    const int count = i * kThreads + *(int*)number;
    MPI_Isend(out, count, MPI_INT, right, count, WORLD, &sends[i]);
  }
  for (int i = 0; i < kMessages; ++i) {
    MPI_Message message;
    MPI_Status probed, received;
    MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &message, &probed);
    MPI_Mrecv(in, probed.MPI_TAG, MPI_INT, &message, &received);
    CHECK(count_in(&received, MPI_INT) == probed.MPI_TAG);
  }
  MPI_Waitall(kMessages, sends, MPI_STATUSES_IGNORE);
  return NULL;
}

/* If two threads' new communicators had one context, they would get each other's messages. */
static void* make_communicators(void* number) {
  const int thread = *(int*)number;
  for (int round = 0; round < 25; ++round) {
    MPI_Comm comm;
    MPI_Comm_dup(own_comms[thread], &comm);
    for (int i = 0; i < 4; ++i) {
      int value = thread;
      MPI_Sendrecv_replace(&value, 1, MPI_INT, right, 0, left, 0, comm, MPI_STATUS_IGNORE);
      CHECK(value == thread);
    }
    MPI_Comm_free(&comm);
  }
  return NULL;
}

static int shared_key;
static atomic_int deletions[kThreads + 1];

/* The first deletion is slow, so that the other threads replace the attribute meanwhile. */
static int count_deletion(MPI_Comm comm, int key, void* value, void* state) {
  static atomic_int calls;
  (void)comm, (void)key, (void)state;
  ++*(atomic_int*)value;
  if (calls++ == 0) usleep(200000);
  return MPI_SUCCESS;
}

static void* replace_attribute(void* number) {
  void* value;
  int is_set;
  MPI_Comm_set_attr(WORLD, shared_key, &deletions[*(int*)number]);
  MPI_Comm_get_attr(WORLD, shared_key, &value, &is_set);
  CHECK(is_set);
  return NULL;
}

static void each_replaced_attribute_is_deleted_once(void) {
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count_deletion, &shared_key, NULL);
  MPI_Comm_set_attr(WORLD, shared_key, &deletions[kThreads]);
  in_threads(replace_attribute);
  MPI_Comm_delete_attr(WORLD, shared_key);
  for (int i = 0; i <= kThreads; ++i) CHECK(deletions[i] == 1);
  MPI_Comm_free_keyval(&shared_key);
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  for (int i = 0; i < kThreads; ++i) MPI_Comm_dup(WORLD, &own_comms[i]);
  in_threads(exchange_under_own_tag);
  in_threads(claim_from_one_queue);
  in_threads(make_communicators);
  each_replaced_attribute_is_deleted_once();
  for (int i = 0; i < kThreads; ++i) MPI_Comm_free(&own_comms[i]);
  return MPI_Finalize();
}
