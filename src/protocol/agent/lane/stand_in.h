// Lanes must move while all ranks compute or sleep, so the agent can stand in for them. But if it
// watched the sockets all the time, each packet would wake it and take a core from a rank. So while
// ranks are pumping it only ticks, and it watches the sockets once a tick has found that none has,
// or the last of them has gone to sleep. An idle job thus has no ticks.
#pragma once

#include "protocol/agent/lane/lane_sockets.h"
#include "protocol/lane/lane_pump.h"

namespace sluice {

class StandIn {
 public:
  StandIn(const LaneMemory& memory, LanePump& pump, LaneWire& wire, LaneSockets& sockets)
      : board_(memory.board()),
        tick_(memory.limits().tick),
        pump_(pump),
        wire_(wire),
        sockets_(sockets) {}

  void advance(Time now);
  Time deadline() const { return deadline_; }

 private:
  bool ranks_are_pumping(bool is_tick);
  bool pump();

  LaneBoard& board_;
  const Duration tick_;
  LanePump& pump_;
  LaneWire& wire_;
  LaneSockets& sockets_;
  bool ticks_ = false;
  Time next_tick_{};
  Time deadline_ = kNever;
};

}  // namespace sluice
