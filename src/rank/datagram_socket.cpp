#include "rank/datagram_socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include "os/clock.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

constexpr int kWantedBufferBytes = 1 * kMiB;  // the kernel doubles it, or gives less

os::KeptDescriptor keep(int fd, const char* what) {
  return os::KeptDescriptor(os::FileDescriptor(os::checked(fd, what)));
}

void set_option(int fd, int level, int name, int value) {
  os::checked(setsockopt(fd, level, name, &value, sizeof value), "setsockopt");
}

}  // namespace

DatagramSocket::DatagramSocket(const Attachment& attachment)
    : timer_(keep(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      epoll_(keep(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      received_(kMaxPayload) {
  os::SocketAddress address = attachment.facts().shortcuts.interface;
  socket_ =
      keep(socket(address.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket");
  const int fd = socket_.get();
  // Many networks drop fragments, or pass them slowly. A longer packet goes through the agents.
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (address.any.sa_family == AF_INET6) {
    set_option(fd, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  }
  set_option(fd, SOL_SOCKET, SO_RCVBUF, kWantedBufferBytes);
  int buffer_bytes = 0;
  socklen_t length = sizeof buffer_bytes;
  os::checked(getsockopt(fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, &length), "getsockopt");
  buffer_bytes_ = buffer_bytes;
  os::checked(bind(fd, &address.any, address.length()), "bind");
  length = sizeof address;
  os::checked(getsockname(fd, &address.any, &length), "getsockname");
  port_ = address.port();

  epoll_event off{};
  epoll_event expiry{.events = EPOLLIN | EPOLLET};
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &off), "epoll_ctl");
  os::checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, timer_.get(), &expiry), "epoll_ctl");
  watcher_.emplace(attachment, epoll_);
  watcher_->switch_on();
}

ShortcutWire::Sent DatagramSocket::send(const os::SocketAddress& address, ConstBytes datagram) {
  if (is_broken_.load()) return ShortcutWire::Sent::kNo;
  if (sendto(socket_.get(), datagram.data(), datagram.size(), 0, &address.any, address.length()) >=
      0) {
    return ShortcutWire::Sent::kYes;
  }
  return errno == EMSGSIZE ? ShortcutWire::Sent::kTooLong : ShortcutWire::Sent::kNo;
}

std::optional<ConstBytes> DatagramSocket::receive() {
  if (is_broken_.load()) return std::nullopt;
  const ssize_t bytes = recv(socket_.get(), received_.data(), received_.size(), 0);
  if (bytes >= 0) return ConstBytes(received_).first(bytes);
  if (errno == EBADF) is_broken_.store(true);
  return std::nullopt;
}

// Looking does no harm to a file that has taken the socket's number, so that is not checked here.
bool DatagramSocket::has_datagram() const {
  pollfd wanted{.fd = socket_.unchecked(), .events = POLLIN};
  return !is_broken_.load() && poll(&wanted, 1, 0) > 0;
}

void DatagramSocket::wake_on_datagram(bool wanted) {
  if (is_watched_.load() == wanted || is_watched_.exchange(wanted) == wanted) return;
  epoll_event events{.events = wanted ? EPOLLIN : 0U};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, socket_.get(), &events) != 0) is_broken_.store(true);
}

// In steady traffic the deadline keeps moving away. The timer follows it in long strides, which
// costs few system calls and no wake-up.
void DatagramSocket::wake_by(Time deadline) {
  constexpr Duration kStride = ShortcutLimits{}.repeat_after / 2;
  const Duration lead = deadline - timer_is_set_for_;
  if (deadline == kNever || (lead >= 0s && lead <= kStride)) return;
  timer_is_set_for_ = deadline;
  const Duration left = std::max<Duration>(deadline - os::now(), 1ns);
  const itimerspec setting{.it_value = {left / 1s, (left % 1s).count()}};
  if (timerfd_settime(timer_.get(), 0, &setting, nullptr) != 0) is_broken_.store(true);
}

void DatagramSocket::resume_watching() {
  if (watcher_->is_on() || is_broken_.load()) return;
  std::array<epoll_event, 2> events{};  // taking the timer's event clears it
  if (epoll_wait(epoll_.get(), events.data(), events.size(), 0) < 0) return is_broken_.store(true);
  timer_is_set_for_ = kNever;
  watcher_->switch_on();
}

}  // namespace sluice
