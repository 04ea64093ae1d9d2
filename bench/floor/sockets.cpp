#include "floor/sockets.h"

#include <netinet/tcp.h>
#include <unistd.h>

#include "floor/node.h"

namespace bench::floor {
namespace {

int new_socket() {
  const auto made = static_cast<int>(must(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  const int on = 1;
  const int room = 4 * kMiB;
  must(setsockopt(made, SOL_SOCKET, SO_SNDBUF, &room, sizeof room), "SO_SNDBUF");
  must(setsockopt(made, SOL_SOCKET, SO_RCVBUF, &room, sizeof room), "SO_RCVBUF");
  must(setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  must(setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, "reno", 4), "TCP_CONGESTION");
  return made;
}

}  // namespace

Listener::Listener()
    : socket_(new_socket()), address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}} {
  socklen_t length = sizeof address_;
  must(bind(socket_, reinterpret_cast<sockaddr*>(&address_), length), "bind");
  must(getsockname(socket_, reinterpret_cast<sockaddr*>(&address_), &length), "getsockname");
  must(listen(socket_, SOMAXCONN), "listen");
}

int Listener::dial(int name) const {
  const int socket = new_socket();
  must(connect(socket, reinterpret_cast<const sockaddr*>(&address_), sizeof address_), "connect");
  must(write(socket, &name, sizeof name), "write");
  return socket;
}

Listener::Call Listener::answer() const {
  Call call{.socket = accept(socket_, nullptr, nullptr), .name = 0};
  must(recv(call.socket, &call.name, sizeof call.name, MSG_WAITALL), "accept");
  return call;
}

void skip_bytes(msghdr& message, std::size_t bytes) {
  for (; message.msg_iovlen > 0 && bytes >= message.msg_iov->iov_len; --message.msg_iovlen) {
    bytes -= message.msg_iov++->iov_len;
  }
  if (bytes == 0) return;
  message.msg_iov->iov_base = static_cast<std::byte*>(message.msg_iov->iov_base) + bytes;
  message.msg_iov->iov_len -= bytes;
}

}  // namespace bench::floor
