// A gap in a waiting thread's time counts only if another thread has had its core.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

#include "os/spin.h"
#include "rank/loose_binding.h"
#include "shm/segment.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

enum class Thief : std::uint8_t { kHypervisor, kThread };

struct Reaction {
  bool spins_less = false;
  bool has_left_its_core = false;
};

std::int64_t preemptions() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

// The rival inherits the caller's one core.
void be_preempted() {
  const std::int64_t before = preemptions();
  const std::jthread rival([](const std::stop_token& token) {
    while (!token.stop_requested()) os::pause_in_spin();
  });
  while (preemptions() == before) os::pause_in_spin();
}

// Nothing if the host's other programs have spoilt the trial.
std::optional<Reaction> try_five_gaps(Thief thief) {
  const os::CpuSet machine = os::CpuSet::allowed_to();
  os::CpuSet own;
  own.add(sched_getcpu());
  own.confine_calling_thread();
  setenv(shm::kLooseBindingVariable, own.list().c_str(), 1);
  LooseBinding binding(machine);
  unsetenv(shm::kLooseBindingVariable);

  const std::int64_t before = preemptions();
  os::WaitHistory history;
  binding.before_spin();
  Time now = os::now();
  for (int gap = 0; gap < 5; ++gap) {
    os::Spin spin(history);
    spin.goes_on(now);
    if (thief == Thief::kThread) be_preempted();
    now += 5ms;
    binding.see(now);
    spin.goes_on(now);
  }
  const Reaction reaction{history.spin_limit(now) < os::WaitHistory::kLongSpin,
                          os::CpuSet::allowed_to() != own};
  const bool is_spoilt = thief == Thief::kHypervisor && preemptions() != before;
  machine.confine_calling_thread();
  return is_spoilt ? std::nullopt : std::optional(reaction);
}

Reaction reaction_to(Thief thief) {
  while (true) {
    if (const std::optional<Reaction> reaction = try_five_gaps(thief)) return *reaction;
  }
}

TEST(LostTime, ARankKeepsItsCoreAndItsSpinWhenTheHypervisorStallsIt) {
  const Reaction reaction = reaction_to(Thief::kHypervisor);
  EXPECT_FALSE(reaction.spins_less);
  EXPECT_FALSE(reaction.has_left_its_core);
}

TEST(LostTime, ARankGivesWayWhenAnotherThreadTakesItsCore) {
  const Reaction reaction = reaction_to(Thief::kThread);
  EXPECT_TRUE(reaction.spins_less);
  EXPECT_EQ(reaction.has_left_its_core, os::CpuSet::allowed_to().size() > 1);
}

}  // namespace
}  // namespace sluice
