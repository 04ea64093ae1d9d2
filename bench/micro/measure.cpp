#include "micro/measure.h"

#include <algorithm>

namespace bench {

double seconds_per_round(const Trial& trial, const Round& round) {
  std::uint64_t number = 0;
  Stopwatch timed;
  const auto run_batch = [&](std::int64_t rounds) {
    timed = {};
    Stopwatch whole;
    MPI_Barrier(trial.group.comm);
    whole.time([&] {
      for (std::int64_t i = 0; i < rounds; ++i) round(++number, timed);
    });
    return trial.group.maximum(whole.seconds());
  };

  run_batch(2);  // opens connections and touches buffers, so it says nothing about the pace
  std::int64_t rounds = 1;
  double elapsed = 0;
  while (elapsed < trial.seconds / 8) {
    rounds *= 2;
    elapsed = run_batch(rounds);
  }
  const double fitting = static_cast<double>(rounds) * trial.seconds / elapsed;
  rounds = std::max(rounds, static_cast<std::int64_t>(fitting));
  run_batch(rounds);
  return trial.group.maximum(timed.seconds()) / static_cast<double>(rounds);
}

}  // namespace bench
