// A gap in a waiting thread's time counts only if another thread has had its core.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <thread>

#include "os/run_queue.h"
#include "os/spin.h"
#include "rank/loose_binding.h"
#include "shm/segment.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

enum class Thief : std::uint8_t { kHypervisor, kHypervisorAndATick, kThread };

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
  const Time began = os::now();
  while (preemptions() < before + 4 || os::now() < began + 40ms) os::pause_in_spin();
}

// It inherits the caller's one core too, and takes it for microseconds, as an agent does.
class Ticker {
 public:
  ~Ticker() {
    thread_.request_stop();
    wake();
  }
  void tick() {
    wake();
    while (is_due_.load()) sched_yield();
  }

 private:
  void wake() {
    is_due_.store(true);
    is_due_.notify_one();
  }

  std::atomic<bool> is_due_ = false;
  std::jthread thread_{[this](const std::stop_token& token) {
    do {
      is_due_.wait(false);
      is_due_.store(false);
    } while (!token.stop_requested());
  }};
};

LooseBinding bind_loosely(const os::CpuSet& machine) {
  os::CpuSet own;
  own.add(sched_getcpu());
  own.confine_calling_thread();
  setenv(shm::kLooseBindingVariable, own.list().c_str(), 1);
  LooseBinding binding(machine);
  unsetenv(shm::kLooseBindingVariable);
  return binding;
}

// Nothing if the host's other programs have spoilt the trial.
std::optional<Reaction> try_five_gaps(Thief thief) {
  const os::CpuSet machine = os::CpuSet::allowed_to();
  os::RunQueueLog run_queue;
  run_queue.update(os::now());
  const Time began = os::now();
  LooseBinding binding = bind_loosely(machine);
  const os::CpuSet own = os::CpuSet::allowed_to();
  std::optional<Ticker> ticker;
  if (thief == Thief::kHypervisorAndATick) ticker.emplace();

  const std::int64_t before = preemptions();
  os::WaitHistory history;
  binding.before_spin();
  Time now = os::now();
  for (int gap = 0; gap < 5; ++gap) {
    os::Spin spin(history);
    spin.goes_on(now);
    if (thief == Thief::kThread) be_preempted();
    if (ticker) ticker->tick();
    now += 5ms;
    binding.see(now);
    spin.goes_on(now);
  }
  const Reaction reaction{history.spin_limit(now) < os::WaitHistory::kLongSpin,
                          os::CpuSet::allowed_to() != own};
  const bool is_spoilt = ticker ? run_queue.waited_since(began) >= 500us
                                : thief == Thief::kHypervisor && preemptions() != before;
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

TEST(LostTime, ARankKeepsThemIfItsAgentTicksInEveryStall) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP() << "no run queue";
  std::optional<Reaction> reaction;
  for (const Time end = os::now() + 3s; !reaction && os::now() < end;)
    reaction = try_five_gaps(Thief::kHypervisorAndATick);
  if (!reaction) GTEST_SKIP() << "this host is really crowded";
  EXPECT_FALSE(reaction->spins_less);
  EXPECT_FALSE(reaction->has_left_its_core);
}

TEST(LostTime, ARankGivesWayWhenAnotherThreadTakesItsCore) {
  const Reaction reaction = reaction_to(Thief::kThread);
  EXPECT_TRUE(reaction.spins_less);
  EXPECT_EQ(reaction.has_left_its_core, os::CpuSet::allowed_to().size() > 1);
}

TEST(LostTime, ARankLeavesItsCoreIfAnotherProgramTakesItBetweenSpins) {
  const os::CpuSet machine = os::CpuSet::allowed_to();
  LooseBinding binding = bind_loosely(machine);
  const pid_t rival = fork();
  ASSERT_GE(rival, 0);
  if (rival == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (true) os::pause_in_spin();
  }
  // A turn counts for nothing if the thread has slept in it, as for a page.
  for (int turn = 0; turn < 20 && os::CpuSet::allowed_to() != machine; ++turn) {
    const Time began = os::now();
    const std::int64_t before = preemptions();
    while (preemptions() < before + 8 || os::now() < began + 50ms) os::pause_in_spin();
    binding.before_spin();
  }
  EXPECT_TRUE(os::CpuSet::allowed_to() == machine);
  kill(rival, SIGKILL);
  waitpid(rival, nullptr, 0);
  machine.confine_calling_thread();
}

TEST(LostTime, LateWakeUpsCountOnlyOnACoreThatIsKnownToBeCrowded) {
  const os::CpuSet machine = os::CpuSet::allowed_to();
  LooseBinding binding = bind_loosely(machine);
  Time now = os::now();
  const auto has_left_after_wake_ups = [&](Duration late_by) {
    for (int sleep = 0; sleep < 4; ++sleep) {
      now += 5ms;
      binding.after_sleep(now - late_by, now);
    }
    return os::CpuSet::allowed_to() == machine;
  };
  const bool has_one_core = machine.size() == 1;
  EXPECT_EQ(has_left_after_wake_ups(4ms), has_one_core);
  be_preempted();
  binding.see(now);
  EXPECT_EQ(has_left_after_wake_ups(100us), has_one_core);
  EXPECT_EQ(has_left_after_wake_ups(1s), has_one_core) << "the bell was rung before the sleep";
  EXPECT_TRUE(has_left_after_wake_ups(4ms) || has_left_after_wake_ups(4ms));
  machine.confine_calling_thread();
}

TEST(LostTime, OnlyWhatOtherProgramsTakeCountsBetweenSpins) {
  const auto slices = [](Duration elapsed, Duration used, int preempted, int slept) {
    return os::CoreUsage{Time{} + elapsed, used, preempted, slept}.slices_lost_since({});
  };
  EXPECT_EQ(slices(40ms, 20ms, 5, 0), 5);
  EXPECT_EQ(slices(5ms, 3ms, 9, 0), 1);
  EXPECT_EQ(slices(40ms, 20ms, 0, 0), 0) << "the hypervisor";
  EXPECT_EQ(slices(40ms, 40ms, 5, 0), 0) << "the rank's other threads";
  EXPECT_EQ(slices(40ms, 20ms, 5, 1), 0) << "a sleep";
  EXPECT_EQ(slices(10s, 9900ms, 50, 0), 0) << "daemons";
}

}  // namespace
}  // namespace sluice
