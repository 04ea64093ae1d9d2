/* Rank 1 cancels or frees every kind of send to rank 0, of each length and at each stage. A send
   that nothing has matched must be cancelled, and any other must arrive whole and once. */
#include "../check.h"

enum { RECEIVER, SENDER };
enum { TRIED, FILLER, MARKER };
enum { STARTED, PROBED, BEHIND_FILLERS, AFTER_FILLERS, CLAIMED, RECEIVED, AWAITED, STAGES };
enum { CANCEL_AND_WAIT, CANCEL_AND_FREE, FREE, ENDINGS };
enum { FILLERS = 20, FILLER_BYTES = 8192, MOST_INTS = 80000 };

typedef int (*Send)(const void*, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request*);
typedef struct {
  Send send;
  int is_persistent, is_ready;
} Kind;
typedef struct {
  Kind kind;
  int count, stride, stage, ending, seed;
} Trial;

static void pass_marker(int from) {
  if (rank == from) MPI_Send(NULL, 0, MPI_BYTE, 1 - from, MARKER, WORLD);
  if (rank != from) MPI_Recv(NULL, 0, MPI_BYTE, from, MARKER, WORLD, MPI_STATUS_IGNORE);
}

static void move_fillers(void) {
  static char filler[FILLER_BYTES];
  for (int i = 0; i < FILLERS; ++i) {
    if (rank == SENDER) MPI_Send(filler, sizeof filler, MPI_BYTE, RECEIVER, FILLER, WORLD);
    if (rank == RECEIVER)
      MPI_Recv(filler, sizeof filler, MPI_BYTE, SENDER, FILLER, WORLD, MPI_STATUS_IGNORE);
  }
}

static void send_in(Trial trial) {
  int* const values = numbered(trial.count, trial.seed);
  int* data = calloc(trial.count * trial.stride, sizeof *data);
  for (int i = 0; i < trial.count; ++i) data[i * trial.stride] = values[i];
  free(values);
  MPI_Datatype type;
  MPI_Type_vector(trial.count, 1, trial.stride, MPI_INT, &type);
  MPI_Type_commit(&type);

  if (trial.stage == BEHIND_FILLERS || trial.stage == AFTER_FILLERS) move_fillers();
  if (trial.stage == AWAITED) pass_marker(RECEIVER);
  MPI_Request request;
  trial.kind.send(data, 1, type, RECEIVER, TRIED, WORLD, &request);
  MPI_Type_free(&type);
  if (trial.kind.is_persistent) MPI_Start(&request);
  if (trial.stage != STARTED && trial.stage != AWAITED) pass_marker(SENDER), pass_marker(RECEIVER);

  int cancelled = trial.ending == CANCEL_AND_FREE ? -1 : 0;
  if (trial.ending != FREE) MPI_Cancel(&request);
  if (trial.ending == CANCEL_AND_WAIT) {
    MPI_Status status;
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    CHECK(trial.stage == AWAITED || cancelled == (trial.stage < CLAIMED));
    free(data), data = NULL;
  }
  if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  MPI_Send(&cancelled, 1, MPI_INT, RECEIVER, MARKER, WORLD);
  MPI_Send(NULL, 0, MPI_INT, RECEIVER, TRIED, WORLD);
  pass_marker(RECEIVER);
  free(data);
}

/* An empty message follows the tried one, so a receive gets one or the other. */
static void receive_in(Trial trial) {
  int* const data = numbered(trial.count, -1);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message claimed;
  MPI_Status status;
  if (trial.stage == AWAITED) {
    MPI_Irecv(data, trial.count, MPI_INT, SENDER, TRIED, WORLD, &request);
  } else if (trial.stage != STARTED) {
    pass_marker(SENDER);
  }
  if (trial.stage == AFTER_FILLERS) move_fillers();
  if (trial.stage == PROBED || trial.stage == AFTER_FILLERS)
    MPI_Probe(SENDER, TRIED, WORLD, &status);
  if (trial.stage == CLAIMED) MPI_Mprobe(SENDER, TRIED, WORLD, &claimed, &status);
  if (trial.stage == RECEIVED) MPI_Recv(data, trial.count, MPI_INT, SENDER, TRIED, WORLD, &status);
  if (trial.stage != STARTED) pass_marker(RECEIVER);

  int cancelled;
  MPI_Recv(&cancelled, 1, MPI_INT, SENDER, MARKER, WORLD, MPI_STATUS_IGNORE);
  if (trial.stage == BEHIND_FILLERS) move_fillers();
  if (trial.stage < CLAIMED) MPI_Recv(data, trial.count, MPI_INT, SENDER, TRIED, WORLD, &status);
  if (trial.stage == CLAIMED) MPI_Mrecv(data, trial.count, MPI_INT, &claimed, &status);
  if (trial.stage == AWAITED) MPI_Wait(&request, &status);
  const int has_come = count_in(&status, MPI_INT) > 0;
  CHECK(cancelled != has_come);
  if (has_come) {
    CHECK(is_numbered(data, trial.count, trial.seed));
    MPI_Recv(NULL, 0, MPI_INT, SENDER, TRIED, WORLD, MPI_STATUS_IGNORE);
  }
  pass_marker(RECEIVER);
  free(data);
}

static void try_each_stage(Kind kind, int count, int stride) {
  static int seed;
  for (int stage = kind.is_ready ? AWAITED : STARTED; stage < STAGES; ++stage) {
    for (int ending = 0; ending < ENDINGS; ++ending) {
      (rank == SENDER ? send_in : receive_in)((Trial){kind, count, stride, stage, ending, ++seed});
    }
  }
}

int main(void) {
  const Kind kinds[] = {{MPI_Isend, 0, 0},      {MPI_Issend, 0, 0},    {MPI_Ibsend, 0, 0},
                        {MPI_Irsend, 0, 1},     {MPI_Send_init, 1, 0}, {MPI_Ssend_init, 1, 0},
                        {MPI_Bsend_init, 1, 0}, {MPI_Rsend_init, 1, 1}};
  const int counts[] = {2, 2000, 12000, MOST_INTS};
  static char attached[MOST_INTS * sizeof(int) + MPI_BSEND_OVERHEAD];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Buffer_attach(attached, sizeof attached);
  for (int kind = 0; kind < LENGTH(kinds); ++kind) {
    for (int count = LENGTH(counts) - 1; count >= 0; --count) {
      for (int stride = 1; stride <= 2; ++stride)
        try_each_stage(kinds[kind], counts[count], stride);
    }
  }
  return MPI_Finalize();
}
