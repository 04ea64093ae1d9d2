// Agents and ranks both hold TCP sockets, and ask the kernel the same about them.
#pragma once

#include "protocol/common/tail_watch.h"

namespace sluice::shm {

// All zeroes if the kernel does not say.
TcpState tcp_state_of(int socket);

}  // namespace sluice::shm
