// The predefined reductions, as loops over packed elements.
#pragma once

#include <mpi.h>

#include <cstddef>

namespace sluice::mpi {

// out = left op right. `out` is one of the operands or apart from both; none needs to be aligned.
// It ignores the calling thread's floating-point modes, and leaves its exception flags alone.
using Kernel = void (*)(const std::byte* left, const std::byte* right, std::byte* out,
                        std::size_t bytes);

// Null if the operation is not defined on this predefined type.
Kernel find_kernel(MPI_Op op, MPI_Datatype element);

}  // namespace sluice::mpi
