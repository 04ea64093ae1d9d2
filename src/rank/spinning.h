// How a rank that has a core of its own waits. Waking a thread takes longer than most waits for a
// message do, so it polls first.
#pragma once

#include "base/function_ref.h"
#include "rank/datagram_socket.h"

namespace sluice {

// A thread of the program calls this without the engine's mutex. It polls `has_news` and the socket
// for a short while, and calls `sleep` if nothing has come by then. It returns true if it found a
// datagram. `socket` may be null.
//
// With a rank on every core the agent has none, and needs that of a rank that is waiting. Such a
// rank therefore yields after every few looks, and shows on its board which core it is on.
bool spin_then_sleep(const Attachment& attachment, const DatagramSocket* socket,
                     FunctionRef<bool()> has_news, FunctionRef<void()> sleep);

}  // namespace sluice
