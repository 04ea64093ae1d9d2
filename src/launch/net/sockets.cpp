#include "launch/net/sockets.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include <cstring>
#include <fstream>
#include <memory>

#include "launch/run_options.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

void set_option(const os::FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

os::FileDescriptor open_socket(const os::SocketAddress& address) {
  os::FileDescriptor fd(
      os::checked(socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                  "making a socket"));
  // On both kinds of socket, so that no old connection keeps a later job from listening.
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  return fd;
}

}  // namespace

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id.empty() ? os::host_name() : id;
}

os::SocketAddress loopback_address() {
  os::SocketAddress address;
  address.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return address;
}

os::SocketAddress resolve(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &list)) {
    throw LaunchError(fmt::format("cannot find the host {}: {}; check the name in --join", host,
                                  gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  const addrinfo* chosen = list;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = list;
  os::SocketAddress address;
  std::memcpy(&address.v6, chosen->ai_addr, chosen->ai_addrlen);
  return with_port(address, port);
}

os::SocketAddress any_interface(const os::SocketAddress& family_and_port) {
  os::SocketAddress address;
  address.any.sa_family = family_and_port.any.sa_family;
  return with_port(address, port_of(family_and_port));
}

os::SocketAddress with_port(os::SocketAddress address, std::uint16_t port) {
  (address.any.sa_family == AF_INET ? address.v4.sin_port : address.v6.sin6_port) = htons(port);
  return address;
}

std::uint16_t port_of(const os::SocketAddress& address) {
  return ntohs(address.any.sa_family == AF_INET ? address.v4.sin_port : address.v6.sin6_port);
}

std::string host_of(const os::SocketAddress& address) {
  char text[NI_MAXHOST] = {};
  getnameinfo(&address.any, address.length(), text, sizeof text, nullptr, 0, NI_NUMERICHOST);
  return text;
}

bool is_loopback(const os::SocketAddress& address) {
  if (address.any.sa_family == AF_INET6) return IN6_IS_ADDR_LOOPBACK(&address.v6.sin6_addr);
  return ntohl(address.v4.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

void probe_when_silent(const os::FileDescriptor& socket, int probes) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 5);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, probes);
}

os::FileDescriptor listen_on(const os::SocketAddress& address) {
  os::FileDescriptor fd = open_socket(address);
  os::checked(bind(fd.get(), &address.any, address.length()), "binding a socket");
  os::checked(listen(fd.get(), SOMAXCONN), "listening");
  return fd;
}

os::FileDescriptor start_connecting(const os::SocketAddress& address) {
  os::FileDescriptor fd = open_socket(address);
  // A caller may wait long in silence. This finds out if the other side has forgotten it meanwhile.
  probe_when_silent(fd, 9);
  if (connect(fd.get(), &address.any, address.length()) < 0 && errno != EINPROGRESS) {
    os::checked(-1, "connecting");
  }
  // A call to a closed port of this host can be given that very port, and then answers itself.
  const os::SocketAddress own = local_address(fd.get());
  if (port_of(own) == port_of(address) && host_of(own) == host_of(address)) {
    throw std::system_error(ECONNREFUSED, std::generic_category(), "connecting");
  }
  return fd;
}

os::SocketAddress local_address(int socket) {
  os::SocketAddress address;
  socklen_t length = sizeof address;
  os::checked(getsockname(socket, &address.any, &length), "getsockname");
  return address;
}

}  // namespace sluice::launch
