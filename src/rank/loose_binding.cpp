#include "rank/loose_binding.h"

#include <algorithm>
#include <cstdlib>

#include "shm/segment.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

constexpr int kLossesToLeave = 4;
constexpr Duration kLossesCountFor = 50ms;
constexpr Duration kCrowdedFor = 1s;
constexpr Duration kShortestAbsence = 50ms;
constexpr Duration kLongestAbsence = 2s;

bool is_default_binding(const os::CpuSet& cpus) {
  const char* const given = std::getenv(shm::kLooseBindingVariable);
  return given && cpus.list() == given;
}

}  // namespace

void unbind_for_openmp(const os::CpuSet& machine) {
  const char* const threads = std::getenv("OMP_NUM_THREADS");
  const os::CpuSet own = os::CpuSet::allowed_to();
  if (threads && std::strtol(threads, nullptr, 10) > own.size() && is_default_binding(own)) {
    machine.confine_calling_thread();
  }
}

LooseBinding::LooseBinding(const os::CpuSet& machine)
    : machine_(machine), is_loose_(is_default_binding(own_)) {
  if (is_loose_) usage_ = os::CoreUsage::of_calling_thread(os::now());
}

void LooseBinding::reconsider(Time now, bool is_gap_in_spin) {
  const os::CoreUsage earlier = std::exchange(usage_, os::CoreUsage::of_calling_thread(now));
  if (now >= return_at_) {
    return_at_ = kNever;
    returned_at_ = now;
    // Unless the program has bound the thread meanwhile.
    if (os::CpuSet::allowed_to() == machine_) own_.confine_calling_thread();
    return;
  }
  // A spin neither computes nor sleeps, so there a preemption explains the gap.
  const std::int64_t lost = is_gap_in_spin ? std::int64_t{usage_.preemptions != earlier.preemptions}
                                           : usage_.slices_lost_since(earlier);
  if (lost == 0 || !run_queue_.has_waited()) return;
  crowded_until_ = now + kCrowdedFor;
  count_losses(lost, now);
}

// A busy hypervisor wakes a thread late too, so this counts only soon after a proven loss.
void LooseBinding::after_sleep(Time woken_at, Time now) {
  if (now < crowded_until_ && last_seen_ <= woken_at && woken_at <= now - os::kTimeSlice) {
    count_losses(1, now);
  }
}

void LooseBinding::count_losses(std::int64_t slices, Time now) {
  if (now - first_loss_ > kLossesCountFor) {
    first_loss_ = now;
    losses_ = 0;
  }
  losses_ += slices;
  if (losses_ < kLossesToLeave || os::CpuSet::allowed_to() != own_) return;
  machine_.move_calling_thread_off(own_);
  // A passing crowd, as when the job starts, should not keep it away for long.
  const bool is_still_busy = now - returned_at_ < 4 * kLossesCountFor;
  absence_ = is_still_busy ? std::min(2 * absence_, kLongestAbsence) : kShortestAbsence;
  return_at_ = now + absence_;
  losses_ = 0;
}

}  // namespace sluice
