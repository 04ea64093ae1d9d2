// The few things that start-up does with TCP sockets. All are nonblocking.
#pragma once

#include <cstdint>
#include <string>

#include "os/file_descriptor.h"
#include "os/socket_address.h"

namespace sluice::launch {

std::string boot_id();  // the same for all who share this kernel

os::SocketAddress loopback_address();  // with port 0
// Prefers IPv4. Throws LaunchError.
os::SocketAddress resolve(const std::string& host, std::uint16_t port);
os::SocketAddress any_interface(const os::SocketAddress& family_and_port);
os::SocketAddress with_port(os::SocketAddress address, std::uint16_t port);
std::uint16_t port_of(const os::SocketAddress& address);
std::string host_of(const os::SocketAddress& address);  // in numbers
bool is_loopback(const os::SocketAddress& address);

// After 5 s of silence the kernel probes every 2 s, and gives up when so many go unanswered.
void probe_when_silent(const os::FileDescriptor& socket, int probes);

// These throw std::system_error.
os::FileDescriptor listen_on(const os::SocketAddress& address);
os::FileDescriptor start_connecting(const os::SocketAddress& address);
os::SocketAddress local_address(int socket);

}  // namespace sluice::launch
