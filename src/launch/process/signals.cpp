#include "launch/process/signals.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <sys/prctl.h>
#include <array>
#include <csignal>

#include "base/check.h"
#include "base/schedulers.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/process_state.h"
#include "os/resource_limits.h"
#include "protocol/common/stop_requests.h"

namespace sluice::launch {
namespace {

constexpr Duration kEchoWindow = std::chrono::milliseconds(400);

sigset_t set_of(std::initializer_list<int> members, sigset_t signals = {}) {
  for (const int signal : members) sigaddset(&signals, signal);
  return signals;
}

sigset_t interrupts() {
  sigset_t signals = set_of({SIGINT, SIGTERM, relayed_sigterm()});
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  const bool under_nohup = hangup.sa_handler == SIG_IGN;
  if (!under_nohup) sigaddset(&signals, SIGHUP);
  return signals;
}

sigset_t watched_signals() {
  return set_of(
      {SIGUSR1, SIGUSR2, relayed_user_signal(SIGUSR1), relayed_user_signal(SIGUSR2), SIGCHLD},
      interrupts());
}

// This memory is the process's, since an echo may arrive after its SignalWatch has gone.
int latest = 0;
Time latest_at{};
int interrupts_so_far = 0;
bool was_sigterm_relayed = false;
bool was_sigterm_parents = false;
bool has_had_lsfs_sigint = false;
Time sigterm_is_expected_until{};  // as the second word of one request

// Of two pending signals the kernel gives us the lower number first, whichever was sent first.
bool comes_with_sigterm() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 ||
         (latest == SIGTERM && os::now() - latest_at < kEchoWindow);
}

std::optional<pid_t> sender_of(int code, pid_t process) {
  return code == SI_USER ? std::optional(process) : std::nullopt;
}

// The interrupt that a signal stands for, or 0 if it only repeats an earlier request. `sender` is
// empty for the terminal.
int as_new_interrupt(int signal, std::optional<pid_t> sender) {
  const bool is_lsfs = signal == SIGINT && sender && is_sigint_a_schedulers_stop();
  const bool is_lsfs_first = is_lsfs && !std::exchange(has_had_lsfs_sigint, true);
  const bool is_sallocs = signal == SIGHUP && sender && os::name_of(*sender) == "salloc";
  was_sigterm_relayed |= signal == relayed_sigterm();
  if (signal == relayed_sigterm() || is_lsfs_first || is_sallocs) {
    if (is_lsfs_first) sigterm_is_expected_until = kNever;
    if (latest != 0) {
      if (is_lsfs_first || is_sallocs) latest_at = os::now();  // it may have an echo too
      return 0;
    }
    sigterm_is_expected_until = std::max(sigterm_is_expected_until, os::now() + kSignalSpread);
    signal = SIGTERM;
  } else if (signal == SIGTERM && os::now() < std::exchange(sigterm_is_expected_until, {})) {
    latest_at = os::now();
    return 0;
  }
  if (is_lsfs) signal = SIGTERM;
  if (signal == latest && os::now() - latest_at < kEchoWindow) return 0;
  if (signal == SIGHUP && comes_with_sigterm()) return 0;
  ++interrupts_so_far;
  latest = signal;
  latest_at = os::now();
  return signal;
}

// Whether it is a request of its own, and not the relayed or plain twin of the last.
bool is_new_user_signal(int signal, int twin) {
  static std::array<Time, NSIG> awaited_until{};
  if (os::now() < std::exchange(awaited_until.at(signal), {})) return false;
  awaited_until.at(twin) = os::now() + kSignalSpread;
  return true;
}

}  // namespace

int relayed_sigterm() { return SIGRTMIN + SIGTERM; }
int relayed_user_signal(int signal) { return SIGRTMIN + signal; }

bool has_had_an_interrupt() { return interrupts_so_far > 0; }
bool has_had_only_a_sigterm() { return interrupts_so_far == 1 && latest == SIGTERM; }

bool has_had_relayed_sigterm() { return was_sigterm_relayed; }
bool has_had_parents_sigterm() { return was_sigterm_parents; }

void put_back_the_sigterm() {
  SLUICE_CHECK(has_had_only_a_sigterm());
  interrupts_so_far = latest = 0;
  sigterm_is_expected_until = {};
  kill(getpid(), SIGTERM);
}

void leave_strangers_behind() {
  siginfo_t child{};
  if (getpid() != 1 && waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0) return;
  sigset_t before;
  sigprocmask(SIG_BLOCK, nullptr, &before);
  hold_signals();
  const pid_t job = os::make_process();
  if (job == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    sigprocmask(SIG_SETMASK, &before, nullptr);
    return;
  }
  prctl(PR_SET_NAME, "sluice-parent");
  const sigset_t signals = watched_signals();
  while (true) {
    const int signal = sigwaitinfo(&signals, nullptr);
    if (signal > 0 && signal != SIGCHLD) kill(job, signal);
    int status = 0;
    for (pid_t ended; (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == job) _exit(os::exit_code_of(status));
    }
  }
}

// All this can be read only until it is collected.
std::optional<EndedChild> collect_if_ended(pid_t child) {
  siginfo_t news{};
  waitid(P_PID, child, &news, WEXITED | WNOHANG | WNOWAIT);
  if (news.si_pid == 0) return std::nullopt;
  EndedChild ended{.pid = child,
                   .name = os::name_of(child),
                   .group = getpgid(child),
                   .expected_sigterm = os::state_of(child).expects_sigterm};
  waitpid(child, &ended.wait_status, 0);
  return ended;
}

void hold_user_signals() {
  const sigset_t signals =
      set_of({SIGUSR1, SIGUSR2, relayed_user_signal(SIGUSR1), relayed_user_signal(SIGUSR2)});
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

void leave_schedulers_signals_to_us() {
  if (is_sigint_a_schedulers_stop()) std::signal(SIGINT, SIG_IGN);
  if (is_sigusr2_a_schedulers_warning()) std::signal(SIGUSR2, SIG_IGN);
}

void hold_write_signals() {
  const sigset_t signals = set_of({SIGPIPE, SIGXFSZ});
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

void hold_signals() {
  std::signal(SIGCHLD, SIG_DFL);  // ignored, it would take the children's exit codes with it
  hold_write_signals();
  const sigset_t signals = watched_signals();
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

int wait_for_interrupt(Duration timeout) {
  const sigset_t signals = interrupts();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  siginfo_t info{};
  const int signal = sigtimedwait(&signals, &info, &limit);
  return signal > 0 ? as_new_interrupt(signal, sender_of(info.si_code, info.si_pid)) : 0;
}

SignalWatch::SignalWatch(os::EventLoop& loop, Handlers handlers)
    : loop_(loop), handlers_(std::move(handlers)) {
  const sigset_t signals = watched_signals();
  signals_ = os::FileDescriptor(
      os::checked(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "watching signals"));
  loop_.add(signals_.get(), EPOLLIN, [this](std::uint32_t) { poll(); });
}

void SignalWatch::take_signals() {
  signalfd_siginfo info;
  while (read(signals_.get(), &info, sizeof info) == sizeof info) {
    const int signal = static_cast<int>(info.ssi_signo);
    was_sigterm_parents |= signal == SIGTERM && static_cast<pid_t>(info.ssi_pid) == getppid();
    const int plain = signal >= SIGRTMIN ? signal - SIGRTMIN : signal;
    if (plain == SIGUSR1 || plain == SIGUSR2) {
      const int twin = signal == plain ? relayed_user_signal(plain) : plain;
      if (handlers_.on_user_signal && is_new_user_signal(signal, twin))
        handlers_.on_user_signal(plain);
    } else if (signal != SIGCHLD) {
      const auto sender = sender_of(info.ssi_code, static_cast<pid_t>(info.ssi_pid));
      if (const int interrupt = as_new_interrupt(signal, sender)) handlers_.on_interrupt(interrupt);
    }
  }
}

void SignalWatch::poll() {
  // Ctrl-C kills the children too. It is the cause, so it is always reported before their deaths.
  take_signals();
  while (true) {
    siginfo_t news{};
    waitid(P_ALL, 0, &news, WSTOPPED | WCONTINUED | WNOHANG);
    if (news.si_pid == 0) break;
    if (!handlers_.on_child_stopped_or_continued) continue;
    handlers_.on_child_stopped_or_continued(news.si_pid, news.si_code != CLD_CONTINUED);
  }
  while (true) {
    siginfo_t news{};
    waitid(P_ALL, 0, &news, WEXITED | WNOHANG | WNOWAIT);
    if (news.si_pid == 0) break;
    if (news.si_code == CLD_TRAPPED) {  // a tracer hears of stops unasked
      waitid(P_PID, news.si_pid, &news, WSTOPPED | WNOHANG | __WALL);
      continue;
    }
    if (news.si_code != CLD_EXITED) take_signals();
    if (const auto child = collect_if_ended(news.si_pid)) handlers_.on_child_exited(*child);
  }
}

}  // namespace sluice::launch
