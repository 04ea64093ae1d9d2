#include "rank/loose_binding.h"

#include <algorithm>
#include <cstdlib>

#include "shm/segment.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

constexpr int kLossesToLeave = 4;
constexpr Duration kLossesCountFor = 50ms;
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
    : machine_(machine), is_loose_(is_default_binding(own_)) {}

void LooseBinding::reconsider(Time now) {
  if (now >= return_at_) {
    return_at_ = kNever;
    returned_at_ = now;
    // Unless the program has bound the thread meanwhile.
    if (os::CpuSet::allowed_to() == machine_) own_.confine_calling_thread();
    return;
  }
  if (now - first_loss_ > kLossesCountFor) {
    first_loss_ = now;
    losses_ = 0;
  }
  if (++losses_ < kLossesToLeave || os::CpuSet::allowed_to() != own_) return;
  machine_.move_calling_thread_off(own_);
  // A passing crowd, as when the job starts, should not keep it away for long.
  const bool is_still_busy = now - returned_at_ < 4 * kLossesCountFor;
  absence_ = is_still_busy ? std::min(2 * absence_, kLongestAbsence) : kShortestAbsence;
  return_at_ = now + absence_;
  losses_ = 0;
}

}  // namespace sluice
