#include "rank/socket_watcher.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "rank/library_thread.h"

namespace sluice {

SocketWatcher::SocketWatcher(const Attachment& attachment, const os::KeptDescriptor& sockets,
                             std::function<bool()> is_needed)
    : board_(attachment.board()),
      sockets_(sockets),
      is_needed_(std::move(is_needed)),
      asks_if_needed_(is_needed_ != nullptr),
      epoll_(os::FileDescriptor(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"))),
      quit_(os::FileDescriptor(os::checked(eventfd(0, EFD_CLOEXEC), "eventfd"))) {
  epoll_event never{};
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets_.get(), &never), "epoll_ctl");
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, quit_.get(), &never), "epoll_ctl");
  const BlockedSignals blocked({});
  thread_.emplace(
      as_library_thread("sluice-sockets", cpus_for_moving_data(attachment.facts()), [this] {
        run();
        has_ended_.store(true);
      }));
}

SocketWatcher::~SocketWatcher() {
  must_quit_.store(true);
  // It is always writable. A write might hit a file that the program has put in its place.
  epoll_event output{.events = EPOLLOUT};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, quit_.get(), &output);
  thread_.reset();
}

void SocketWatcher::set(bool on) {
  const std::lock_guard lock(mutex_);
  is_on_.store(on);
  epoll_event wanted{.events = on ? EPOLLIN | EPOLLONESHOT : 0};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, sockets_.get(), &wanted);
}

void SocketWatcher::run() {
  constexpr int kTickMilliseconds = 1000;  // in case the program has closed `quit_`
  int asks_after_ms = 1;
  for (bool is_closed = false; !is_closed && !must_quit_.load();) {
    epoll_event event{};
    const auto asks = [&] { return asks_if_needed_.load() && !is_on(); };
    const int events =
        epoll_wait(epoll_.get(), &event, 1, asks() ? asks_after_ms : kTickMilliseconds);
    if (events == 0 && asks() && is_needed_()) set(true);
    // Each question takes the core from the program, and its neighbours wait for that too.
    constexpr int kLongestBetweenQuestionsMs = 4;
    asks_after_ms =
        events == 0 && asks() ? std::min(asks_after_ms + 1, kLongestBetweenQuestionsMs) : 1;
    // The rank is woken for this too, so that it gives up even a path that is idle.
    is_closed = events < 0 && errno != EINTR;
    if ((events <= 0 && !is_closed) || must_quit_.load()) continue;
    {
      const std::lock_guard lock(mutex_);
      is_on_.store(false);
    }
    board_.demand_attention();
  }
}

void SocketWatcher::close_in_child() const {
  close(epoll_.get_if_intact());
  close(quit_.get_if_intact());
}

}  // namespace sluice
