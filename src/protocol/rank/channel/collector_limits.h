// The numbers behind a collector's long messages. Only tests depart from the defaults.
#pragma once

#include "protocol/rank/base/window_traffic.h"

namespace sluice {

// Not the messages of collectives, whose contexts are odd, nor those of windows.
inline bool may_be_result(ContextId context) {
  return context % 2 == 0 && context != kWindowContext;
}

struct CollectorLimits {
  // A rank that receives by wildcards is a collector once so many peers send it long messages.
  // Fewer are better served by connections.
  std::size_t least_senders = 4;
  // Any rank is one if so many peers send it long messages, or if those await its receives at once.
  // That is more than a stencil has neighbours.
  std::size_t least_waiting_senders = 27;
  // Longer messages make a collector only if they come from that many peers. From fewer, each is
  // worth its round trip, and gains more from a connection.
  std::size_t longest_from_few = kMiB;
  // A message up to this size may be sent unasked, or be fetched ahead.
  std::size_t longest_prefetched = 8 * kMiB;
  // How far arrivals may run ahead of their receives, and still be copied only once.
  std::size_t bytes_ahead = 16 * kMiB;
  // How many later arrivals may pass a message whose data has yet to be fetched.
  std::size_t most_passing = 4096;
};

}  // namespace sluice
