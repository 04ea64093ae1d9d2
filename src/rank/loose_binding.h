// Lets a rank leave a core that another program is using.
//
// `sluice run` binds ranks by default when there is one for each core. If some other process then
// computes on one of those cores, its rank loses a whole time slice in every wait, and all the
// others wait for it. Two ranks that share a core do far better, since they yield to each other. So
// a binding that the user did not ask for is given up for a while. See
// journal/rank-on-every-core.md.
//
// os::WaitHistory notices lost time slices too, but only in a yield, and it answers by no longer
// yielding. This class times the whole spin, the work between two spins, and the wait for the
// core after a sleep. The rank that all others wait for hardly spins, so it loses most there.
#pragma once

#include <utility>

#include "os/clock.h"
#include "os/core_usage.h"
#include "os/cpu_set.h"
#include "os/preemption_watch.h"

namespace sluice {

// `sluice run` does not bind ranks that will have OpenMP threads, but it cannot see what a wrapper
// script sets. So MPI_Init gives up a default binding that is too narrow for OMP_NUM_THREADS.
// Threads that the caller starts later inherit all of the `machine`'s processors.
void unbind_for_openmp(const os::CpuSet& machine);

// Each thread that spins has its own, and calls before_spin() and after_spin() around every spin,
// and see() in between.
class LooseBinding {
 public:
  // Does nothing unless the thread is still bound as `sluice run` chose by default.
  explicit LooseBinding(const os::CpuSet& machine);

  void before_spin() {
    if (!is_loose_) return;
    last_seen_ = os::now();
    see(last_seen_);
  }
  void see(Time now) {
    if (!is_loose_) return;
    const bool is_gap = now - std::exchange(last_seen_, now) >= os::kTimeSlice;
    if (now - usage_.at >= kLookEvery) reconsider(now, is_gap);
  }
  void after_spin() {
    if (is_loose_) see(os::now());
  }
  void after_sleep(Time woken_at, Time now);

 private:
  static constexpr Duration kLookEvery = std::chrono::milliseconds(1);

  void reconsider(Time now, bool is_gap_in_spin);
  void count_losses(std::int64_t slices, Time now);

  os::CpuSet machine_;
  os::CpuSet own_ = os::CpuSet::allowed_to();
  bool is_loose_ = false;
  Time last_seen_{};
  os::CoreUsage usage_;
  os::RunQueueWatch run_queue_;
  Time crowded_until_{};
  Time first_loss_{};
  std::int64_t losses_ = 0;
  Duration absence_{};
  Time return_at_ = kNever;
  Time returned_at_{};
};

}  // namespace sluice
