// The inner loop of an iterative solver, such as conjugate gradients, whose steps are so short
// that the latency of small messages decides their length.
#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "common/payload.h"
#include "micro/benchmarks.h"

namespace bench {
namespace {

constexpr std::chrono::microseconds kWork{200};
constexpr int kHaloBytes = 4096;

// For a time rather than an amount, so that a step's excess over it is all communication. A rank
// that loses its core meanwhile must still do all of its work, so long gaps do not count.
void work() {
  using Clock = std::chrono::steady_clock;
  constexpr Clock::duration kLongestGap = std::chrono::microseconds(1);
  Clock::time_point last = Clock::now();
  for (Clock::duration done{}; done < kWork;) {
    const Clock::time_point now = Clock::now();
    done += std::min(now - last, kLongestGap);
    last = now;
  }
}

void dot_product(const Group& group, std::uint64_t key) {
  const auto term = static_cast<double>(key % 1'000'003);  // whole numbers add up in any order
  double sum = term * (group.rank + 1);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, group.comm);
  if (sum != term * group.size * (group.size + 1) / 2) wrong_answer("a dot product is wrong");
}

// The ranks form a ring, and each swaps a halo with those `stride` places before and after it.
class Halos {
 public:
  explicit Halos(const Group& group, int stride = 1)
      : group_(group),
        neighbours_{(group.rank + group.size - stride) % group.size,
                    (group.rank + stride) % group.size} {}

  void swap(std::uint64_t step) {
    std::array<MPI_Request, 4> requests{};
    for (const int side : {0, 1}) {
      MPI_Irecv(incoming_[side].data(), kHaloBytes, MPI_BYTE, neighbours_[side], 1 - side,
                group_.comm, &requests[side]);
    }
    for (const int side : {0, 1}) {
      fill_payload(outgoing_[side], derive(step, group_.rank, side));
      MPI_Isend(outgoing_[side].data(), kHaloBytes, MPI_BYTE, neighbours_[side], side, group_.comm,
                &requests[2 + side]);
    }
    MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
    for (const int side : {0, 1}) {
      if (!check_payload(incoming_[side], derive(step, neighbours_[side], 1 - side))) {
        wrong_answer("step {}: the halo from rank {} is altered", step, neighbours_[side]);
      }
    }
  }

 private:
  using Face = std::array<std::byte, kHaloBytes>;

  const Group& group_;
  std::array<int, 2> neighbours_;
  std::array<Face, 2> incoming_{};
  std::array<Face, 2> outgoing_{};
};

}  // namespace

double solver_step_seconds(const Trial& trial) {
  Halos halos(trial.group);
  return seconds_per_round(trial, [&](std::uint64_t step, Stopwatch& stopwatch) {
    stopwatch.time([&] {
      work();
      halos.swap(step);
      dot_product(trial.group, derive(step, 0));
      dot_product(trial.group, derive(step, 1));
    });
  });
}

double grid_halo_seconds(const Trial& trial) {
  const int side = static_cast<int>(std::lround(std::cbrt(trial.group.size)));
  std::array dimensions{Halos(trial.group), Halos(trial.group, side),
                        Halos(trial.group, side * side % trial.group.size)};
  return seconds_per_round(trial, [&](std::uint64_t step, Stopwatch& stopwatch) {
    stopwatch.time([&] {
      for (Halos& halos : dimensions) halos.swap(step);
    });
  });
}

void meet_every_rank(const Group& group) {
  constexpr int kBlockBytes = 48 * 1024;
  const std::vector<std::byte> outgoing(static_cast<std::size_t>(group.size) * kBlockBytes);
  std::vector<std::byte> incoming(outgoing.size());
  for (int round = 0; round < 2; ++round) {
    MPI_Alltoall(outgoing.data(), kBlockBytes, MPI_BYTE, incoming.data(), kBlockBytes, MPI_BYTE,
                 group.comm);
  }
}

}  // namespace bench
