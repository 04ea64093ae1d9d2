#include "rank/hosted/deputy_call.h"

#include <poll.h>
#include <sys/socket.h>

namespace sluice {

DeputyCall::DeputyCall(const os::SocketAddress& deputy)
    : socket_(socket(deputy.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (connect(socket_.get(), &deputy.any, deputy.length()) < 0 && errno != EINPROGRESS)
    socket_ = {};
}

// The kernel takes a call for a stopped agent too, and resets it if that agent is killed.
void DeputyCall::advance() {
  pollfd call{.fd = socket_.get(), .events = POLLOUT};
  if (poll(&call, 1, 0) <= 0) return;
  char greeting = 0;
  const ssize_t bytes = recv(socket_.get(), &greeting, 1, 0);
  if (bytes < 0 && errno == EAGAIN) {
    shutdown(socket_.get(), SHUT_WR);
    return;
  }
  was_answered_ = bytes >= 0;
  socket_ = {};
}

}  // namespace sluice
