#include "rank/datagram_socket.h"

#include <netinet/udp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <cstring>

#include "os/clock.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

// The kernel doubles it, or gives less. A peer whose burst exceeds its share loses its shortcut for
// a while, and the peers with the largest bursts are the ones that relieve the agents most.
constexpr int kWantedBufferBytes = 4 * kMiB;

os::KeptDescriptor keep(int fd, const char* what) {
  return os::KeptDescriptor(os::FileDescriptor(os::checked(fd, what)));
}

void set_option(int fd, int level, int name, int value) {
  os::checked(setsockopt(fd, level, name, &value, sizeof value), "setsockopt");
}

// If the kernel has merged several datagrams into one read, the length of each but the last.
std::optional<std::size_t> merged_length(const msghdr& message) {
  const cmsghdr* const note = CMSG_FIRSTHDR(&message);
  if (!note || note->cmsg_level != SOL_UDP || note->cmsg_type != UDP_GRO) return std::nullopt;
  int length = 0;
  std::memcpy(&length, CMSG_DATA(note), sizeof length);
  return length > 0 ? std::optional<std::size_t>(length) : std::nullopt;
}

}  // namespace

DatagramSocket::DatagramSocket(const Attachment& attachment)
    : self_(attachment.rank()),
      timer_(keep(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      epoll_(keep(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      received_(kMaxPayload) {
  os::SocketAddress address = attachment.facts().shortcuts.interface;
  socket_ =
      keep(socket(address.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket");
  const int fd = socket_.get();
  guard_ = os::SendGuard(fd);
  // Many networks drop IP's fragments, or pass them slowly, so we make our own: see fragments.h.
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  if (address.any.sa_family == AF_INET6) {
    set_option(fd, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  }
  // A kernel that refuses this delivers the fragments one at a time.
  const int on = 1;
  setsockopt(fd, SOL_UDP, UDP_GRO, &on, sizeof on);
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
  if (datagram.size() < shortest_refused_) {
    iovec whole{const_cast<std::byte*>(datagram.data()), datagram.size()};
    const msghdr message{.msg_name = const_cast<sockaddr*>(&address.any),
                         .msg_namelen = address.length(),
                         .msg_iov = &whole,
                         .msg_iovlen = 1};
    if (guard_.send(socket_.get(), message) >= 0) return ShortcutWire::Sent::kYes;
    if (errno != EMSGSIZE) return ShortcutWire::Sent::kNo;
    shortest_refused_ = datagram.size();
  }
  if (send_in_fragments(address, datagram)) return ShortcutWire::Sent::kYes;
  // The kernel or the device cannot send a train, or even a fragment is too long for the path.
  const bool cannot_work = errno == EMSGSIZE || errno == EINVAL || errno == EIO;
  return cannot_work ? ShortcutWire::Sent::kTooLong : ShortcutWire::Sent::kNo;
}

bool DatagramSocket::send_in_fragments(const os::SocketAddress& address, ConstBytes datagram) {
  cut_into_fragments(self_, datagram, train_);
  const std::uint16_t fragment_bytes = kFragmentBytes;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof fragment_bytes)> control{};
  iovec train{train_.data(), train_.size()};
  const msghdr message{.msg_name = const_cast<sockaddr*>(&address.any),
                       .msg_namelen = address.length(),
                       .msg_iov = &train,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* const request = CMSG_FIRSTHDR(&message);
  request->cmsg_len = CMSG_LEN(sizeof fragment_bytes);
  request->cmsg_level = SOL_UDP;
  request->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(request), &fragment_bytes, sizeof fragment_bytes);
  return guard_.send(socket_.get(), message) >= 0;
}

bool DatagramSocket::receive(FunctionRef<void(ConstBytes)> sink) {
  if (is_broken_.load()) return false;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  iovec buffer{received_.data(), received_.size()};
  msghdr message{.msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t bytes = recvmsg(socket_.get(), &message, 0);
  if (bytes < 0) {
    if (errno == EBADF) is_broken_.store(true);
    return false;
  }
  const std::size_t stride = merged_length(message).value_or(bytes);
  for (ConstBytes rest = ConstBytes(received_).first(bytes); !rest.empty();) {
    const ConstBytes one = rest.first(std::min(stride, rest.size()));
    rest = rest.subspan(one.size());
    if (const std::optional<ConstBytes> datagram = joiner_.take(one)) sink(*datagram);
  }
  return true;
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
