#include "rank/hosted/dead_filter.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <string_view>
#include <tuple>

#include "os/ancestors.h"
#include "os/clock.h"
#include "os/output_pipes.h"
#include "rank/hosted/death_notice.h"

namespace sluice {
namespace {

// A forked child may have made other pipes its standard streams, so it is not guarded.
std::atomic<pid_t> guarded = 0;
std::atomic<Duration> respite;
std::atomic<Time> dies_at = kNever;

bool is_handled(int signal) {
  struct sigaction action {};
  sigaction(signal, nullptr, &action);
  return action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN &&
         !only_ignores_death_notices(action);
}

bool may_be_writing_a_checkpoint() {
  if (guarded.load() != getpid() ||
      std::ranges::none_of(std::array{STDOUT_FILENO, STDERR_FILENO}, os::has_no_reader) ||
      std::ranges::none_of(std::array{SIGTERM, SIGUSR1, SIGUSR2}, is_handled)) {
    return false;
  }
  Time unset = kNever;
  if (dies_at.compare_exchange_strong(unset, os::now() + respite.load())) {
    // The program may yet leave in a way whose code we cannot change.
    constexpr std::string_view kLine = "sluice: a rank's output has no reader, and is being lost\n";
    std::ignore = write(STDERR_FILENO, kLine.data(), kLine.size());
  }
  return os::now() < dies_at.load();
}

void on_sigpipe(int /*unused*/) {
  const int error = errno;
  if (!may_be_writing_a_checkpoint()) {
    std::signal(SIGPIPE, SIG_DFL);
    raise(SIGPIPE);
  }
  errno = error;
}

}  // namespace

void put_off_death_by_dead_filter(Duration grace) {
  struct sigaction action {};
  sigaction(SIGPIPE, nullptr, &action);
  if (action.sa_handler != SIG_DFL) return;
  if (!os::may_print_through_a_filter_of(os::nearest_known_launcher())) return;
  respite.store(grace);
  guarded.store(getpid());
  std::signal(SIGPIPE, on_sigpipe);
}

void stop_putting_off_death_by_dead_filter() {
  if (dies_at.load() == kNever) guarded.store(0);
}

bool has_printed_to_a_dead_filter() {
  return dies_at.load() != kNever && guarded.load() == getpid();
}

}  // namespace sluice
