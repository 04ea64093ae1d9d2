#include "launch/process/signals.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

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

SignalWatch::SignalWatch(os::EventLoop& loop, Handlers handlers)
    : loop_(loop), handlers_(std::move(handlers)) {
  const sigset_t signals = watched_signals();
  signals_ = os::FileDescriptor(
      os::checked(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "watching signals"));
  loop_.add(signals_.get(), EPOLLIN, [this](std::uint32_t) { on_readable(); });
}

void SignalWatch::on_readable() {
  const auto take_interrupts = [this] {
    signalfd_siginfo info;
    while (read(signals_.get(), &info, sizeof info) == sizeof info) {
      if (info.ssi_signo != SIGCHLD) handlers_.on_interrupt(static_cast<int>(info.ssi_signo));
    }
  };
  // Ctrl-C kills the children too. It is the cause, so it is always reported before their deaths.
  take_interrupts();
  int status = 0;
  for (pid_t child; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (WIFSIGNALED(status)) take_interrupts();
    handlers_.on_child_exited(child, status);
  }
}

std::string signal_name(int signal) {
  const char* abbreviation = sigabbrev_np(signal);
  return abbreviation ? fmt::format("SIG{}", abbreviation) : fmt::format("signal {}", signal);
}

std::string describe_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) return "was killed by " + signal_name(WTERMSIG(wait_status));
  return fmt::format("exited with code {}", WEXITSTATUS(wait_status));
}

int exit_code_for_signal(int signal) { return 128 + signal; }

int exit_code_of(int wait_status) {
  return WIFSIGNALED(wait_status) ? exit_code_for_signal(WTERMSIG(wait_status))
                                  : WEXITSTATUS(wait_status);
}

}  // namespace sluice::launch
