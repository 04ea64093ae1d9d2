/* Blocking sends and receives, and probes. */
#include "check.h"

static const int kCounts[] = {0, 1, 500, 16384, 16385, 300000};

static void every_size_goes_round_a_ring(void) {
  for (int i = 0; i < LENGTH(kCounts); ++i) {
    const int count = kCounts[i];
    int *out = numbered(count, rank), *in = numbered(count, -1);
    MPI_Status status;
    if (rank == 0) MPI_Ssend(out, count, MPI_INT, right, i, WORLD);
    MPI_Recv(in, count + 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &status);
    if (rank != 0) MPI_Send(out, count, MPI_INT, right, i, WORLD);
    CHECK(status.MPI_SOURCE == left && status.MPI_TAG == i && count_in(&status, MPI_INT) == count);
    CHECK(is_numbered(in, count, left));
    free(in), free(out);
  }
}

static void exchanges_with_neighbours_and_with_self(void) {
  for (int i = 0; i < LENGTH(kCounts); ++i) {
    const int count = kCounts[i];
    int *out = numbered(count, rank), *in = numbered(count, -1);
    MPI_Status status;
    MPI_Sendrecv(out, count, MPI_INT, 0, 1, in, count, MPI_INT, 0, 1, MPI_COMM_SELF, &status);
    CHECK(status.MPI_SOURCE == 0 && is_numbered(in, count, rank));
    MPI_Sendrecv(out, count, MPI_INT, left, 2, in, count, MPI_INT, right, 2, WORLD, &status);
    CHECK(status.MPI_SOURCE == right && is_numbered(in, count, right));
    MPI_Sendrecv_replace(out, count, MPI_INT, rank, 3, rank, 3, WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv_replace(out, count, MPI_INT, right, 4, left, 4, WORLD, &status);
    CHECK(count_in(&status, MPI_INT) == count && is_numbered(out, count, left));
    free(in), free(out);
  }
}

static void replacing_at_the_ends_of_a_line(void) {
  const int to = right > rank ? right : MPI_PROC_NULL, from = left < rank ? left : MPI_PROC_NULL;
  for (int i = 0; i < LENGTH(kCounts); ++i) {
    int* values = numbered(kCounts[i], rank);
    MPI_Status status;
    MPI_Sendrecv_replace(values, kCounts[i], MPI_INT, to, 0, from, 0, WORLD, &status);
    CHECK(status.MPI_SOURCE == from && is_numbered(values, kCounts[i], rank == 0 ? 0 : left));
    free(values);
  }
}

/* Rank 1 has overwritten its own message before it asks for rank 0's, so rank 0 must hold both. */
static void replacing_with_a_peer_that_sends_first(void) {
  for (int i = 0; i < LENGTH(kCounts) && rank < 2; ++i) {
    const int count = kCounts[i];
    int* values = numbered(count, rank);
    if (rank == 0) {
      MPI_Sendrecv_replace(values, count, MPI_INT, 1, 0, 1, 0, WORLD, MPI_STATUS_IGNORE);
    } else {
      MPI_Ssend(values, count, MPI_INT, 0, 0, WORLD);
      memset(values, 0, count * sizeof(int));
      MPI_Recv(values, count, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    }
    CHECK(is_numbered(values, count, 1 - rank));
    free(values);
  }
}

static void the_null_process_answers_at_once(void) {
  int value = 7, flag = 0;
  MPI_Status status;
  MPI_Message message;
  MPI_Ssend(&value, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD);
  MPI_Recv(&value, 1, MPI_INT, MPI_PROC_NULL, 0, WORLD, &status);
  CHECK(value == 7 && status.MPI_SOURCE == MPI_PROC_NULL && status.MPI_TAG == MPI_ANY_TAG);
  CHECK(count_in(&status, MPI_INT) == 0);
  MPI_Iprobe(MPI_PROC_NULL, 0, WORLD, &flag, &status);
  CHECK(flag && status.MPI_SOURCE == MPI_PROC_NULL);
  MPI_Mprobe(MPI_PROC_NULL, 0, WORLD, &message, &status);
  CHECK(message == MPI_MESSAGE_NO_PROC);
  MPI_Mrecv(&value, 1, MPI_INT, &message, &status);
  CHECK(message == MPI_MESSAGE_NULL && status.MPI_SOURCE == MPI_PROC_NULL);
}

/* The receiver takes the last message first, so the others must be waiting in the buffer. */
static void buffered_sends_do_not_wait(void) {
  enum { kMessages = 5, kCount = 50000 };
  const int room = kMessages * (kCount * sizeof(int) + MPI_BSEND_OVERHEAD);
  void *memory = malloc(room), *returned = NULL;
  for (int round = 0; round < 3; ++round) {
    MPI_Buffer_attach(memory, room);
    for (int tag = 0; tag < kMessages; ++tag) {
      int* out = numbered(kCount, tag);
      MPI_Bsend(out, kCount, MPI_INT, right, tag, WORLD);
      memset(out, 0, kCount * sizeof(int));
      free(out);
    }
    int *in = numbered(kCount, -1), returned_room = 0;
    for (int tag = kMessages - 1; tag >= 0; --tag) {
      MPI_Recv(in, kCount, MPI_INT, left, tag, WORLD, MPI_STATUS_IGNORE);
      CHECK(is_numbered(in, kCount, tag));
    }
    MPI_Buffer_detach(&returned, &returned_room);
    CHECK(returned == memory && returned_room == room);
    free(in);
  }
  free(memory);
}

static void the_attached_buffer_is_used_again(void) {
  enum { kCount = 40000 };
  static char memory[kCount * sizeof(int) + MPI_BSEND_OVERHEAD];
  int *values = numbered(kCount, 3), room;
  void* returned;
  MPI_Buffer_attach(memory, sizeof memory);
  for (int round = 0; round < 50 && rank < 2; ++round) {
    if (rank == 0) MPI_Bsend(values, kCount, MPI_INT, 1, 0, WORLD);
    MPI_Recv(values, kCount, MPI_INT, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Bsend(values, kCount, MPI_INT, 0, 0, WORLD);
  }
  MPI_Buffer_detach(&returned, &room);
  CHECK(is_numbered(values, kCount, 3));
  free(values);
}

/* With a small pool, the later of these messages are still with their sender when probed. */
static void probes_see_past_unwanted_messages(void) {
  enum { kMessages = 60, kCount = 1000 };
  int *out = numbered(kCount, rank), in[kCount], flag = 0;
  MPI_Request sends[kMessages], receive;
  MPI_Status status;
  MPI_Message first, second;
  for (int tag = 0; tag < kMessages; ++tag) {
    MPI_Isend(out, kCount - tag, MPI_INT, right, tag, WORLD, &sends[tag]);
  }
  MPI_Probe(MPI_ANY_SOURCE, 59, WORLD, &status);
  CHECK(status.MPI_SOURCE == left && count_in(&status, MPI_INT) == kCount - 59);
  while (!flag) MPI_Iprobe(left, 58, WORLD, &flag, &status);
  CHECK(status.MPI_TAG == 58);
  MPI_Mprobe(left, 59, WORLD, &first, &status);
  MPI_Iprobe(left, 59, WORLD, &flag, &status);
  CHECK(!flag);
  while (!flag) MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &flag, &second, &status);
  for (int tag = 1; tag < 59; ++tag) {
    MPI_Recv(in, kCount, MPI_INT, left, MPI_ANY_TAG, WORLD, &status);
    CHECK(status.MPI_TAG == tag && is_numbered(in, kCount - tag, left));
  }
  memset(in, 0, sizeof in);
  MPI_Mrecv(in, kCount, MPI_INT, &first, &status);
  CHECK(first == MPI_MESSAGE_NULL && status.MPI_TAG == 59 && is_numbered(in, kCount - 59, left));
  MPI_Imrecv(in, kCount, MPI_INT, &second, &receive);
  MPI_Wait(&receive, &status);
  CHECK(status.MPI_SOURCE == left && status.MPI_TAG == 0 && is_numbered(in, kCount, left));
  MPI_Waitall(kMessages, sends, MPI_STATUSES_IGNORE);
  free(out);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(every_size_goes_round_a_ring);
  RUN(exchanges_with_neighbours_and_with_self);
  RUN(replacing_at_the_ends_of_a_line);
  RUN(replacing_with_a_peer_that_sends_first);
  RUN(the_null_process_answers_at_once);
  RUN(buffered_sends_do_not_wait);
  RUN(the_attached_buffer_is_used_again);
  RUN(probes_see_past_unwanted_messages);
  return MPI_Finalize();
}
