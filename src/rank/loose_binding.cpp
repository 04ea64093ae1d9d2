#include "rank/loose_binding.h"

#include <cstdlib>

#include "shm/segment.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

constexpr int kLossesToLeave = 4;
constexpr Duration kLossesCountFor = 50ms;
constexpr Duration kAbsence = 2s;

}  // namespace

LooseBinding::LooseBinding(const os::CpuSet& machine) : machine_(machine) {
  const char* const given = std::getenv(shm::kLooseBindingVariable);
  is_loose_ = given && own_.list() == given;
}

void LooseBinding::reconsider(Time now) {
  if (now >= return_at_) {
    return_at_ = kNever;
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
  return_at_ = now + kAbsence;
}

}  // namespace sluice
