#include "launch/process/signals.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>

#include "base/check.h"
#include "os/clock.h"
#include "os/exit_status.h"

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

sigset_t watched_signals() { return set_of({SIGUSR1, SIGUSR2, SIGCHLD}, interrupts()); }

// This memory is the process's, since an echo may arrive after its SignalWatch has gone.
int latest = 0;
Time latest_at{};
int interrupts_so_far = 0;

// The interrupt that a signal stands for, or 0 if it only repeats an earlier request.
int as_new_interrupt(int signal) {
  if (signal == relayed_sigterm()) {
    if (latest != 0) return 0;
    signal = SIGTERM;
  }
  if (signal == latest && os::now() - latest_at < kEchoWindow) return 0;
  ++interrupts_so_far;
  latest = signal;
  latest_at = os::now();
  return signal;
}

}  // namespace

int relayed_sigterm() { return SIGRTMIN + SIGTERM; }

bool has_had_only_a_sigterm() { return interrupts_so_far == 1 && latest == SIGTERM; }

void put_back_the_sigterm() {
  SLUICE_CHECK(has_had_only_a_sigterm());
  interrupts_so_far = latest = 0;
  kill(getpid(), SIGTERM);
}

void let_interrupts_end_a_first_process() {
  if (getpid() != 1) return;
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler != SIG_DFL) continue;
    std::signal(signal, [](int number) { _exit(os::exit_code_for_signal(number)); });
  }
}

void hold_user_signals() {
  const sigset_t signals = set_of({SIGUSR1, SIGUSR2});
  sigprocmask(SIG_BLOCK, &signals, nullptr);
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
  const int signal = sigtimedwait(&signals, nullptr, &limit);
  return signal > 0 ? as_new_interrupt(signal) : 0;
}

SignalWatch::SignalWatch(os::EventLoop& loop, Handlers handlers)
    : loop_(loop), handlers_(std::move(handlers)) {
  const sigset_t signals = watched_signals();
  signals_ = os::FileDescriptor(
      os::checked(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "watching signals"));
  loop_.add(signals_.get(), EPOLLIN, [this](std::uint32_t) { poll(); });
}

void SignalWatch::poll() {
  const auto take_interrupts = [this] {
    signalfd_siginfo info;
    while (read(signals_.get(), &info, sizeof info) == sizeof info) {
      const int signal = static_cast<int>(info.ssi_signo);
      if (signal == SIGUSR1 || signal == SIGUSR2) {
        if (handlers_.on_user_signal) handlers_.on_user_signal(signal);
      } else if (signal != SIGCHLD) {
        if (const int interrupt = as_new_interrupt(signal)) handlers_.on_interrupt(interrupt);
      }
    }
  };
  // Ctrl-C kills the children too. It is the cause, so it is always reported before their deaths.
  take_interrupts();
  int status = 0;
  for (pid_t child; (child = waitpid(-1, &status, WNOHANG | WUNTRACED | WCONTINUED)) > 0;) {
    if (WIFSIGNALED(status)) take_interrupts();
    if (WIFSIGNALED(status) || WIFEXITED(status)) {
      handlers_.on_child_exited(child, status);
    } else if (handlers_.on_child_stopped_or_continued) {
      handlers_.on_child_stopped_or_continued(child, WIFSTOPPED(status));
    }
  }
}

}  // namespace sluice::launch
