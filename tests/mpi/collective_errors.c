/* Bad arguments to a collective give the proper error, and leave the communicator usable. */
#include "check.h"

static void test_bad_arguments(void) {
  int in[64] = {0}, out[64];
  MPI_Op op = MPI_SUM;
  CHECK_CLASS(MPI_ERR_COMM, MPI_Barrier(MPI_COMM_NULL));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Ibarrier(WORLD, NULL));
  CHECK_CLASS(MPI_ERR_ROOT, MPI_Bcast(in, 1, MPI_INT, size, WORLD));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Bcast(in, -1, MPI_INT, 0, WORLD));
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Bcast(in, 1, MPI_DATATYPE_NULL, 0, WORLD));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Bcast(NULL, 1, MPI_INT, 0, WORLD));
  CHECK_CLASS(MPI_ERR_ROOT, MPI_Reduce(in, out, 1, MPI_INT, MPI_SUM, -1, WORLD));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Allreduce(in, in, 1, MPI_INT, MPI_SUM, WORLD));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Allreduce(in, MPI_IN_PLACE, 1, MPI_INT, MPI_SUM, WORLD));
  CHECK_CLASS(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_INT, MPI_OP_NULL, WORLD));
  CHECK_CLASS(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_FLOAT, MPI_BXOR, WORLD));
  CHECK_CLASS(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_INT, MPI_MINLOC, WORLD));
  CHECK_CLASS(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_INT, MPI_REPLACE, WORLD));
  CHECK_CLASS(MPI_ERR_BUFFER, MPI_Alltoall(in, 1, MPI_INT, in, 1, MPI_INT, WORLD));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Allgatherv(in, 1, MPI_INT, out, NULL, NULL, MPI_INT, WORLD));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Reduce_scatter_block(in, out, -1, MPI_INT, op, WORLD));
  CHECK_CLASS(MPI_ERR_OP, MPI_Op_free(&op));
}

static void test_ranks_that_disagree(void) {
  int data[4] = {1, 2, 3, 4}, all[64];
  const int last = rank == size - 1;
  int code = MPI_Bcast(data, last ? 1 : 2, MPI_INT, 0, WORLD);
  CHECK(class_of(code) == (last ? MPI_ERR_TRUNCATE : MPI_SUCCESS));
  code = MPI_Bcast(data, last ? 3 : 2, MPI_INT, 0, WORLD);
  CHECK(class_of(code) == (last ? MPI_ERR_OTHER : MPI_SUCCESS));
  CHECK(MPI_Allreduce(data, all, last ? 3 : 2, MPI_INT, MPI_SUM, WORLD) != MPI_SUCCESS);

  MPI_Request request;
  MPI_Igather(data, last ? 2 : 1, MPI_INT, all, 1, MPI_INT, 0, WORLD, &request);
  code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(rank != 0 || code != MPI_SUCCESS);
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  CHECK(size <= 64);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  test_bad_arguments();
  test_ranks_that_disagree();
  int sum = 1;
  CHECK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, WORLD) == MPI_SUCCESS);
  CHECK(sum == size);
  MPI_Finalize();
  return 0;
}
