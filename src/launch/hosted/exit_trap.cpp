#include "launch/hosted/exit_trap.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <optional>
#include <system_error>
#include <thread>

#include "os/process_state.h"
#include "os/process_tree.h"

namespace sluice::launch {
namespace {

constexpr int kAtSystemCall = SIGTRAP | 0x80;
constexpr std::chrono::seconds kLookInterval(1);

bool is_about_to_wait(pid_t wrapper) {
  __ptrace_syscall_info call{};
  return ptrace(PTRACE_GET_SYSCALL_INFO, wrapper, sizeof call, &call) >= 0 &&
         call.op == PTRACE_SYSCALL_INFO_ENTRY &&
         (call.entry.nr == SYS_wait4 || call.entry.nr == SYS_waitid);
}

bool is_about_to_exit_with_0(pid_t wrapper) {
  __ptrace_syscall_info call{};
  if (ptrace(PTRACE_GET_SYSCALL_INFO, wrapper, sizeof call, &call) < 0) return true;  // it may be
  return call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_exit_group &&
         call.entry.args[0] % 256 == 0;
}

// Only the thread that has seized a process can control it.
bool seize(pid_t wrapper) {
  if (ptrace(PTRACE_SEIZE, wrapper, 0L, long{PTRACE_O_TRACESYSGOOD}) != 0) return false;
  ptrace(PTRACE_INTERRUPT, wrapper, 0L, 0L);
  return true;
}

struct Stop {
  long signal;
  bool is_event;  // our own interruption, or else somebody has stopped it

  bool is_our_interruption() const { return is_event && signal == SIGTRAP; }
  long signal_to_deliver() const { return is_event || signal == kAtSystemCall ? 0 : signal; }
};

// Nothing once it has ended. Its parent hears of that only after we have.
std::optional<Stop> next_stop(pid_t wrapper) {
  int status = 0;
  if (TEMP_FAILURE_RETRY(waitpid(wrapper, &status, __WALL)) != wrapper || !WIFSTOPPED(status)) {
    return std::nullopt;
  }
  return Stop{WSTOPSIG(status), status >> 16 == PTRACE_EVENT_STOP};
}

void follow(pid_t wrapper, std::optional<Stop> stop) {
  for (; stop; stop = next_stop(wrapper)) {
    if (stop->is_event && !stop->is_our_interruption()) {
      ptrace(PTRACE_LISTEN, wrapper, 0L, 0L);
    } else if (stop->signal != kAtSystemCall || !is_about_to_exit_with_0(wrapper)) {
      ptrace(PTRACE_SYSCALL, wrapper, 0L, stop->signal_to_deliver());
    }
  }
}

// Our interruption makes it begin its wait anew.
std::optional<Stop> stop_at_waking(pid_t wrapper) {
  std::optional<Stop> stop = next_stop(wrapper);
  while (stop && (stop->is_our_interruption() || is_about_to_wait(wrapper))) {
    ptrace(PTRACE_SYSCALL, wrapper, 0L, 0L);
    stop = next_stop(wrapper);
  }
  return stop;
}

// `first_look` is dropped when that is over.
void lie_in_wait(const std::function<bool()>& is_due, pid_t wrapper,
                 std::optional<std::promise<void>> first_look) {
  for (; !is_due(); std::this_thread::sleep_for(kLookInterval)) {
    // Whoever traces us may need the wrapper to go on, as `strace -f` does that prints to it.
    const bool is_harmless = os::state_of(getpid()).tracer == 0 && os::waits_for_a_child(wrapper);
    if (is_harmless && !seize(wrapper)) return;
    first_look.reset();
    if (!is_harmless) continue;
    const std::optional<Stop> stop = stop_at_waking(wrapper);
    if (!stop || is_due()) return follow(wrapper, stop);
    ptrace(PTRACE_DETACH, wrapper, 0L, stop->signal_to_deliver());
  }
}

}  // namespace

bool trap_successful_exit(pid_t wrapper) try {
  std::promise<bool> outcome;
  std::future<bool> is_trapped = outcome.get_future();
  std::thread([wrapper, outcome = std::move(outcome)]() mutable {
    const bool is_seized = seize(wrapper);
    outcome.set_value(is_seized);
    if (is_seized) follow(wrapper, next_stop(wrapper));
  }).detach();
  return is_trapped.get();
} catch (const std::system_error&) {
  return false;
}

void trap_successful_exit_when(std::function<bool()> is_due, pid_t wrapper) try {
  std::promise<void> first_look;
  const std::future<void> is_over = first_look.get_future();
  std::thread(lie_in_wait, std::move(is_due), wrapper, std::move(first_look)).detach();
  is_over.wait();
} catch (const std::system_error&) {  // the job can do without
  return;
}

}  // namespace sluice::launch
