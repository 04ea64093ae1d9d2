// Whether TCP waits in a queue that datagrams do not, as where a switch serves UDP first. Pongs and
// trains then tell nothing about the link's connections, and only the times of its dials do.
#pragma once

#include "protocol/agent/link/timers.h"

namespace sluice::link {

class TcpQueue {
 public:
  // The peer's kernel has answered a dial. Returns whether that was about as quick as a pong.
  bool on_reached(Time dialed, Duration pongs_take, Time now) {
    if (now - dialed > 2 * pongs_take + kQueuedRoundTrip) return false;
    last_quick_ = now;
    round_trip_ = {};
    return true;
  }
  // Among quick ones, it only means that TCP has repeated a packet.
  void on_slow_dial(Time dialed, Time now) {
    if (!was_quick_before(dialed)) round_trip_ = now - dialed;
  }
  void forget() { round_trip_ = {}; }

  bool was_quick_before(Time then) const { return then <= last_quick_ + kCongestedMoment; }
  // Zero if no such queue is known.
  Duration round_trip() const { return round_trip_; }

 private:
  Time last_quick_ = Time::min();
  Duration round_trip_{};
};

}  // namespace sluice::link
