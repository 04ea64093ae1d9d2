#include "rank/lost_filter.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "os/mapping.h"
#include "os/output_pipes.h"
#include "rank/hosted/dead_filter.h"

namespace sluice {
namespace {

// The agent may get its signal after the filter, and must then have a turn.
constexpr int kLooksAtAgent = 100;
constexpr int kMsBetweenLooks = 10;

// A forked child may have made other pipes its standard streams, so it is not guarded.
std::atomic<pid_t> guarded = 0;
// These are set before `guarded`, and outlive MPI_Finalize.
const std::atomic<bool>* was_signalled = nullptr;
Flag* has_lost_a_filter = nullptr;

constexpr std::array kStreams{STDOUT_FILENO, STDERR_FILENO};

bool is_filter_lost_to_a_signal() {
  if (guarded.load() != getpid() || std::ranges::none_of(kStreams, os::has_no_reader)) return false;
  for (int look = 0; !was_signalled->load() && look < kLooksAtAgent; ++look) {
    poll(nullptr, 0, kMsBetweenLooks);
  }
  if (!was_signalled->load()) return false;
  has_lost_a_filter->store(true);
  return true;
}

void on_sigpipe(int /*unused*/) {
  const int error = errno;
  if (!is_filter_lost_to_a_signal()) {
    std::signal(SIGPIPE, SIG_DFL);
    raise(SIGPIPE);
  }
  errno = error;
}

// What the filter held is lost even if the program prints nothing more. It may also have left by
// itself before the signal, but nothing tells us that.
[[gnu::destructor]] void look_for_loss() {
  if (guarded.load() != getpid() || !was_signalled->load()) return;
  if (std::ranges::any_of(kStreams, os::has_no_reader)) has_lost_a_filter->store(true);
}

}  // namespace

LostFilterGuard::LostFilterGuard(const Attachment& attachment) {
  if (attachment.agent_line()) {
    put_off_death_by_dead_filter(attachment.facts().grace);
    return;
  }
  if (!attachment.has_agent() || !os::prints_through_a_filter()) return;
  was_signalled =
      static_cast<std::atomic<bool>*>(os::map_again_for_good(&attachment.agent().was_signalled));
  has_lost_a_filter =
      static_cast<Flag*>(os::map_again_for_good(&attachment.machine().has_lost_a_filter));
  if (!was_signalled || !has_lost_a_filter) return;
  guarded.store(getpid());
  struct sigaction action {};
  sigaction(SIGPIPE, nullptr, &action);
  if (action.sa_handler == SIG_DFL) std::signal(SIGPIPE, on_sigpipe);
}

LostFilterGuard::~LostFilterGuard() { look_for_loss(); }  // the program may leave by _exit()

}  // namespace sluice
