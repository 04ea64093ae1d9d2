#include <thread>
#include <vector>

#include "common/payload.h"
#include "micro/benchmarks.h"

namespace bench {
namespace {

// Rank r contributes (r + 1) times this. Small whole numbers add up exactly in any order.
double term(std::uint64_t round, std::size_t index) {
  return static_cast<double>((round * 7919 + index) % 1'000'003 + 1);
}

double sum_of_multipliers(const Group& group) { return group.size * (group.size + 1.0) / 2; }

// The barriers keep every rank's filling and checking away from the other ranks' timed part.
template <typename Operation>
void time_alone(const Group& group, Stopwatch& stopwatch, Operation&& operation) {
  MPI_Barrier(group.comm);
  stopwatch.time(operation);
  MPI_Barrier(group.comm);
}

void check_barrier_waits_for(const Group& group, int late_rank) {
  constexpr std::chrono::duration<double> kLateness{0.05};
  Stopwatch stopwatch;
  stopwatch.time([&] {
    // The late rank gets past this only once every stopwatch is running.
    static_cast<void>(group.maximum(0));
    if (group.rank == late_rank) std::this_thread::sleep_for(kLateness);
    MPI_Barrier(group.comm);
  });
  if (stopwatch.seconds() < 0.99 * kLateness.count()) {
    wrong_answer("a barrier did not wait for rank {}", late_rank);
  }
}

}  // namespace

double small_allreduce_seconds(const Trial& trial) {
  const Group& group = trial.group;
  return seconds_per_round(trial, [&](std::uint64_t round, Stopwatch& stopwatch) {
    const double own = term(round, 0) * (group.rank + 1);
    double sum = 0;
    stopwatch.time([&] { MPI_Allreduce(&own, &sum, 1, MPI_DOUBLE, MPI_SUM, group.comm); });
    if (sum != term(round, 0) * sum_of_multipliers(group)) wrong_answer("sum {} is wrong", round);
  });
}

double barrier_seconds(const Trial& trial) {
  const Group& group = trial.group;
  for (const int rank : {0, group.size / 2, group.size - 1}) check_barrier_waits_for(group, rank);
  return seconds_per_round(trial, [&](std::uint64_t, Stopwatch& stopwatch) {
    stopwatch.time([&] { MPI_Barrier(group.comm); });
  });
}

double allreduce_seconds(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  std::vector<double> own(bytes / sizeof(double));
  std::vector<double> sums(own.size());
  const int count = static_cast<int>(own.size());
  return seconds_per_round(trial, [&](std::uint64_t round, Stopwatch& stopwatch) {
    for (std::size_t i = 0; i < own.size(); ++i) own[i] = term(round, i) * (group.rank + 1);
    time_alone(group, stopwatch, [&] {
      MPI_Allreduce(own.data(), sums.data(), count, MPI_DOUBLE, MPI_SUM, group.comm);
    });
    for (std::size_t i = 0; i < own.size(); ++i) {
      if (sums[i] != term(round, i) * sum_of_multipliers(group)) wrong_answer("sum {} is wrong", i);
    }
  });
}

double broadcast_seconds(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  std::vector<std::byte> buffer(bytes);
  return seconds_per_round(trial, [&](std::uint64_t key, Stopwatch& stopwatch) {
    if (group.rank == 0) fill_payload(buffer, key);
    time_alone(group, stopwatch,
               [&] { MPI_Bcast(buffer.data(), static_cast<int>(bytes), MPI_BYTE, 0, group.comm); });
    if (!check_payload(buffer, key)) wrong_answer("broadcast {} is altered", key);
  });
}

double allgather_seconds(const Trial& trial, std::size_t bytes) {
  const Group& group = trial.group;
  std::vector<std::byte> own(bytes);
  std::vector<std::byte> all(bytes * group.size);
  const int count = static_cast<int>(bytes);
  return seconds_per_round(trial, [&](std::uint64_t key, Stopwatch& stopwatch) {
    fill_payload(own, derive(key, group.rank));
    time_alone(group, stopwatch, [&] {
      MPI_Allgather(own.data(), count, MPI_BYTE, all.data(), count, MPI_BYTE, group.comm);
    });
    for (int rank = 0; rank < group.size; ++rank) {
      if (!check_payload(std::span(all).subspan(rank * bytes, bytes), derive(key, rank))) {
        wrong_answer("the part gathered from rank {} is altered", rank);
      }
    }
  });
}

}  // namespace bench
