// How the micro-benchmarks are timed. Data is made and checked outside the timed parts.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "common/job.h"

namespace bench {

inline constexpr std::size_t kMebibyte = 1 << 20;

// Adds up the time spent in the functions given to it. Its clock is the same for every library.
class Stopwatch {
 public:
  template <typename Work>
  void time(Work&& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    total_ += std::chrono::steady_clock::now() - start;
  }
  [[nodiscard]] double seconds() const { return std::chrono::duration<double>(total_).count(); }

 private:
  std::chrono::steady_clock::duration total_{};
};

struct Trial {
  Group group;
  double seconds;  // roughly how long to measure for
};

// One operation. It gets a number that is new each time, to make its data from.
using Round = std::function<void(std::uint64_t number, Stopwatch&)>;

// Warms up, then returns the mean time on the stopwatch per round, on the rank where it is longest.
double seconds_per_round(const Trial& trial, const Round& round);

}  // namespace bench
