// How the channels tell the messages of one-sided communication from all others.
#pragma once

#include <limits>

#include "protocol/common/envelope.h"

namespace sluice {

// No communicator has it. It is odd, so these messages never wait behind a program's held ones.
inline constexpr ContextId kWindowContext = std::numeric_limits<ContextId>::max();

// Even tags go from an origin to a target, and odd ones back. The target's program will never ask
// for such a message, so its packets must be urgent.
inline bool is_for_window_server(ContextId context, Tag tag) {
  return context == kWindowContext && tag % 2 == 0;
}

// The server cannot go on until such a message is released, so that is urgent too.
inline bool is_from_window_server(const Envelope& envelope) {
  return envelope.context == kWindowContext && envelope.tag % 2 != 0;
}

}  // namespace sluice
