/* Two ranks. A mistake leaves a message over, which a later call must not succeed with. The
   argument names the case. */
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

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  (strcmp(argv[1], "persistent") == 0 ? persistent : skipped)();
  return MPI_Finalize();
}
