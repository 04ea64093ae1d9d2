/* Nonblocking and persistent requests, and the ways to complete them. */
#include "check.h"

static int was_cancelled(const MPI_Status* status) {
  int flag = -1;
  MPI_Test_cancelled(status, &flag);
  return flag;
}

static void forty_thousand_are_pending_at_once(void) {
  enum { kMessages = 40000 };
  static MPI_Request requests[kMessages];
  static MPI_Status statuses[kMessages];
  int* values = numbered(kMessages, rank);
  for (int i = 0; i < kMessages && rank == 0; ++i) {
    MPI_Isend(&values[i], 1, MPI_INT, size - 1, i % 7, WORLD, &requests[i]);
  }
  MPI_Barrier(WORLD);
  for (int i = 0; i < kMessages && rank == size - 1; ++i) {
    MPI_Irecv(&values[i], 1, MPI_INT, 0, MPI_ANY_TAG, WORLD, &requests[i]);
  }
  if (rank == 0 || rank == size - 1) {
    MPI_Waitall(kMessages, requests, statuses);
    CHECK(is_numbered(values, kMessages, 0) && requests[kMessages - 1] == MPI_REQUEST_NULL);
    CHECK(rank == 0 || statuses[kMessages - 1].MPI_TAG == (kMessages - 1) % 7);
  }
  free(values);
}

static void null_and_inactive_requests_give_an_empty_status(void) {
  MPI_Request requests[2] = {MPI_REQUEST_NULL};
  MPI_Status statuses[2] = {{.MPI_TAG = 5}, {.MPI_TAG = 5}};
  int index = 0, flag = 0, indices[2];
  MPI_Recv_init(NULL, 0, MPI_INT, left, 0, WORLD, &requests[1]);
  MPI_Wait(&requests[1], &statuses[1]);
  CHECK(statuses[1].MPI_TAG == MPI_ANY_TAG && statuses[1].MPI_SOURCE == MPI_ANY_SOURCE);
  MPI_Waitany(2, requests, &index, statuses);
  CHECK(index == MPI_UNDEFINED && count_in(statuses, MPI_INT) == 0);
  MPI_Testany(2, requests, &index, &flag, statuses);
  CHECK(flag && index == MPI_UNDEFINED);
  MPI_Waitsome(2, requests, &index, indices, statuses);
  CHECK(index == MPI_UNDEFINED);
  MPI_Testall(2, requests, &flag, statuses);
  CHECK(flag && requests[1] != MPI_REQUEST_NULL);
  MPI_Request_free(&requests[1]);
  CHECK(requests[1] == MPI_REQUEST_NULL);
}

static void requests_complete_only_as_their_messages_come(void) {
  int in[4] = {0}, index = 0, flag = 1, indices[4];
  MPI_Request requests[4];
  MPI_Status statuses[4];
  for (int i = 0; i < 4; ++i) MPI_Irecv(&in[i], 1, MPI_INT, rank, i, WORLD, &requests[i]);
  MPI_Testsome(4, requests, &index, indices, statuses);
  MPI_Testany(4, requests, &indices[0], &flag, statuses);
  CHECK(index == 0 && !flag && indices[0] == MPI_UNDEFINED);

  MPI_Rsend(&size, 1, MPI_INT, rank, 2, WORLD);
  while (!flag) MPI_Request_get_status(requests[2], &flag, statuses);
  MPI_Testall(4, requests, &flag, statuses);
  CHECK(!flag && requests[2] != MPI_REQUEST_NULL);
  MPI_Waitany(4, requests, &index, statuses);
  CHECK(index == 2 && in[2] == size && requests[2] == MPI_REQUEST_NULL);

  MPI_Ssend(&size, 1, MPI_INT, rank, 3, WORLD);
  MPI_Waitsome(4, requests, &index, indices, statuses);
  CHECK(index == 1 && indices[0] == 3 && statuses[0].MPI_TAG == 3);

  MPI_Send(&size, 1, MPI_INT, rank, 1, WORLD);
  while (!flag) MPI_Test(&requests[1], &flag, MPI_STATUS_IGNORE);
  MPI_Send(&size, 1, MPI_INT, rank, 0, WORLD);
  for (flag = 0; !flag;) MPI_Testall(4, requests, &flag, MPI_STATUSES_IGNORE);
  CHECK(in[0] == size && in[1] == size);
}

static void a_synchronous_send_waits_for_its_receive(void) {
  int in = -1, flag = 1;
  MPI_Request send;
  MPI_Issend(&rank, 1, MPI_INT, right, 0, WORLD, &send);
  MPI_Probe(left, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(WORLD);
  MPI_Test(&send, &flag, MPI_STATUS_IGNORE);
  CHECK(!flag);
  MPI_Barrier(WORLD);
  MPI_Recv(&in, 1, MPI_INT, left, 0, WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&send, MPI_STATUS_IGNORE);
  CHECK(in == left);
}

static void persistent_requests_send_new_data_each_time(void) {
  static char memory[8 * (MPI_BSEND_OVERHEAD + sizeof(int))];
  int out = 0, in[3], room;
  void* returned;
  MPI_Request requests[6];
  MPI_Buffer_attach(memory, sizeof memory);
  for (int i = 0; i < 3; ++i) MPI_Recv_init(&in[i], 1, MPI_INT, left, i, WORLD, &requests[i]);
  MPI_Send_init(&out, 1, MPI_INT, right, 0, WORLD, &requests[3]);
  MPI_Ssend_init(&out, 1, MPI_INT, right, 1, WORLD, &requests[4]);
  MPI_Bsend_init(&out, 1, MPI_INT, right, 2, WORLD, &requests[5]);
  for (out = 0; out < 100; ++out) {
    MPI_Startall(5, requests);
    MPI_Start(&requests[5]);
    MPI_Waitall(6, requests, MPI_STATUSES_IGNORE);
    CHECK(in[0] == out && in[1] == out && in[2] == out);
  }
  for (int i = 0; i < 6; ++i) MPI_Request_free(&requests[i]);
  MPI_Buffer_detach(&returned, &room);
}

static void freed_sends_still_arrive(void) {
  enum { kMessages = 300 };
  int *out = numbered(kMessages, rank), in[kMessages];
  for (int i = 0; i < kMessages; ++i) {
    MPI_Request send;
    MPI_Issend(&out[i], 1, MPI_INT, right, 0, WORLD, &send);
    MPI_Request_free(&send);
  }
  for (int i = 0; i < kMessages; ++i)
    MPI_Recv(&in[i], 1, MPI_INT, left, 0, WORLD, MPI_STATUS_IGNORE);
  CHECK(is_numbered(in, kMessages, left));
  MPI_Barrier(WORLD);
  free(out);
}

static void a_cancelled_receive_takes_nothing(void) {
  int in = -1;
  MPI_Request receive;
  MPI_Status status;
  MPI_Recv_init(&in, 1, MPI_INT, left, 0, WORLD, &receive);
  MPI_Start(&receive);
  MPI_Cancel(&receive);
  MPI_Wait(&receive, &status);
  CHECK(was_cancelled(&status) && in == -1);
  MPI_Barrier(WORLD);
  MPI_Start(&receive);
  MPI_Send(&rank, 1, MPI_INT, right, 0, WORLD);
  MPI_Wait(&receive, &status);
  CHECK(!was_cancelled(&status) && in == left);
  MPI_Request_free(&receive);
}

/* The receiver gets exactly those that were not cancelled. MPICH cannot cancel sends. */
static void a_send_is_either_cancelled_or_delivered(void) {
  enum { kMessages = 40, kCount = 30000 };
  int *out = numbered(kCount, rank), *in = numbered(kCount, -1);
  int cancelled[kMessages], missing[kMessages], flag = 1;
  MPI_Request sends[kMessages];
  MPI_Status status;
  if (is_sluice()) {
    for (int i = 0; i < kMessages; ++i) {
      (i % 2 ? MPI_Issend : MPI_Isend)(out, i % 3 ? 500 : kCount, MPI_INT, right, i, WORLD,
                                       &sends[i]);
    }
    MPI_Barrier(WORLD);
    for (int i = 0; i < kMessages; ++i) {
      MPI_Cancel(&sends[i]);
      MPI_Wait(&sends[i], &status);
      cancelled[i] = was_cancelled(&status);
      CHECK(cancelled[i] || i % 2 == 0);
    }
    MPI_Sendrecv(cancelled, kMessages, MPI_INT, right, kMessages, missing, kMessages, MPI_INT, left,
                 kMessages, WORLD, &status);
    for (int i = 0; i < kMessages; ++i) {
      if (missing[i]) continue;
      MPI_Recv(in, kCount, MPI_INT, left, MPI_ANY_TAG, WORLD, &status);
      CHECK(status.MPI_TAG == i && is_numbered(in, count_in(&status, MPI_INT), left));
    }
    MPI_Iprobe(left, MPI_ANY_TAG, WORLD, &flag, &status);
    CHECK(!flag);
  }
  free(in), free(out);
}

/* Three alike but for their data, of which the first has been received. */
static void cancel_among_three(int buffered) {
  const int out[3] = {10, 11, 12};
  int in = 0, flag = 1;
  MPI_Request sends[3];
  MPI_Status status;
  for (int i = 0; i < 3; ++i) {
    (buffered ? MPI_Ibsend : MPI_Isend)(&out[i], 1, MPI_INT, right, 0, WORLD, &sends[i]);
  }
  MPI_Recv(&in, 1, MPI_INT, left, 0, WORLD, &status);
  MPI_Barrier(WORLD);
  for (int i = 0; i < 2; ++i) {
    MPI_Cancel(&sends[i]);
    MPI_Wait(&sends[i], &status);
    CHECK(was_cancelled(&status) == i);
  }
  MPI_Barrier(WORLD);
  MPI_Recv(&in, 1, MPI_INT, left, 0, WORLD, &status);
  MPI_Wait(&sends[2], &status);
  MPI_Iprobe(left, 0, WORLD, &flag, &status);
  CHECK(in == 12 && !flag);
  MPI_Barrier(WORLD);
}

static void only_the_cancelled_message_leaves_the_pool(void) {
  char room[3 * (sizeof(int) + MPI_BSEND_OVERHEAD)];
  void* detached;
  int bytes;
  if (!is_sluice()) return;
  MPI_Buffer_attach(room, sizeof room);
  cancel_among_three(0);
  cancel_among_three(1);
  MPI_Buffer_detach(&detached, &bytes);
}

/* mpi4py's tests look once, and if the send is not cancelled by then, they receive it. */
static void a_cancelled_send_to_oneself_is_settled_at_once(void) {
  int *out = numbered(50000, 1), *in = numbered(50000, 2);
  for (int round = 0; round < 12 && is_sluice(); ++round) {
    const int count = round % 3 * 25000, is_probed = round % 2;
    int flag = 0;
    MPI_Request send;
    MPI_Message message;
    MPI_Status status;
    (round < 6 ? MPI_Issend : MPI_Isend)(out, count, MPI_INT, rank, 7, WORLD, &send);
    if (is_probed) MPI_Probe(rank, 7, WORLD, &status);
    MPI_Cancel(&send);
    MPI_Request_get_status(send, &flag, &status);
    CHECK(flag);
    CHECK(was_cancelled(&status) || (round >= 6 && count == 0));
    if (!was_cancelled(&status)) MPI_Recv(in, count, MPI_INT, rank, 7, WORLD, &status);
    MPI_Request_free(&send);

    /* When it is too late, the cancel must not wait for the receive. */
    MPI_Issend(out, count, MPI_INT, rank, 7, WORLD, &send);
    MPI_Mprobe(rank, 7, WORLD, &message, &status);
    MPI_Cancel(&send);
    MPI_Mrecv(in, count, MPI_INT, &message, &status);
    MPI_Wait(&send, &status);
    CHECK(!was_cancelled(&status) && is_numbered(in, count, 1));
  }
  free(out), free(in);
}

int main(void) {
  start_test(MPI_THREAD_FUNNELED);
  RUN(only_the_cancelled_message_leaves_the_pool); /* first, while no channel can be held */
  RUN(forty_thousand_are_pending_at_once);
  RUN(null_and_inactive_requests_give_an_empty_status);
  RUN(requests_complete_only_as_their_messages_come);
  RUN(a_synchronous_send_waits_for_its_receive);
  RUN(persistent_requests_send_new_data_each_time);
  RUN(freed_sends_still_arrive);
  RUN(a_cancelled_receive_takes_nothing);
  RUN(a_send_is_either_cancelled_or_delivered);
  RUN(a_cancelled_send_to_oneself_is_settled_at_once);
  return MPI_Finalize();
}
