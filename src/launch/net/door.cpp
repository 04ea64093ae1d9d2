#include "launch/net/door.h"

#include <sodium.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "launch/net/sockets.h"
#include "launch/process/file_limit.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "os/unwanted_sockets.h"
#include "protocol/agent/link/connecting/connection_table.h"

namespace sluice::launch {
namespace {

// Each caller costs a key exchange, and a flood must not keep an agent from its links.
constexpr int kAcceptsPerTurn = 8;

// A host can choose the last half of an IPv6 address freely, so only the first counts.
std::uint64_t origin_of(const os::SocketAddress& address) {
  if (address.any.sa_family == AF_INET) return address.v4.sin_addr.s_addr;
  if (address.any.sa_family != AF_INET6) return 0;
  const in6_addr& host = address.v6.sin6_addr;
  return std::uint64_t{host.s6_addr32[0]} << 32 | host.s6_addr32[1];
}

}  // namespace

Door::Door(os::EventLoop& loop, os::FileDescriptor listener, const Key& key, std::size_t expected,
           Handlers handlers)
    : loop_(loop),
      listener_(std::move(listener)),
      is_local_(local_address(listener_.get()).any.sa_family == AF_UNIX),
      timer_(os::checked(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "timerfd")),
      key_(key),
      room_for_strangers_(link::lobby_size_for(raise_file_limit())),
      still_expected_(expected),
      handlers_(std::move(handlers)) {
  loop_.add(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_callers(); });
  loop_.add(timer_.get(), EPOLLIN, [this](std::uint32_t) { drop_overdue_strangers(); });
  loop_.set_stranger_dropper(this, [this] {
    while (!strangers_.empty()) drop(strangers_.begin()->first);
  });
}

Door::~Door() {
  loop_.set_stranger_dropper(this, nullptr);
  loop_.remove(timer_.get());
  loop_.remove(listener_.get());
  if (is_local_) os::discard_socket(std::move(listener_));
}

void Door::hold_strangers_to(std::size_t most) {
  most_strangers_ = most;
  while (strangers_.size() > most) drop_a_stranger();
}

void Door::accept_callers() {
  for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
    os::SocketAddress address;
    socklen_t length = sizeof address;
    os::FileDescriptor socket =
        is_local_ ? os::accept_own_user(listener_.get(), SOCK_NONBLOCK)
                  : os::FileDescriptor(accept4(listener_.get(), &address.any, &length,
                                               SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      // That error comes even if nobody is waiting. Only the first try is sure that somebody is.
      if (accepted > 0 || (errno != EMFILE && errno != ENFILE)) return;
      strangers_.empty() ? loop_.drop_strangers() : drop_a_stranger();
      return;
    }
    const std::size_t room = std::min(most_strangers_, still_expected_ + room_for_strangers_);
    while (strangers_.size() >= room) drop_a_stranger();
    admit(std::move(socket), unmapped(address));
  }
}

void Door::admit(os::FileDescriptor socket, const os::SocketAddress& address) {
  const Caller caller = ++last_caller_;
  const auto on_message = [this, caller](const Message& message) {
    if (strangers_.erase(caller) > 0 && still_expected_ > 0) --still_expected_;
    handlers_.on_message(caller, message);
  };
  const auto on_closed = [this, caller](const SecureConnection::Closure& closure) {
    if (closure.wrong_key) wrong_key_from_ = host_of(this->address(caller));
    callers_.erase(caller);
    if (strangers_.erase(caller) > 0) return;
    if (closure.peer_hung_up) handlers_.on_hung_up(caller);
    handlers_.on_closed(caller);
  };
  strangers_[caller] = {origin_of(address), os::now() + link::kHandshakeLimit};
  if (strangers_.size() == 1) set_timer();
  callers_[caller] = {std::make_unique<SecureConnection>(
                          loop_, std::move(socket), SecureConnection::Role::kAnswerer, key_,
                          SecureConnection::Handlers{on_message, on_closed}),
                      address};
}

// A real caller is a stranger for a whole round trip, in which a flood can replace all the others
// many times. If the flood has its address, or very many, a draw still lets one of its calls pass.
void Door::drop_a_stranger() {
  std::unordered_map<std::uint64_t, std::size_t> places;
  std::size_t most = 0;
  for (const auto& [caller, stranger] : strangers_)
    most = std::max(most, ++places[stranger.origin]);
  std::vector<Caller> candidates;
  for (const auto& [caller, stranger] : strangers_) {
    if (places[stranger.origin] == most) candidates.push_back(caller);
  }
  if (!candidates.empty()) drop(candidates[randombytes_uniform(candidates.size())]);
}

void Door::drop_overdue_strangers() {
  while (!strangers_.empty() && strangers_.begin()->second.expires <= os::now()) {
    drop(strangers_.begin()->first);
  }
  set_timer();
}

void Door::drop(Caller stranger) {
  strangers_.erase(stranger);
  callers_.erase(stranger);
}

// Setting it also takes back an expiry that has not been read.
void Door::set_timer() {
  itimerspec time{};
  if (!strangers_.empty()) {
    const Duration left = std::max(strangers_.begin()->second.expires - os::now(), Duration(1));
    time.it_value = {left / std::chrono::seconds(1), (left % std::chrono::seconds(1)).count()};
  }
  timerfd_settime(timer_.get(), 0, &time, nullptr);
}

}  // namespace sluice::launch
