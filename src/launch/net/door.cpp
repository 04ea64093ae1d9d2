#include "launch/net/door.h"

#include <sys/epoll.h>

#include "launch/net/sockets.h"
#include "launch/process/file_limit.h"
#include "os/local_socket.h"

namespace sluice::launch {
namespace {

constexpr std::size_t kRoomForStrangers = 256;
// Each caller costs a key exchange, and a flood must not keep an agent from its links.
constexpr int kAcceptsPerTurn = 8;

}  // namespace

Door::Door(os::EventLoop& loop, os::FileDescriptor listener, const Key& key, std::size_t expected,
           Handlers handlers)
    : loop_(loop),
      listener_(std::move(listener)),
      key_(key),
      room_for_strangers_(std::min(kRoomForStrangers, raise_file_limit() / 4)),
      still_expected_(expected),
      handlers_(std::move(handlers)) {
  loop_.add(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_callers(); });
}

void Door::accept_callers() {
  for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
    os::SocketAddress address;
    socklen_t length = sizeof address;
    os::FileDescriptor socket(
        accept4(listener_.get(), &address.any, &length, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE) drop_oldest_stranger();
      return;
    }
    if (address.any.sa_family == AF_UNIX && !os::peer_of(socket.get()).is_own_user) continue;
    while (strangers_.size() >= still_expected_ + room_for_strangers_) drop_oldest_stranger();
    admit(std::move(socket), address);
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
    if (strangers_.erase(caller) == 0) handlers_.on_closed(caller);
  };
  strangers_.insert(caller);
  callers_[caller] = {std::make_unique<SecureConnection>(
                          loop_, std::move(socket), SecureConnection::Role::kAnswerer, key_,
                          SecureConnection::Handlers{on_message, on_closed}),
                      address};
}

void Door::drop_oldest_stranger() {
  if (!strangers_.empty()) callers_.erase(strangers_.extract(strangers_.begin()).value());
}

}  // namespace sluice::launch
