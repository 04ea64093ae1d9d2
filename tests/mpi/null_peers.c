/* Nonblocking sends and receives with MPI_PROC_NULL, which need no lock. */
#include "check.h"

static int word = 7;

static void start_both(MPI_Comm comm, MPI_Request* requests) {
  MPI_Irecv(&word, 1, MPI_INT, MPI_PROC_NULL, 3, comm, &requests[0]);
  MPI_Isend(&word, 1, MPI_INT, MPI_PROC_NULL, 3, comm, &requests[1]);
  CHECK(requests[0] != MPI_REQUEST_NULL && requests[1] != MPI_REQUEST_NULL);
}

static void check_from_nobody(const MPI_Status* status) {
  int cancelled = 1;
  MPI_Test_cancelled(status, &cancelled);
  CHECK(!cancelled && count_in(status, MPI_INT) == 0 && word == 7);
  if (is_sluice()) CHECK(status->MPI_SOURCE == MPI_PROC_NULL && status->MPI_TAG == MPI_ANY_TAG);
}

static void test_every_call_completes_them(void) {
  for (int way = 0; way < 5; ++way) {
    MPI_Request requests[2];
    MPI_Status statuses[2];
    int flag = 1, indices[2] = {0}, count = 2;
    memset(statuses, 0x55, sizeof statuses);
    start_both(WORLD, requests);
    if (way == 0) MPI_Waitall(2, requests, statuses);
    if (way == 1) MPI_Testsome(2, requests, &count, indices, statuses);
    if (way == 2) MPI_Waitany(2, requests, indices, statuses);
    if (way == 3) MPI_Test(requests, &flag, statuses);
    if (way == 4) {
      MPI_Cancel(requests);
      MPI_Request_get_status(requests[0], &flag, statuses);
      CHECK(requests[0] != MPI_REQUEST_NULL);
      MPI_Request_free(requests);
    }
    CHECK(flag && count == 2 && indices[0] == 0 && requests[0] == MPI_REQUEST_NULL);
    CHECK((requests[1] == MPI_REQUEST_NULL) == (way < 2));
    check_from_nobody(statuses);
    MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
  }
}

static void test_beside_real_requests(void) {
  for (int turn = 0; turn < 3; ++turn) {
    MPI_Request requests[6];
    MPI_Status statuses[6];
    int got = -1;
    start_both(WORLD, &requests[0]);
    MPI_Irecv(&got, 1, MPI_INT, left, 0, WORLD, &requests[2]);
    start_both(WORLD, &requests[3]);
    MPI_Isend(&rank, 1, MPI_INT, right, 0, WORLD, &requests[5]);
    MPI_Waitall(6, requests, statuses);
    CHECK(got == left && statuses[2].MPI_SOURCE == left);
    check_from_nobody(&statuses[0]);
    check_from_nobody(&statuses[3]);
    for (int i = 0; i < 6; ++i) CHECK(requests[i] == MPI_REQUEST_NULL);
  }
}

static void test_very_many(void) {
  enum { kMany = 1000 };
  MPI_Request requests[kMany];
  MPI_Status statuses[kMany];
  for (int i = 0; i < kMany; i += 2) start_both(WORLD, &requests[i]);
  MPI_Waitall(kMany, requests, statuses);
  for (int i = 0; i < kMany; i += 2) check_from_nobody(&statuses[i]);
}

/* So many that some are ordinary requests, as all persistent ones are. */
static void test_no_kind_of_send_is_cancelled(void) {
  enum { kMany = 400 };
  MPI_Request requests[kMany];
  MPI_Status statuses[kMany];
  int (*const sends[])(const void*, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request*) = {
      MPI_Isend,     MPI_Issend,     MPI_Irsend,     MPI_Ibsend,
      MPI_Send_init, MPI_Ssend_init, MPI_Rsend_init, MPI_Bsend_init};
  for (int kind = 0; kind < 8; ++kind) {
    const int is_persistent = kind >= 4;
    for (int i = 0; i < kMany; ++i)
      sends[kind](&word, 1, MPI_INT, MPI_PROC_NULL, 3, WORLD, &requests[i]);
    for (int run = 0; run <= is_persistent; ++run) {
      if (is_persistent) MPI_Startall(kMany, requests);
      for (int i = 0; i < kMany; ++i) MPI_Cancel(&requests[i]);
      MPI_Waitall(kMany, requests, statuses);
      for (int i = 0, cancelled = 1; i < kMany; ++i) {
        MPI_Test_cancelled(&statuses[i], &cancelled);
        CHECK(!cancelled);
      }
    }
    for (int i = 0; is_persistent && i < kMany; ++i) MPI_Request_free(&requests[i]);
  }
}

static void test_a_persistent_receive_is_not_cancelled(void) {
  MPI_Request request;
  MPI_Status status;
  MPI_Recv_init(&word, 1, MPI_INT, MPI_PROC_NULL, 3, WORLD, &request);
  MPI_Start(&request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  check_from_nobody(&status);
  MPI_Request_free(&request);
}

/* The world's handler would end the job. */
static void test_errors_go_to_their_communicator(void) {
  MPI_Comm lenient;
  MPI_Request requests[2], unused;
  MPI_Comm_dup(WORLD, &lenient);
  MPI_Comm_set_errhandler(lenient, MPI_ERRORS_RETURN);
  start_both(lenient, requests);
  CHECK_CLASS(MPI_ERR_REQUEST, MPI_Start(requests));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Test(requests, NULL, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Waitany(2, requests, NULL, MPI_STATUS_IGNORE));
  CHECK_CLASS(MPI_ERR_TAG, MPI_Isend(&word, 1, MPI_INT, MPI_PROC_NULL, -5, lenient, &unused));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Irecv(&word, -1, MPI_INT, MPI_PROC_NULL, 0, lenient, &unused));
  MPI_Comm_free(&lenient);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_every_call_completes_them);
  RUN(test_beside_real_requests);
  RUN(test_very_many);
  if (is_sluice()) RUN(test_no_kind_of_send_is_cancelled);
  if (is_sluice()) RUN(test_a_persistent_receive_is_not_cancelled);
  if (is_sluice()) RUN(test_errors_go_to_their_communicator);
  return MPI_Finalize();
}
