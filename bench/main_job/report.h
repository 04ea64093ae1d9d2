#pragma once

#include <optional>

#include "main_job/timestep_loop.h"

namespace bench {

struct Report {
  int ranks = 0;
  Timings timings;
  std::uint64_t digest = 0;
  double startup_seconds = 0;
  std::optional<double> launch_seconds;  // from the last launcher to the last MPI_Init's return
  double peak_memory_bytes = 0;
  std::optional<double> longest_stall_seconds;
};

// This process's highest resident size so far, shared pages included.
double peak_resident_bytes();

// For people, and then as one line of JSON.
void print(const Report& report);

}  // namespace bench
