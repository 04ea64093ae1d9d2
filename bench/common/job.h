// Small conveniences over MPI's C interface.
#pragma once

#include <fmt/format.h>
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <vector>

namespace bench {

struct Group {
  explicit Group(MPI_Comm communicator) : comm(communicator) {
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
  }

  // Collective. Every rank gets the answer.
  [[nodiscard]] double maximum(double value) const {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, comm);
    return value;
  }

  MPI_Comm comm;
  int rank = 0;
  int size = 0;
};

inline std::size_t bytes_received(const MPI_Status& status) {
  int count = 0;
  MPI_Get_count(&status, MPI_BYTE, &count);
  return static_cast<std::size_t>(count);
}

// Not MPI_Dims_create, whose answer differs between libraries.
inline int grid_width(int ranks) {
  int width = 1;
  for (int candidate = 2; candidate * candidate <= ranks; ++candidate) {
    if (ranks % candidate == 0) width = candidate;
  }
  return width;
}

inline double percentile(const std::vector<double>& sorted, int percent) {
  return sorted[(sorted.size() * percent + 99) / 100 - 1];
}

// Ends the whole job with a non-zero exit status.
template <typename... Args>
[[noreturn]] void wrong_answer(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print(stderr, "WRONG ANSWER on rank {}: {}\n", Group(MPI_COMM_WORLD).rank,
             fmt::format(format, std::forward<Args>(args)...));
  MPI_Abort(MPI_COMM_WORLD, 3);
  std::_Exit(3);
}

}  // namespace bench
