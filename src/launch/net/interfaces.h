// This host's network interfaces.
#pragma once

#include <string>
#include <vector>

#include "os/socket_address.h"

namespace sluice::launch {

// The address of an interface that is up, in that family if it has one. Throws LaunchError.
os::SocketAddress interface_address(const std::string& name, sa_family_t family);

// The addresses at which other hosts may reach this one, in numbers and all of one family. The one
// that the host's name stands for comes first.
std::vector<std::string> outward_hosts();

}  // namespace sluice::launch
