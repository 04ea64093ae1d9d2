#include "rank/lost_filter.h"

#include <poll.h>

#include <csignal>

#include "os/output_pipes.h"

namespace sluice {
namespace {

// The agent may get its signal after the filter, and must then have a turn.
constexpr int kLooksAtAgent = 100;
constexpr int kMsBetweenLooks = 10;

std::atomic<const Attachment*> guarded = nullptr;
std::atomic<bool> is_forgiven = false;

bool has_lost_a_reader() {
  std::array streams{pollfd{.fd = STDOUT_FILENO}, pollfd{.fd = STDERR_FILENO}};
  poll(streams.data(), streams.size(), 0);
  return ((streams[0].revents | streams[1].revents) & (POLLERR | POLLHUP)) != 0;
}

bool forgive_loss() {
  const Attachment* const attachment = guarded.load();
  if (attachment && attachment->agent().was_signalled.load()) {
    attachment->machine().has_lost_a_filter.store(true);
    is_forgiven.store(true);
  }
  return is_forgiven.load();
}

bool is_filter_lost_to_a_signal() {
  if (!has_lost_a_reader()) return false;
  for (int look = 0; !forgive_loss() && guarded.load() && look < kLooksAtAgent; ++look) {
    poll(nullptr, 0, kMsBetweenLooks);
  }
  return is_forgiven.load();
}

void on_sigpipe(int /*unused*/) {
  const int error = errno;
  if (!is_filter_lost_to_a_signal()) {
    std::signal(SIGPIPE, SIG_DFL);
    raise(SIGPIPE);
  }
  errno = error;
}

}  // namespace

LostFilterGuard::LostFilterGuard(const Attachment& attachment) {
  if (!attachment.has_agent() || attachment.agent_line() || !os::prints_through_a_filter()) return;
  guarded.store(&attachment);
  struct sigaction action {};
  sigaction(SIGPIPE, nullptr, &action);
  if (action.sa_handler == SIG_DFL) std::signal(SIGPIPE, on_sigpipe);
}

LostFilterGuard::~LostFilterGuard() {
  if (guarded.load() && has_lost_a_reader()) forgive_loss();
  guarded.store(nullptr);
}

}  // namespace sluice
