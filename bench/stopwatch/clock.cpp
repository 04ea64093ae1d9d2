#include "stopwatch/clock.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ctime>
#include <limits>
#include <thread>

namespace bench {
namespace {

constexpr int kRoundTrips = 12;
constexpr int kClockTag = 0;

// Tells the server's common time and its error. The client is silent until it is called.
void serve(const Group& machines, int client, const ClockOffset& own) {
  for (int trip = 0; trip <= kRoundTrips; ++trip) {
    if (trip > 0)
      MPI_Recv(nullptr, 0, MPI_BYTE, client, kClockTag, machines.comm, MPI_STATUS_IGNORE);
    const double reading[] = {now_ms() + own.offset, own.error};
    MPI_Send(reading, 2, MPI_DOUBLE, client, kClockTag, machines.comm);
  }
}

ClockOffset ask(const Group& machines, int server) {
  double reading[2];
  MPI_Recv(reading, 2, MPI_DOUBLE, server, kClockTag, machines.comm, MPI_STATUS_IGNORE);
  ClockOffset best{.error = std::numeric_limits<double>::infinity()};
  for (int trip = 0; trip < kRoundTrips; ++trip) {
    const double sent = now_ms();
    MPI_Sendrecv(nullptr, 0, MPI_BYTE, server, kClockTag, reading, 2, MPI_DOUBLE, server, kClockTag,
                 machines.comm, MPI_STATUS_IGNORE);
    const double half_trip = (now_ms() - sent) / 2;
    const double middle = sent + half_trip;
    if (half_trip + reading[1] < best.error) {
      best = {.at = middle, .offset = reading[0] - middle, .error = half_trip + reading[1]};
    }
  }
  return best;
}

}  // namespace

double now_ms() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

void sleep_until(double ms) {
  std::this_thread::sleep_for(std::chrono::duration<double, std::milli>(ms - now_ms()));
}

// One machine would take many seconds to serve a thousand in turn. So it serves the first of each
// group of √N, and those serve their groups side by side.
ClockOffset measure_offset(const Group& machines) {
  const auto width = static_cast<int>(std::ceil(std::sqrt(machines.size)));
  const int self = machines.rank;
  if (self % width != 0) return ask(machines, self - self % width);
  const ClockOffset own = self == 0 ? ClockOffset{.at = now_ms()} : ask(machines, 0);
  for (int first = width; self == 0 && first < machines.size; first += width) {
    serve(machines, first, own);
  }
  for (int member = self + 1; member < std::min(self + width, machines.size); ++member) {
    serve(machines, member, own);
  }
  return own;
}

double CommonClock::of(double local) const {
  return local +
         std::lerp(before_.offset, after_.offset, (local - before_.at) / (after_.at - before_.at));
}

double CommonClock::error() const { return std::max(before_.error, after_.error); }

}  // namespace bench
