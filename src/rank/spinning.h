// How a rank that has a core of its own waits.
#pragma once

#include "base/function_ref.h"
#include "rank/datagram_socket.h"

namespace sluice {

// Polls for a short while, and calls `sleep` if nothing has come by then. Returns true if it found
// a datagram. `socket` may be null.
//
// With a rank on every core the agent has none, and needs that of a rank that is waiting. Such a
// rank therefore offers its core after every few looks, and shows on its board which core that is.
bool spin_then_sleep(const Attachment& attachment, const DatagramSocket* socket,
                     FunctionRef<bool()> has_news, FunctionRef<void()> sleep);

}  // namespace sluice
