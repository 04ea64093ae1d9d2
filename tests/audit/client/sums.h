// Reductions whose every order of combining gives other bits. The checker has the same operands.
#pragma once

#include <mpi.h>

#include <vector>

namespace audit {

constexpr int kPeriod = 4;  // operands repeat after so many elements

std::vector<double> operands(MPI_Comm group, int step, int length);
void record_sums(int step, int ranks, const std::vector<double>& sums, int length);

// One of the blocking reductions, as the step chooses.
void reduce(MPI_Comm group, int step);
// The same with the program's own function, whose operands cannot be swapped.
void subtract(MPI_Comm group, int step);

}  // namespace audit
