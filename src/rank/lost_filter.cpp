#include "rank/lost_filter.h"

#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "os/mapping.h"
#include "os/output_pipes.h"

namespace sluice {
namespace {

// The agent may get its signal after the filter, and must then have a turn.
constexpr int kLooksAtAgent = 100;
constexpr int kMsBetweenLooks = 10;

// A forked child may have made other pipes its standard streams, so it is not guarded.
std::atomic<pid_t> guarded = 0;
// Both are set before `guarded`, and outlive MPI_Finalize.
const std::atomic<bool>* was_signalled = nullptr;
shm::Flag* has_lost_a_filter = nullptr;

bool has_lost_a_reader() {
  if (guarded.load() != getpid()) return false;
  std::array streams{pollfd{.fd = STDOUT_FILENO}, pollfd{.fd = STDERR_FILENO}};
  poll(streams.data(), streams.size(), 0);
  return ((streams[0].revents | streams[1].revents) & (POLLERR | POLLHUP)) != 0;
}

bool forgive_loss() {
  if (!was_signalled->load()) return false;
  has_lost_a_filter->store(true);
  return true;
}

bool is_filter_lost_to_a_signal() {
  if (!has_lost_a_reader()) return false;
  for (int look = 0; !was_signalled->load() && look < kLooksAtAgent; ++look) {
    poll(nullptr, 0, kMsBetweenLooks);
  }
  return forgive_loss();
}

void on_sigpipe(int /*unused*/) {
  const int error = errno;
  if (!is_filter_lost_to_a_signal()) {
    std::signal(SIGPIPE, SIG_DFL);
    raise(SIGPIPE);
  }
  errno = error;
}

// What the filter held is lost even if the program prints nothing more.
[[gnu::destructor]] void look_for_loss() {
  if (has_lost_a_reader()) forgive_loss();
}

}  // namespace

LostFilterGuard::LostFilterGuard(const Attachment& attachment) {
  if (!attachment.has_agent() || attachment.agent_line() || !os::prints_through_a_filter()) return;
  was_signalled =
      static_cast<std::atomic<bool>*>(os::map_again_for_good(&attachment.agent().was_signalled));
  has_lost_a_filter =
      static_cast<shm::Flag*>(os::map_again_for_good(&attachment.machine().has_lost_a_filter));
  if (!was_signalled || !has_lost_a_filter) return;
  guarded.store(getpid());
  struct sigaction action {};
  sigaction(SIGPIPE, nullptr, &action);
  if (action.sa_handler == SIG_DFL) std::signal(SIGPIPE, on_sigpipe);
}

LostFilterGuard::~LostFilterGuard() { look_for_loss(); }  // the program may leave by _exit()

}  // namespace sluice
