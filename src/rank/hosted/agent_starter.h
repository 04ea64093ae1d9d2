// Starts a machine's agent from its first rank. It is a program of its own, so that the library
// needs none of the cryptography, and the agent none of the rank's memory.
#pragma once

#include <string>

#include "os/file_descriptor.h"

namespace sluice {

// Returns a socket to the agent, which talks to the launcher in our place until it answers on that.
os::FileDescriptor start_agent(int launcher_socket, const std::string& mapping);

}  // namespace sluice
