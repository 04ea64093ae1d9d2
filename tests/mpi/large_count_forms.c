/* The large-count forms of messages and datatypes, with little data. special/beyond_int.c moves
   more than an int can count. */
#include "check.h"

enum { kCount = 300, kWays = 12 };
static const MPI_Count kHuge = (1L << 32) + 3;

static void test_every_kind_of_send(void) {
  static char attached[4 * (kCount * sizeof(int) + MPI_BSEND_OVERHEAD)];
  static int in[kWays][kCount];
  int* out = numbered(kCount, rank);
  MPI_Request receives[kWays], sends[8];
  MPI_Buffer_attach_c(attached, sizeof attached);
  for (int way = 0; way < kWays; ++way) {
    (way % 2 ? MPI_Recv_init_c : MPI_Irecv_c)(in[way], kCount, MPI_INT, left, way, WORLD,
                                              &receives[way]);
    if (way % 2) MPI_Start(&receives[way]);
  }
  MPI_Barrier(WORLD);
  MPI_Send_c(out, kCount, MPI_INT, right, 0, WORLD);
  MPI_Ssend_c(out, kCount, MPI_INT, right, 1, WORLD);
  MPI_Rsend_c(out, kCount, MPI_INT, right, 2, WORLD);
  MPI_Bsend_c(out, kCount, MPI_INT, right, 3, WORLD);
  MPI_Isend_c(out, kCount, MPI_INT, right, 4, WORLD, &sends[0]);
  MPI_Issend_c(out, kCount, MPI_INT, right, 5, WORLD, &sends[1]);
  MPI_Irsend_c(out, kCount, MPI_INT, right, 6, WORLD, &sends[2]);
  MPI_Ibsend_c(out, kCount, MPI_INT, right, 7, WORLD, &sends[3]);
  MPI_Send_init_c(out, kCount, MPI_INT, right, 8, WORLD, &sends[4]);
  MPI_Ssend_init_c(out, kCount, MPI_INT, right, 9, WORLD, &sends[5]);
  MPI_Rsend_init_c(out, kCount, MPI_INT, right, 10, WORLD, &sends[6]);
  MPI_Bsend_init_c(out, kCount, MPI_INT, right, 11, WORLD, &sends[7]);
  MPI_Startall(4, &sends[4]);
  MPI_Waitall(8, sends, MPI_STATUSES_IGNORE);
  MPI_Waitall(kWays, receives, MPI_STATUSES_IGNORE);
  for (int way = 0; way < kWays; ++way) {
    CHECK(is_numbered(in[way], kCount, left));
    if (way % 2) MPI_Request_free(&receives[way]);
  }
  for (int i = 4; i < 8; ++i) MPI_Request_free(&sends[i]);
  void* address;
  MPI_Count bytes = -1;
  MPI_Buffer_detach_c(&address, &bytes);
  CHECK(address == attached && bytes == sizeof attached);
  free(out);
}

static void test_every_kind_of_receive(void) {
  int* out = numbered(kCount, rank);
  int in[3][kCount];
  MPI_Message message;
  MPI_Request request;
  MPI_Status status;
  for (int i = 0; i < 3; ++i) MPI_Send(out, kCount, MPI_INT, right, 0, WORLD);
  MPI_Recv_c(in[0], kCount, MPI_INT, left, 0, WORLD, &status);
  MPI_Mprobe(left, 0, WORLD, &message, &status);
  MPI_Mrecv_c(in[1], kCount, MPI_INT, &message, &status);
  MPI_Mprobe(left, 0, WORLD, &message, &status);
  MPI_Imrecv_c(in[2], kCount, MPI_INT, &message, &request);
  MPI_Wait(&request, &status);
  for (int i = 0; i < 3; ++i) CHECK(is_numbered(in[i], kCount, left));
  MPI_Sendrecv_c(out, kCount, MPI_INT, left, 0, in[0], kCount, MPI_INT, right, 0, WORLD, &status);
  MPI_Sendrecv_replace_c(out, kCount, MPI_INT, left, 0, right, 0, WORLD, &status);
  CHECK(is_numbered(in[0], kCount, right) && is_numbered(out, kCount, right));
  free(out);
}

/* Checks a type of bytes, and the sum of the large counts that it reports. Then frees it. */
static void expect_type(MPI_Datatype type, MPI_Count bytes, MPI_Count start, MPI_Count span,
                        int integers, int counts, MPI_Count sum_of_counts) {
  MPI_Count a, b, c, d, large[8];
  MPI_Datatype parts[2];
  int small[8], combiner;
  MPI_Type_size_c(type, &a);
  MPI_Type_size(type, &small[0]);
  CHECK(a == bytes && small[0] == (bytes >> 31 ? MPI_UNDEFINED : bytes));
  MPI_Type_get_true_extent_c(type, &a, &b);
  CHECK(a == start && b == span);
  MPI_Type_get_envelope_c(type, &a, &b, &c, &d, &combiner);
  CHECK(a == integers && b == 0 && c == counts);
  MPI_Type_get_contents_c(type, a, b, c, d, small, NULL, large, parts);
  for (int i = 0; i < counts; ++i) sum_of_counts -= large[i];
  CHECK(sum_of_counts == 0 && parts[0] == MPI_BYTE);
  CHECK_CLASS(MPI_ERR_TYPE, MPI_Type_get_envelope(type, small, small, small, &combiner));
  MPI_Type_free(&type);
}

static void test_constructors(void) {
  const MPI_Count n = kHuge, lengths[] = {n, 1}, places[] = {5, 2 * n};
  const MPI_Datatype byte = MPI_BYTE, types[] = {byte, MPI_INT};
  MPI_Datatype type;
  MPI_Type_contiguous_c(n, byte, &type);
  expect_type(type, n, 0, n, 0, 1, n);
  MPI_Type_vector_c(n, 1, 2, byte, &type);
  expect_type(type, n, 0, 2 * n - 1, 0, 3, n + 3);
  MPI_Type_create_hvector_c(2, n, 2 * n, byte, &type);
  expect_type(type, 2 * n, 0, 3 * n, 0, 3, 3 * n + 2);
  MPI_Type_indexed_c(2, lengths, places, byte, &type);
  expect_type(type, n + 1, 5, 2 * n - 4, 0, 5, 3 * n + 8);
  MPI_Type_create_hindexed_c(2, lengths, places, byte, &type);
  expect_type(type, n + 1, 5, 2 * n - 4, 0, 5, 3 * n + 8);
  MPI_Type_create_indexed_block_c(2, n, places, byte, &type);
  expect_type(type, 2 * n, 5, 3 * n - 5, 0, 4, 3 * n + 7);
  MPI_Type_create_hindexed_block_c(2, n, places, byte, &type);
  expect_type(type, 2 * n, 5, 3 * n - 5, 0, 4, 3 * n + 7);
  MPI_Type_create_struct_c(2, lengths, places, types, &type);
  expect_type(type, n + 4, 5, 2 * n - 1, 0, 5, 3 * n + 8);
  MPI_Type_create_subarray_c(1, &places[1], &n, &places[0], MPI_ORDER_C, byte, &type);
  expect_type(type, n, 5, n, 2, 3, 3 * n + 5);
  const int block = MPI_DISTRIBUTE_BLOCK, length = MPI_DISTRIBUTE_DFLT_DARG, two = 2;
  MPI_Type_create_darray_c(2, 1, 1, &places[1], &block, &length, &two, MPI_ORDER_C, byte, &type);
  expect_type(type, n, n, n, 7, 1, 2 * n);
  MPI_Count lower, extent;
  MPI_Type_create_resized_c(byte, -n, 3 * n, &type);
  MPI_Type_get_extent_c(type, &lower, &extent);
  CHECK(lower == -n && extent == 3 * n);
  expect_type(type, 1, 0, 1, 0, 2, 2 * n);

  /* The stride of a vector counts items, and that of an hvector bytes, though both are wide. */
  for (int in_bytes = 0; in_bytes < 2; ++in_bytes) {
    (in_bytes ? MPI_Type_create_hvector_c : MPI_Type_vector_c)(2, 1, 8, MPI_INT, &type);
    MPI_Type_get_extent_c(type, &lower, &extent);
    CHECK(extent == (in_bytes ? 12 : 36));
    MPI_Type_free(&type);
  }
}

static void test_counts_that_overflow_are_errors(void) {
  const MPI_Count most = 0x7fffffffffffffffL;
  MPI_Datatype type;
  int a = 0, b = 0;
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Send_c(&a, most, MPI_INT, right, 0, WORLD));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Send_c(&a, -kHuge, MPI_INT, right, 0, WORLD));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Allgather_c(&a, 1, MPI_INT, &b, most / 2 + 1, MPI_INT, WORLD));
  CHECK_CLASS(MPI_ERR_COUNT, MPI_Reduce_scatter_block_c(&a, &b, most, MPI_INT, MPI_SUM, WORLD));
  CHECK_CLASS(MPI_ERR_ARG, MPI_Type_vector_c(most, most, 1, MPI_INT, &type));
  CHECK_CLASS(MPI_ERR_ARG,
              MPI_Type_create_subarray_c(1, &most, &most, &most, MPI_ORDER_C, MPI_BYTE, &type));
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  RUN(test_every_kind_of_send);
  RUN(test_every_kind_of_receive);
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  if (is_sluice()) RUN(test_constructors);
  if (is_sluice()) RUN(test_counts_that_overflow_are_errors);
  return MPI_Finalize();
}
