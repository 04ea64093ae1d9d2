// Every rank calls each of these, and gets the same result.
#pragma once

#include "micro/measure.h"

namespace bench {

// Between the first rank and the last.
double ping_pong_one_way_seconds(const Trial& trial, std::size_t bytes);
double stream_bytes_per_second(const Trial& trial, std::size_t bytes);

// Each rank of the first half streams to one of the second. The sum of all the streams.
double all_streams_bytes_per_second(const Trial& trial, std::size_t bytes);

// Back to back.
double small_allreduce_seconds(const Trial& trial);
double barrier_seconds(const Trial& trial);

// 200 µs of work, a halo of 4 KiB with each of two neighbours, and two dot products.
double solver_step_seconds(const Trial& trial);

// A halo of 4 KiB with each of six neighbours in a periodic grid, one dimension after another.
double grid_halo_seconds(const Trial& trial);
// Not timed. Sends enough to every rank that a library may take it for a lasting partner.
void meet_every_rank(const Group& group);

// One at a time. `bytes` is what one rank contributes.
double allreduce_seconds(const Trial& trial, std::size_t bytes);
double broadcast_seconds(const Trial& trial, std::size_t bytes);
double allgather_seconds(const Trial& trial, std::size_t bytes);

// Shares of a core, for the busiest process of each kind, while all ranks wait for rank 0.
struct IdleLoad {
  double rank;
  double daemon;  // a rank's parent: Sluice's agent, or another library's launcher
};
IdleLoad idle_load(const Trial& trial);

}  // namespace bench
