#include "rank/socket_watcher.h"

#include <sys/epoll.h>

#include "os/timer.h"
#include "rank/library_thread.h"

namespace sluice {

SocketWatcher::SocketWatcher(const Attachment& attachment, const os::KeptDescriptor& sockets)
    : board_(attachment.board()),
      sockets_(sockets),
      epoll_(os::FileDescriptor(os::checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"))),
      timer_(os::open_timer()) {
  epoll_event never{};
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sockets_.get(), &never), "epoll_ctl");
  epoll_event expiry{.events = EPOLLIN | EPOLLET, .data = {.fd = timer_.number()}};
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, timer_.get(), &expiry), "epoll_ctl");
  const os::BlockedSignals blocked({});
  thread_.emplace(as_library_thread("sluice-sockets", cpus_for_moving_data(attachment.facts()),
                                    [this] {
                                      run();
                                      has_ended_.store(true);
                                    }),
                  os::Thread::kShortStack);
}

SocketWatcher::~SocketWatcher() {
  must_quit_.store(true);
  os::set_timer(timer_.get(), Duration{1});
  thread_.reset();
}

void SocketWatcher::switch_off_for(Duration delay) {
  if (is_on()) set(false);
  os::set_timer(timer_.get(), delay);
}

void SocketWatcher::set(bool on) {
  const std::lock_guard lock(mutex_);
  is_on_.store(on);
  epoll_event wanted{.events = on ? EPOLLIN | EPOLLONESHOT : 0, .data = {.fd = sockets_.number()}};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, sockets_.get(), &wanted);
}

void SocketWatcher::run() {
  constexpr int kTickMilliseconds = 1000;  // in case the program has closed `timer_`
  for (bool is_closed = false; !is_closed && !must_quit_.load();) {
    epoll_event event{};
    const int events = epoll_wait(epoll_.get(), &event, 1, kTickMilliseconds);
    if (events > 0 && event.data.fd == timer_.number()) {
      set(true);
      continue;
    }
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
  close(epoll_.get());
  close(timer_.get());
}

}  // namespace sluice
