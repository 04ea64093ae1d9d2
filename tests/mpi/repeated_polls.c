/* A poll that has found nothing is repeated without the lock. Whatever happens next must still show
   in the very next poll. */
#include <pthread.h>

#include "check.h"

enum { kRepeats = 10, kMany = 100 };

static int test(MPI_Request* request) {
  int flag = -1;
  MPI_Test(request, &flag, MPI_STATUS_IGNORE);
  return flag;
}

static int probe(int source, int tag, MPI_Comm comm) {
  int flag = -1;
  MPI_Iprobe(source, tag, comm, &flag, MPI_STATUS_IGNORE);
  return flag;
}

static MPI_Request receive_tested_in_vain(int source, int tag) {
  MPI_Request request;
  MPI_Irecv(NULL, 0, MPI_INT, source, tag, WORLD, &request);
  for (int i = 0; i < kRepeats; ++i) CHECK(test(&request) == 0);
  return request;
}

static void* send_to_self(void* unused) {
  MPI_Send(NULL, 0, MPI_INT, rank, 0, WORLD);
  return unused;
}

static void test_a_call_of_the_same_thread_completes_it(void) {
  MPI_Request other = receive_tested_in_vain(rank, 1);
  MPI_Request request = receive_tested_in_vain(rank, 0);
  send_to_self(NULL);
  CHECK(test(&other) == 0); /* which must not revive what was known of the request */
  CHECK(test(&request) == 1);
  CHECK(test(&other) == 0);
  MPI_Cancel(&other);
  CHECK(test(&other) == 1);
}

static void test_another_thread_completes_it(void) {
  MPI_Request request = receive_tested_in_vain(rank, 0);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, send_to_self, NULL) == 0);
  pthread_join(thread, NULL);
  CHECK(test(&request) == 1);
}

static void test_other_requests_are_told_apart(void) {
  MPI_Request requests[kMany];
  for (int done = 0; done < kMany; done += 9) {
    for (int tag = 0; tag < kMany; ++tag) requests[tag] = receive_tested_in_vain(rank, tag);
    MPI_Send(NULL, 0, MPI_INT, rank, done, WORLD);
    for (int tag = 0; tag < kMany; ++tag) CHECK(tag == done || test(&requests[tag]) == 0);
    CHECK(test(&requests[done]) == 1);
    for (int tag = 0; tag < kMany; ++tag) {
      if (tag != done) MPI_Cancel(&requests[tag]);
      MPI_Wait(&requests[tag], MPI_STATUS_IGNORE);
    }
  }
}

static void test_other_patterns_are_told_apart(void) {
  MPI_Comm other;
  MPI_Request request;
  MPI_Comm_dup(WORLD, &other);
  MPI_Isend(NULL, 0, MPI_INT, rank, 0, WORLD, &request);
  MPI_Probe(rank, 0, WORLD, MPI_STATUS_IGNORE);
  for (int tag = 1; tag < kMany; ++tag) CHECK(probe(rank, tag, WORLD) == 0);
  CHECK(probe(rank, 0, WORLD) == 1);
  CHECK(probe(rank, 0, other) == 0 && probe(rank, 0, WORLD) == 1);
  CHECK(probe(left, 0, WORLD) == 0 && probe(MPI_ANY_SOURCE, 0, WORLD) == 1);
  CHECK(probe(MPI_ANY_SOURCE, 1, WORLD) == 0 && probe(MPI_PROC_NULL, 1, WORLD) == 1);
  MPI_Recv(NULL, 0, MPI_INT, rank, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Comm_free(&other);
}

int main(void) {
  start_test(MPI_THREAD_MULTIPLE);
  RUN(test_a_call_of_the_same_thread_completes_it);
  RUN(test_another_thread_completes_it);
  RUN(test_other_requests_are_told_apart);
  RUN(test_other_patterns_are_told_apart);
  return MPI_Finalize();
}
