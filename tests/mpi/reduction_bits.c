/* Floating-point reductions give, bit for bit, what the documented order gives when one process
 * works it out alone. So they agree across ranks, roots, lengths, pools and placements. */
#include <stdint.h>

#include "collective_helpers.h"

/* The data repeats, so each value is checked at many places in a vector. */
enum { kPeriod = 251 };

static uint32_t bits_of(float number) {
  uint32_t bits;
  memcpy(&bits, &number, sizeof bits);
  return bits;
}

/* Zeros of both signs, NaNs that name their rank, and numbers whose sums round. */
static float contribution(int source, int index) {
  index %= kPeriod;
  uint32_t bits = (uint32_t)(source * kPeriod + index + 1) * 2654435761U;
  bits = (bits ^ bits >> 15) * 2246822519U;
  const uint32_t sign = bits & 0x80000000U;
  if (index % 5 == 1) {
    bits = sign;
  } else if (index % 5 == 2 && (bits >> 9) % 3 == 0) {
    bits = sign | 0x7fc00000U | (uint32_t)source;
  } else {
    bits = sign | (120 + (bits >> 23) % 14) << 23 | (bits & 0x7fffffU);
  }
  float number;
  memcpy(&number, &bits, sizeof number);
  return number;
}

static float apply(MPI_Op op, float left, float right) {
  if (left != left) return left;
  if (op == MPI_MAX) return right > left ? right : left;
  if (op == MPI_MIN) return right < left ? right : left;
  return op == MPI_SUM ? left + right : left * right;
}

static float in_canonical_order(MPI_Op op, int first, int end, int index) {
  if (end - first == 1) return contribution(first, index);
  int half = 1;
  while (first + 2 * half < end) half *= 2;
  return apply(op, in_canonical_order(op, first, first + half, index),
               in_canonical_order(op, first + half, end, index));
}

static void check_bits(float* result, int first_index, int count, MPI_Op op, int ranks) {
  uint32_t expected[kPeriod];
  for (int i = 0; i < kPeriod; ++i) expected[i] = bits_of(in_canonical_order(op, 0, ranks, i));
  for (int i = 0; i < count; ++i)
    CHECK(bits_of(result[i]) == expected[(first_index + i) % kPeriod]);
}

typedef struct {
  float *input, *output;
  int count, in_place;
} Vectors;

/* Resets the output, and returns the send buffer to use. */
static const void* fresh_input(const Vectors* vectors) {
  if (!vectors->in_place) {
    memset(vectors->output, 0x55, vectors->count * sizeof(float));
    return vectors->input;
  }
  memcpy(vectors->output, vectors->input, vectors->count * sizeof(float));
  return MPI_IN_PLACE;
}

static void test_reduce_scatter(MPI_Comm comm, const Vectors* v, MPI_Op op, int nonblocking) {
  const int self = rank_in(comm), ranks = size_of(comm), share = v->count / ranks;
  EITHER(nonblocking, Reduce_scatter_block, Ireduce_scatter_block, fresh_input(v), v->output, share,
         MPI_FLOAT, op, comm);
  check_bits(v->output, self * share, share, op, ranks);

  int* counts = malloc(ranks * sizeof(int));
  int first = 0;
  for (int peer = 0; peer < ranks; ++peer) {
    counts[peer] = peer == ranks - 1 ? v->count % ranks + share : peer % 3 * share / 2;
    if (peer < self) first += counts[peer];
  }
  EITHER(nonblocking, Reduce_scatter, Ireduce_scatter, fresh_input(v), v->output, counts, MPI_FLOAT,
         op, comm);
  check_bits(v->output, first, counts[self], op, ranks);
  free(counts);
}

static void test_each_collective(MPI_Comm comm, const Vectors* v, MPI_Op op, int nonblocking,
                                 int root) {
  const int self = rank_in(comm), ranks = size_of(comm), count = v->count;
  EITHER(nonblocking, Allreduce, Iallreduce, fresh_input(v), v->output, count, MPI_FLOAT, op, comm);
  check_bits(v->output, 0, count, op, ranks);

  EITHER(nonblocking, Reduce, Ireduce, self == root ? fresh_input(v) : v->input,
         self == root ? v->output : NULL, count, MPI_FLOAT, op, root, comm);
  if (self == root) check_bits(v->output, 0, count, op, ranks);

  EITHER(nonblocking, Scan, Iscan, fresh_input(v), v->output, count, MPI_FLOAT, op, comm);
  check_bits(v->output, 0, count, op, self + 1);

  EITHER(nonblocking, Exscan, Iexscan, fresh_input(v), v->output, count, MPI_FLOAT, op, comm);
  if (self > 0) check_bits(v->output, 0, count, op, self);

  test_reduce_scatter(comm, v, op, nonblocking);
}

static void test_all(MPI_Comm comm) {
  static const int counts[] = {0, 1, 3, 251, 2048, 2049, 20001, 300007};
  const MPI_Op ops[] = {MPI_SUM, MPI_PROD, MPI_MAX, MPI_MIN};
  const int self = rank_in(comm);
  for (int length = 0; length < 8; ++length) {
    const size_t bytes = (counts[length] + 1) * sizeof(float);
    Vectors vectors = {malloc(bytes), malloc(bytes), counts[length], 0};
    for (int i = 0; i < vectors.count; ++i) vectors.input[i] = contribution(self, i);
    for (int kind = 0; kind < 4; ++kind) {
      const int choice = length + kind;
      vectors.in_place = choice & 1;
      test_each_collective(comm, &vectors, ops[kind], choice >> 1 & 1, choice % size_of(comm));
    }
    free(vectors.input);
    free(vectors.output);
  }
}

int main(void) {
  start_test(MPI_THREAD_SINGLE);
  on_several_communicators(test_all);
  MPI_Finalize();
  return 0;
}
