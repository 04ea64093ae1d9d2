// The arithmetic of MPI_Dims_create.
#pragma once

#include <vector>

namespace sluice::mpi {

// `count` factors of `product`, largest first, with the least gap between the first and the last.
// Both arguments are positive.
std::vector<int> balanced_factors(int product, int count);

}  // namespace sluice::mpi
