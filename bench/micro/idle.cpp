#include <unistd.h>

#include <ctime>
#include <system_error>
#include <thread>

#include "micro/benchmarks.h"

namespace bench {
namespace {

// Counts all of the process's threads.
double processor_seconds(pid_t process) {
  clockid_t clock{};
  if (const int error = clock_getcpuclockid(process, &clock); error != 0) {
    throw std::system_error(error, std::generic_category(), "reading a process's CPU time");
  }
  timespec used{};
  clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

}  // namespace

IdleLoad idle_load(const Trial& trial) {
  constexpr int kWakeUpCall = 1729;
  const Group& group = trial.group;
  MPI_Barrier(group.comm);
  const IdleLoad before{processor_seconds(getpid()), processor_seconds(getppid())};
  int call = 0;
  Stopwatch stopwatch;
  stopwatch.time([&] {
    if (group.rank == 0) {
      std::this_thread::sleep_for(std::chrono::duration<double>(trial.seconds));
      call = kWakeUpCall;
    }
    MPI_Bcast(&call, 1, MPI_INT, 0, group.comm);
  });
  const IdleLoad after{processor_seconds(getpid()), processor_seconds(getppid())};
  if (call != kWakeUpCall) wrong_answer("woken by {}", call);
  return {group.maximum((after.rank - before.rank) / stopwatch.seconds()),
          group.maximum((after.daemon - before.daemon) / stopwatch.seconds())};
}

}  // namespace bench
