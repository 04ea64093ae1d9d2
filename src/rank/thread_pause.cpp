#include "rank/thread_pause.h"

#include <sys/syscall.h>

#include <filesystem>
#include <fstream>

#include "os/clock.h"
#include "os/futex.h"
#include "rank/library_thread.h"

namespace sluice {
namespace {

constexpr int kSignal = SIGURG;
constexpr Duration kLongestRest = std::chrono::milliseconds(200);

// What the handler needs.
constinit std::atomic<const shm::AgentBoard*> agent = nullptr;
constinit std::atomic<const os::CallLock*> calls = nullptr;
constinit std::atomic<pid_t> only_caller = 0;  // 0: it may be any thread
constinit std::atomic<Time> rest_ends = Time{};
constinit std::atomic<int> threads_in_handler = 0;

pid_t this_thread() { return static_cast<pid_t>(syscall(SYS_gettid)); }

// Such a thread may hold the rank's lock or a lane, and others count on it to read the inbox.
bool may_be_in_call() {
  const pid_t caller = only_caller.load();
  return calls.load()->threads_in_calls() > 0 && (caller == 0 || caller == this_thread());
}

void rest(int /*signal*/) {
  const int programs_errno = errno;
  ++threads_in_handler;
  if (const shm::AgentBoard* board = agent.load(); board && !may_be_in_call()) {
    const std::uint32_t phase = board->recovery_phase.load();
    const Duration left = rest_ends.load() - os::now();
    if (phase % 2 == 1 && left > Duration{}) {
      os::futex_wait(board->recovery_phase, phase, left);
      // Otherwise the woken threads keep the agent from its core. The report leaves this out.
      constexpr timespec kAgentsHeadStart{0, 2'000'000};
      nanosleep(&kAgentsHeadStart, nullptr);
    }
  }
  --threads_in_handler;
  errno = programs_errno;
}

bool claim_signal() {
  struct sigaction action {};
  sigaction(kSignal, nullptr, &action);
  if (action.sa_handler != SIG_DFL) return action.sa_handler == rest;
  action.sa_handler = rest;
  action.sa_flags = SA_RESTART;
  return sigaction(kSignal, &action, nullptr) == 0;
}

bool takes_the_signal(const std::filesystem::path& thread) {
  std::ifstream status(thread / "status");
  constexpr std::string_view kField = "SigBlk:";
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField))
      return (std::stoull(line.substr(kField.size()), nullptr, 16) >> (kSignal - 1) & 1) == 0;
  }
  return false;
}

// It expires at each tick of the kernel's clock that finds the thread running.
std::optional<timer_t> start_timer_on(pid_t thread) {
  constexpr unsigned kProcessorTimeOfAThread = 6;  // the kernel's encoding of such a clock
  const auto clock = static_cast<clockid_t>(~unsigned(thread) << 3 | kProcessorTimeOfAThread);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kSignal;
  event._sigev_un._tid = thread;
  timer_t timer{};
  if (timer_create(clock, &event, &timer) < 0) return std::nullopt;
  // Long enough not to have passed before it is set, which would send the signal at once.
  constexpr timespec kInterval{0, 100'000};
  const itimerspec when{kInterval, kInterval};
  timer_settime(timer, 0, &when, nullptr);
  return timer;
}

std::vector<timer_t> start_timers() {
  std::vector<timer_t> timers;
  if (!claim_signal()) return timers;
  std::error_code no_proc;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", no_proc)) {
    if (!takes_the_signal(thread)) continue;
    if (const auto timer = start_timer_on(std::stoi(thread.path().filename())))
      timers.push_back(*timer);
  }
  return timers;
}

}  // namespace

ThreadPause::ThreadPause(const Attachment& attachment, const os::CallLock& call_lock)
    : attachment_(attachment) {
  if (!attachment.facts().job.pauses_ranks) return;
  calls.store(&call_lock);
  only_caller.store(this_thread());
  agent.store(&attachment.agent());
  const BlockedSignals blocked({});
  thread_.emplace(as_library_thread("sluice-pause", {}, [this] { run(); }));
}

ThreadPause::~ThreadPause() {
  if (!thread_) return;
  agent.store(nullptr);
  quit_.store(true);
  while (!has_quit_.load() || threads_in_handler.load() > 0) {
    os::futex_wake_all(attachment_.agent().recovery_phase);
    sched_yield();
  }
}

void ThreadPause::expect_other_threads() { only_caller.store(0); }

void ThreadPause::run() const {
  const std::atomic<std::uint32_t>& phase = attachment_.agent().recovery_phase;
  while (!quit_.load()) {
    const std::uint32_t seen = phase.load();
    std::vector<timer_t> timers;
    if (seen % 2 == 1) {
      const Time end = os::now() + kLongestRest;
      rest_ends.store(end);
      timers = start_timers();
      while (phase.load() == seen && !quit_.load() && os::now() < end)
        os::futex_wait(phase, seen, end - os::now());
    }
    for (timer_t timer : timers) timer_delete(timer);
    while (phase.load() == seen && !quit_.load())
      os::futex_wait(phase, seen, std::chrono::hours(1));
  }
  has_quit_.store(true);
}

}  // namespace sluice
