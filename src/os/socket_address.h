#pragma once

#include <netinet/in.h>

namespace sluice::os {

// An IPv4 or IPv6 address with a port. Plain bytes, so that it can be sent to another machine.
union SocketAddress {
  sockaddr_in6 v6{};
  sockaddr_in v4;
  sockaddr any;

  socklen_t length() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
};

}  // namespace sluice::os
