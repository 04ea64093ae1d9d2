#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>

namespace sluice::os {

// An IPv4 or IPv6 address with a port. Plain bytes, so that it can be sent to another machine.
union SocketAddress {
  sockaddr_in6 v6{};
  sockaddr_in v4;
  sockaddr any;

  socklen_t length() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
  std::uint16_t port() const {
    return ntohs(any.sa_family == AF_INET ? v4.sin_port : v6.sin6_port);
  }
  void set_port(std::uint16_t port) {
    (any.sa_family == AF_INET ? v4.sin_port : v6.sin6_port) = htons(port);
  }

  // Its bytes without the zeros at their end, which leaves 8 of an IPv4 address.
  std::string pack() const {
    const std::string_view bytes(reinterpret_cast<const char*>(this), length());
    return std::string(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
  }
  static SocketAddress unpack(std::string_view bytes) {
    SocketAddress address;
    bytes.copy(reinterpret_cast<char*>(&address), sizeof address);
    return address;
  }
};

}  // namespace sluice::os
