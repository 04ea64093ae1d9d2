#include "launch/process/signals.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>

namespace sluice::launch {
namespace {

sigset_t watched_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, signal);
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  const bool under_nohup = hangup.sa_handler == SIG_IGN;
  if (!under_nohup) sigaddset(&signals, SIGHUP);
  return signals;
}

}  // namespace

void hold_signals() {
  std::signal(SIGCHLD, SIG_DFL);  // ignored, it would take the children's exit codes with it
  sigset_t signals = watched_signals();
  sigaddset(&signals, SIGPIPE);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_interrupt(Duration patience) {
  sigset_t signals = watched_signals();
  sigdelset(&signals, SIGCHLD);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(patience);
  const timespec limit{seconds.count(), std::chrono::nanoseconds(patience - seconds).count()};
  return sigtimedwait(&signals, nullptr, &limit) > 0;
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
      if (info.ssi_signo != SIGCHLD) handlers_.on_interrupt(static_cast<int>(info.ssi_signo));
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
