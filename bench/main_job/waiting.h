// Where hundreds of sender machines share a few cores, a library that spins would starve the ranks
// that have work. With --nap they sleep between tests, so that only the collector is measured.
#pragma once

#include <chrono>
#include <span>
#include <thread>

#include "common/job.h"
#include "main_job/options.h"

namespace bench {

inline bool naps(const Options& options, int rank) {
  return options.naps && rank >= options.home_ranks;
}

inline void wait_for(std::span<MPI_Request> requests, MPI_Status* statuses, bool naps) {
  constexpr int kTestsBetweenNaps = 16;
  const int count = static_cast<int>(requests.size());
  if (!naps) {
    MPI_Waitall(count, requests.data(), statuses);
    return;
  }
  for (int done = 0, tests = 1; done == 0; ++tests) {
    if (tests % kTestsBetweenNaps == 0) std::this_thread::sleep_for(std::chrono::microseconds(200));
    MPI_Testall(count, requests.data(), &done, statuses);
  }
}

}  // namespace bench
