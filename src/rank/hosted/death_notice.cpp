#include "rank/hosted/death_notice.h"

#include <atomic>

namespace sluice {
namespace {

std::atomic<pid_t> sender_of_notices = 0;

void on_sigusr1(int /*unused*/, siginfo_t* signal, void* /*context*/) {
  if (signal->si_pid == sender_of_notices.load()) return;
  std::signal(SIGUSR1, SIG_DFL);
  raise(SIGUSR1);
}

}  // namespace

void ignore_death_notices_from(pid_t launcher) {
  struct sigaction action {};
  sigaction(SIGUSR1, nullptr, &action);
  if (action.sa_handler != SIG_DFL) return;
  sender_of_notices.store(launcher);
  action.sa_sigaction = on_sigusr1;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGUSR1, &action, nullptr);
}

bool only_ignores_death_notices(const struct sigaction& action) {
  return action.sa_sigaction == on_sigusr1;
}

}  // namespace sluice
