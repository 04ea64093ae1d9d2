/* Two ranks, unless a case says otherwise. A mistake leaves a message over, which a later call must
   not succeed with. The argument names the case. */
#include "../check.h"

/* The root sends one piece more in each run than the other rank takes. So that rank's third run
   finds pieces of just the sizes that it expects. */
static void persistent(void) {
  enum { kPiece = 256 * 1024 };
  static char data[2 * kPiece];
  MPI_Request request;
  MPI_Bcast_init(data, rank == 0 ? 2 * kPiece : kPiece, MPI_CHAR, 0, WORLD, MPI_INFO_NULL,
                 &request);
  for (int run = 0; run < (rank == 0 ? 2 : 3); ++run) {
    MPI_Start(&request);
    CHECK_CLASS(rank == 0 ? MPI_SUCCESS : MPI_ERR_TRUNCATE, MPI_Wait(&request, MPI_STATUS_IGNORE));
  }
  MPI_Request_free(&request);
}

/* Rank 1 is refused, and goes on to its next call, which is of the same function. */
static void skipped(void) {
  for (int round = 0; round < 2; ++round) {
    int value = rank == 0 ? round : -1;
    const int code = MPI_Bcast(&value, rank == 1 && round == 0 ? -1 : 1, MPI_INT, 0, WORLD);
    CHECK(code != MPI_SUCCESS || value == round);
  }
}

/* Rank 0 sends one more than rank 1 asks for, so rank 1 waits for none even if it is one ahead.
   Returns how many succeeded, all of them with their own data. */
static int broadcasts(void) {
  int succeeded = 0;
  for (int round = 0; round < (rank == 0 ? 3 : 2); ++round) {
    int value = rank == 0 ? round : -1;
    if (MPI_Bcast(&value, 1, MPI_INT, 0, WORLD) != MPI_SUCCESS) continue;
    CHECK(value == round);
    ++succeeded;
  }
  return succeeded;
}

static void refused_twice(void) {
  int values[2] = {7, 7}, own;
  for (int attempt = 0; attempt <= rank; ++attempt) {
    MPI_Scatter(values, 1, MPI_INT, &own, rank == 1 ? -1 : 1, MPI_INT, 0, WORLD);
  }
  CHECK(broadcasts() >= 2);
}

/* The constructor shows that the next broadcast is no second attempt. */
static void constructor_between(void) {
  int value = 7;
  MPI_Comm copy;
  MPI_Bcast(&value, rank == 1 ? -1 : 1, MPI_INT, 0, WORLD);
  CHECK(MPI_Comm_dup(WORLD, &copy) == MPI_SUCCESS);
  CHECK(broadcasts() >= 2);
  MPI_Comm_free(&copy);
}

/* Rank 0 does not make the refused call at all. */
static void extra(void) {
  int value = 7;
  if (rank == 1)
    CHECK_CLASS(MPI_ERR_COUNT, MPI_Reduce(&value, NULL, -1, MPI_INT, MPI_SUM, 0, WORLD));
  broadcasts();
}

/* Rank 1's second call meets rank 0's first. */
static void skipped_split(void) {
  MPI_Comm made;
  if (rank == 1) CHECK_CLASS(MPI_ERR_ARG, MPI_Comm_split(WORLD, 0, 0, NULL));
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Comm_split(WORLD, 0, 0, &made));
}

static void skipped_create(void) {
  MPI_Comm made;
  if (rank == 0) {
    CHECK_CLASS(MPI_ERR_OTHER, MPI_Comm_create(WORLD, MPI_GROUP_EMPTY, &made));
  } else {
    CHECK_CLASS(MPI_ERR_GROUP, MPI_Comm_create(WORLD, MPI_GROUP_NULL, &made));
    CHECK_CLASS(MPI_ERR_OTHER, MPI_Comm_dup(WORLD, &made));
  }
}

/* The refused call's message is empty, and so would pass for a shorter block. */
static void skipped_empty(void) {
  const int counts[2] = {0, 0}, places[2] = {0, 0};
  int value = 7;
  if (rank == 1) MPI_Scatterv(NULL, NULL, NULL, MPI_INT, &value, -1, MPI_INT, 0, WORLD);
  CHECK_CLASS(rank == 0 ? MPI_SUCCESS : MPI_ERR_OTHER,
              MPI_Scatterv(places, counts, places, MPI_INT, &value, 1, MPI_INT, 0, WORLD));
}

/* Ranks that are refused alike stay in step. If they go on to another function, it does not
   matter how often each has tried. */
static void all_refused(void) {
  int value = 7;
  MPI_Comm made;
  for (int attempt = 0; attempt < 2; ++attempt) MPI_Comm_split(WORLD, 0, 0, NULL);
  CHECK(MPI_Comm_split(WORLD, 0, 0, &made) == MPI_SUCCESS);
  MPI_Comm_free(&made);
  for (int attempt = 0; attempt <= rank; ++attempt) MPI_Bcast(&value, -1, MPI_INT, 0, WORLD);
  CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS);
  for (int attempt = 0; attempt < 2; ++attempt) MPI_Bcast(&value, -1, MPI_INT, 0, WORLD);
  CHECK(broadcasts() >= 2);
}

/* Both are refused in the first round, and rank 1 in the second too. Neither repeats a call. */
static void skipped_unequally(void) {
  for (int round = 0; round < 3; ++round) {
    int value = rank == 0 ? round : -1;
    const int code = MPI_Bcast(&value, round <= rank ? -1 : 1, MPI_INT, 0, WORLD);
    CHECK(code != MPI_SUCCESS || value == round);
  }
}

/* Rank 1 is refused in a whole round of a loop, and its next round meets rank 0's first. */
static void skipped_two_constructors(void) {
  MPI_Comm made;
  if (rank == 1) CHECK_CLASS(MPI_ERR_ARG, MPI_Comm_split(WORLD, 0, 0, NULL));
  if (rank == 1) CHECK_CLASS(MPI_ERR_ARG, MPI_Comm_dup(WORLD, NULL));
  CHECK_CLASS(MPI_ERR_OTHER, MPI_Comm_split(WORLD, 0, 0, &made));
}

/* Nor does it matter which form of a function each rank calls. */
static void mixed_forms(void) {
  MPI_Comm made[2];
  MPI_Request request;
  int value = rank == 0 ? 7 : -1;
  CHECK((rank == 0 ? MPI_Bcast(&value, 1, MPI_INT, 0, WORLD)
                   : MPI_Bcast_c(&value, 1, MPI_INT, 0, WORLD)) == MPI_SUCCESS);
  CHECK(value == 7);
  CHECK((rank == 0 ? MPI_Comm_dup(WORLD, &made[0])
                   : MPI_Comm_dup_with_info(WORLD, MPI_INFO_NULL, &made[0])) == MPI_SUCCESS);
  CHECK((rank == 0
             ? MPI_Comm_idup(WORLD, &made[1], &request)
             : MPI_Comm_idup_with_info(WORLD, MPI_INFO_NULL, &made[1], &request)) == MPI_SUCCESS);
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS);
  for (int round = 0; round < 3; ++round) {
    value = rank == 0 ? round : -1;
    CHECK(MPI_Bcast(&value, 1, MPI_INT, 0, WORLD) == MPI_SUCCESS && value == round);
  }
  for (int index = 0; index < 2; ++index) MPI_Comm_free(&made[index]);
}

/* In the first round, so many ranks from the top also name a buffered send that has no buffer. No
   rank repeats a round. Returns how many succeeded, all of them with their own data. */
static int persistent_rounds(int refused_ranks) {
  int value = 0, succeeded = 0;
  MPI_Request requests[2];
  MPI_Bsend_init(&value, 1, MPI_INT, rank, 0, WORLD, &requests[0]);
  MPI_Bcast_init(&value, 1, MPI_INT, 0, WORLD, MPI_INFO_NULL, &requests[1]);
  for (int round = 0; round < 3; ++round) {
    value = rank == 0 ? round : -1;
    if (round == 0 && rank >= 2 - refused_ranks) {
      CHECK_CLASS(MPI_ERR_BUFFER, MPI_Startall(2, requests));
      continue;
    }
    CHECK(MPI_Start(&requests[1]) == MPI_SUCCESS);
    if (MPI_Wait(&requests[1], MPI_STATUS_IGNORE) != MPI_SUCCESS) continue;
    CHECK(value == round);
    ++succeeded;
  }
  for (int index = 0; index < 2; ++index) MPI_Request_free(&requests[index]);
  return succeeded;
}

static void skipped_start(void) { persistent_rounds(1); }
static void all_starts_refused(void) { CHECK(persistent_rounds(2) == 2); }

/* A large collective draws a ticket before each run, in messages that bear its stamp too. Another
   one must still get its turn afterwards. */
static void skip_a_large_start(void) {
  enum { kCount = 100000 };
  static int in[kCount], out[kCount];
  MPI_Request requests[3];
  MPI_Bsend_init(in, 1, MPI_INT, rank, 0, WORLD, &requests[0]); /* it has no buffer */
  for (int index = 1; index < 3; ++index) {
    MPI_Allreduce_init(in, out, kCount, MPI_INT, MPI_SUM, WORLD, MPI_INFO_NULL, &requests[index]);
  }
  for (int round = 0; round < 3; ++round) {
    if (round == 1 && rank == 1) CHECK_CLASS(MPI_ERR_BUFFER, MPI_Startall(2, requests));
    MPI_Start(&requests[1]);
    CHECK_CLASS(round == 0 ? MPI_SUCCESS : MPI_ERR_OTHER,
                MPI_Wait(&requests[1], MPI_STATUS_IGNORE));
    MPI_Start(&requests[2]);
    CHECK(MPI_Wait(&requests[2], MPI_STATUS_IGNORE) == MPI_SUCCESS);
  }
  for (int index = 0; index < 3; ++index) MPI_Request_free(&requests[index]);
}

/* The first four that are made need no ticket, so only the third pair draws any. */
static void skipped_large_start(void) {
  for (int pair = 0; pair < 3; ++pair) skip_a_large_start();
}

/* Four ranks on two machines. Rank 3 leaves a broadcast out. So its
   next one meets the others' first, and it hears from rank 2 with either root. */
static void skipped_root(void) {
  int value = rank;
  if (rank == 3) {
    CHECK_CLASS(MPI_ERR_OTHER, MPI_Bcast(&value, 1, MPI_INT, 1, WORLD));
  } else {
    CHECK(MPI_Bcast(&value, 1, MPI_INT, 0, WORLD) == MPI_SUCCESS && value == 0);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  const struct {
    const char* name;
    void (*run)(void);
  } cases[] = {{"persistent", persistent},
               {"skipped", skipped},
               {"refused-twice", refused_twice},
               {"constructor-between", constructor_between},
               {"extra", extra},
               {"skipped-split", skipped_split},
               {"skipped-create", skipped_create},
               {"skipped-empty", skipped_empty},
               {"skipped-unequally", skipped_unequally},
               {"skipped-two-constructors", skipped_two_constructors},
               {"skipped-start", skipped_start},
               {"skipped-large-start", skipped_large_start},
               {"skipped-root", skipped_root},
               {"all-starts-refused", all_starts_refused},
               {"all-refused", all_refused},
               {"mixed-forms", mixed_forms}};
  for (size_t index = 0; index < sizeof cases / sizeof *cases; ++index) {
    if (strcmp(argv[1], cases[index].name) != 0) continue;
    cases[index].run();
    return MPI_Finalize();
  }
  return 1;
}
