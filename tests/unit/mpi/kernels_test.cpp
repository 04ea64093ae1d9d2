#include "mpi/reductions/kernels.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <vector>

namespace sluice::mpi {
namespace {

// These bytes make many NaNs, infinities, subnormal numbers and zeros of both signs.
std::vector<std::byte> awkward_bytes(std::size_t count, std::mt19937& random) {
  constexpr std::array kLikely = {0x00, 0x00, 0x00, 0xff, 0xff, 0x7f, 0x80, 0xf0};
  std::vector<std::byte> bytes(count);
  for (std::byte& byte : bytes) {
    byte = std::byte(random() % 4 == 0 ? random() : kLikely[random() % kLikely.size()]);
  }
  return bytes;
}

// The lengths reach the loops of each width.
TEST(ReductionKernels, GiveAVectorTheBitsOfItsElementsTakenSingly) {
  std::mt19937 random(1);
  for (const auto& [type, size] : {std::pair{MPI_FLOAT, 4UL},
                                   {MPI_DOUBLE, 8},
                                   {MPI_COMPLEX, 8},
                                   {MPI_DOUBLE_COMPLEX, 16},
                                   {MPI_CHAR, 1},
                                   {MPI_INT, 4},
                                   {MPI_UINT64_T, 8},
                                   {MPI_FLOAT_INT, 8},
                                   {MPI_DOUBLE_INT, 12}}) {
    for (const MPI_Op op : {MPI_SUM, MPI_PROD, MPI_MAX, MPI_MIN, MPI_LXOR, MPI_MAXLOC}) {
      const Kernel kernel = find_kernel(op, type);
      for (std::size_t count = 1; kernel && count < 400; ++count) {
        const std::vector<std::byte> left = awkward_bytes(count * size, random);
        const std::vector<std::byte> right = awkward_bytes(count * size, random);
        std::vector<std::byte> whole(left.size());
        std::vector<std::byte> singly(left.size());
        kernel(left.data(), right.data(), whole.data(), whole.size());
        for (std::size_t at = 0; at < left.size(); at += size) {
          kernel(&left[at], &right[at], &singly[at], size);
        }
        ASSERT_TRUE(whole == singly) << std::hex << type << " " << op << " " << std::dec << count;
      }
    }
  }
}

}  // namespace
}  // namespace sluice::mpi
