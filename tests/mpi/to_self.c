/* Messages from a rank to itself, which may be copied straight into a posted receive. */
#include "check.h"

/* The first message is still on its way when the receives are posted. */
static void test_order_is_kept(void) {
  const int first = 1, second = 2;
  int got[2] = {0};
  MPI_Request requests[3];
  MPI_Status statuses[3];
  MPI_Isend(&first, 1, MPI_INT, rank, 0, WORLD, &requests[0]);
  MPI_Irecv(&got[0], 1, MPI_INT, rank, 0, WORLD, &requests[1]);
  MPI_Irecv(&got[1], 1, MPI_INT, rank, 0, WORLD, &requests[2]);
  MPI_Send(&second, 1, MPI_INT, rank, 0, WORLD);
  MPI_Waitall(3, requests, statuses);
  CHECK(got[0] == first && got[1] == second);
}

static void test_gaps_on_either_side(void) {
  const int sent[3] = {1, 2, 3};
  MPI_Datatype types[2];
  for (int gap = 0; gap < 2; ++gap) {
    MPI_Type_vector(2, 1, 1 + gap, MPI_INT, &types[gap]);
    MPI_Type_commit(&types[gap]);
  }
  for (int out = 0; out < 2; ++out) {
    for (int in = 0; in < 2; ++in) {
      int got[3] = {0};
      MPI_Status status;
      MPI_Sendrecv(sent, 1, types[out], rank, 5, got, 1, types[in], MPI_ANY_SOURCE, MPI_ANY_TAG,
                   WORLD, &status);
      CHECK(got[0] == 1 && got[1 + in] == 2 + out && got[2 - in] == 0);
      CHECK(status.MPI_SOURCE == rank && status.MPI_TAG == 5);
    }
  }
  for (int gap = 0; gap < 2; ++gap) MPI_Type_free(&types[gap]);
}

static void test_truncation(void) {
  const int sent[2] = {1, 2};
  int got[2] = {0};
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  CHECK_CLASS(MPI_ERR_TRUNCATE, MPI_Sendrecv(sent, 2, MPI_INT, rank, 0, got, 1, MPI_INT, rank, 0,
                                             WORLD, MPI_STATUS_IGNORE));
  CHECK(got[1] == 0);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  test_order_is_kept();
  test_gaps_on_either_side();
  test_truncation();
  MPI_Finalize();
  return 0;
}
