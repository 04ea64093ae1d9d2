#include "os/exit_status.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <cstring>

namespace sluice::os {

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

}  // namespace sluice::os
