// Usage: survey [PATTERN...]. Times the rows whose names match, on an even number of ranks.
#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdio>

#include "survey.h"

namespace survey {
namespace {

constexpr std::size_t kLineWords = 16;
constexpr std::size_t kPageWords = 1024;
constexpr double kBatchSeconds = 0.005;

std::vector<const char*> patterns;
std::string current_row;
bool is_timed = false;
double steps_per_microsecond = 0;

int word_at(std::size_t place) {
  return static_cast<int>(place % kLineWords == 0 ? (place / kLineWords + turn) % 1024
                                                  : place % 251);
}

double seconds_for(const std::function<void()>& body, long turns) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  for (long count = 0; count < turns; ++count, ++turn) body();
  double seconds = MPI_Wtime() - began;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds;
}

void take_steps(long steps) {
  std::uint64_t value = 1;
  for (long step = 0; step < steps; ++step) {
    value = value * value + 1;
    asm volatile("" : "+r"(value));
  }
}

void calibrate() {
  constexpr long kSteps = 100000;
  for (int attempt = 0; attempt < 50; ++attempt) {
    const double began = MPI_Wtime();
    take_steps(kSteps);
    steps_per_microsecond = std::max(steps_per_microsecond, kSteps / (MPI_Wtime() - began) / 1e6);
  }
  MPI_Allreduce(MPI_IN_PLACE, &steps_per_microsecond, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}

}  // namespace

Words fresh_block(int index, int count, int id) {
  const Words block = Words(outgoing).subspan(static_cast<std::size_t>(index) * count, count);
  for (std::size_t place = 0; place < block.size(); place += is_timed ? kLineWords : 1) {
    block[place] = static_cast<float>(id + word_at(place));
  }
  return block;
}

Words room(int index, int count) {
  return Words(incoming).subspan(static_cast<std::size_t>(index) * count, count);
}

void expect(Words block, int id) {
  for (std::size_t place = 0; place < block.size(); place += is_timed ? kPageWords : 1) {
    check(block[place] == static_cast<float>(id + word_at(place)));
  }
}

void expect_sum(Words block, int ids, std::size_t first) {
  for (std::size_t place = 0; place < block.size(); place += is_timed ? kPageWords : 1) {
    const int sum = ids * (ids - 1) / 2 + ids * word_at(first + place);
    check(block[place] == static_cast<float>(sum));
  }
}

void check(bool is_right) {
  if (is_right) return;
  std::printf("WRONG %s on rank %d\n", current_row.c_str(), self);
  std::fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

void measure(const std::string& name, const std::function<void()>& body, double per) {
  const auto matches = [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; };
  if (!patterns.empty() && std::ranges::none_of(patterns, matches)) return;
  current_row = name;
  seconds_for(body, ranks);  // every rank is a root once
  is_timed = true;
  long turns = 1;
  while (seconds_for(body, turns) < kBatchSeconds / 2) turns *= 2;
  std::array<double, 5> seconds{};
  for (double& batch : seconds) batch = seconds_for(body, turns);
  is_timed = false;
  seconds_for(body, 1);
  std::ranges::sort(seconds);
  const double each = seconds[seconds.size() / 2] / static_cast<double>(turns) / per;
  if (self == 0) std::printf("ROW %s %.5g\n", name.c_str(), each * 1e6);
  std::fflush(stdout);
}

std::string sized(const std::string& name, int size) { return name + "." + std::to_string(size); }

void compute(int microseconds) {
  take_steps(static_cast<long>(microseconds * steps_per_microsecond));
}

}  // namespace survey

int main(int argc, char** argv) {
  using namespace survey;  // NOLINT(google-build-using-namespace)
  MPI_Init(&argc, &argv);
  patterns.assign(argv + 1, argv + argc);
  MPI_Comm_rank(MPI_COMM_WORLD, &self);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  peer = (self + ranks / 2) % ranks;
  outgoing.resize(std::ranges::max(kBytes) / sizeof(float) * std::max(ranks, 8));
  incoming.resize(outgoing.size());
  calibrate();
  for (const auto group : {calls, point_to_point, halos, datatypes, collectives}) group();
  MPI_Barrier(MPI_COMM_WORLD);
  if (self == 0) std::puts("FINISHED");
  std::fflush(stdout);
  MPI_Finalize();
}
