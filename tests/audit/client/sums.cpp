#include "sums.h"

#include <bit>
#include <cfenv>
#include <cinttypes>
#include <cmath>

#include "buffer.h"
#include "record.h"
#include "world.h"

namespace audit {
namespace {

double operand(int rank, int step, int index) {
  const int64_t mixed = (rank * 7919LL + step * 104729LL + index * 1299709LL + 1) % 1000003;
  return std::ldexp((mixed * mixed % 1000003 - 500001) / 7.0, mixed % 23);
}

void record_results(const char* kind, int step, int ranks, const std::vector<double>& results,
                    int length) {
  const auto bits = [&](int i) { return std::bit_cast<uint64_t>(results[i]); };
  int strays = 0;
  for (int i = 0; i < length; ++i) strays += bits(i) != bits(i % kPeriod);
  record("%s %d %d %d %" PRIx64 " %" PRIx64 " %" PRIx64 " %" PRIx64, kind, step, ranks, strays,
         bits(0), bits(1), bits(2), bits(3));
}

void reduce_with(const char* name, MPI_Op op, MPI_Comm group, int step, int kind) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(group, &rank);
  MPI_Comm_size(group, &size);
  const int block = kPeriod * (step % 7 < 4 ? 1 : 1 + (step % 7 == 6 ? 9000 : 300) / size);
  const int length = block * size;
  const std::vector<double> mine = operands(group, step, length);
  std::vector<double> results(length);
  if (kind == 0) {
    CHECKED(MPI_Allreduce, mine.data(), results.data(), length, MPI_DOUBLE, op, group);
    record_results(name, step, size, results, length);
  } else if (kind == 1) {
    const int root = scramble(step) % size;
    CHECKED(MPI_Reduce, mine.data(), results.data(), length, MPI_DOUBLE, op, root, group);
    if (rank == root) record_results(name, step, size, results, length);
  } else if (kind == 2) {
    CHECKED(MPI_Scan, mine.data(), results.data(), length, MPI_DOUBLE, op, group);
    record_results(name, step, rank + 1, results, length);
  } else if (kind == 3) {
    CHECKED(MPI_Reduce_scatter_block, mine.data(), results.data(), block, MPI_DOUBLE, op, group);
    record_results(name, step, size, results, block);
  } else {
    results = mine;
    CHECKED(MPI_Exscan, MPI_IN_PLACE, results.data(), length, MPI_DOUBLE, op, group);
    if (rank > 0) record_results(name, step, rank, results, length);
  }
}

void subtract_elements(void* left, void* right, int* count, MPI_Datatype*) {
  double* results = static_cast<double*>(right);
  for (int i = 0; i < *count; ++i) results[i] = static_cast<double*>(left)[i] - results[i];
}

}  // namespace

std::vector<double> operands(MPI_Comm group, int step, int length) {
  int rank = 0;
  MPI_Comm_rank(group, &rank);
  std::vector<double> values(length);
  const int rounding = std::fegetround();  // the checker rounds its operands to nearest
  std::fesetround(FE_TONEAREST);
  for (int i = 0; i < length; ++i) {
    values[i] = i < kPeriod ? operand(rank, step, i) : values[i - kPeriod];
  }
  std::fesetround(rounding);
  return values;
}

void record_sums(int step, int ranks, const std::vector<double>& sums, int length) {
  record_results("sums", step, ranks, sums, length);
}

void reduce(MPI_Comm group, int step) { reduce_with("sums", MPI_SUM, group, step, step / 2 % 4); }

void subtract(MPI_Comm group, int step) {
  MPI_Op op;
  CHECKED(MPI_Op_create, subtract_elements, 0, &op);
  reduce_with("differences", op, group, step, step % 5);
  CHECKED(MPI_Op_free, &op);
}

}  // namespace audit
