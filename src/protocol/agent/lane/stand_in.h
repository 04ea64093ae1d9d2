// Lanes must move while all ranks compute or sleep, so the agent can stand in for them. But each
// time it wakes, it takes some 30 µs from a rank. If it watched the sockets, every packet would
// wake it, although most can wait for their rank's next call. So while ranks are pumping it only
// ticks. It watches the sockets once they have been away for several ticks, or the last of them has
// gone to sleep. An idle job thus has no ticks.
//
// When it finds that something did have to wait for it, it is *hurried* for a while. It then ticks
// faster, and stands in as soon as a tick finds that no rank has pumped.
#pragma once

#include "protocol/agent/lane/lane_sockets.h"
#include "protocol/lane/lane_pump.h"

namespace sluice {

// The first multiple of `interval` after `now`. Timers that use it wake an agent together, and the
// agents of a host too, so that ranks which wait for each other are interrupted at the same time.
inline Time next_multiple(Duration interval, Time now) {
  return now + interval - now.time_since_epoch() % interval;
}

class StandIn {
 public:
  StandIn(const LaneMemory& memory, LanePump& pump, LaneWire& wire, LaneSockets& sockets)
      : board_(memory.board()),
        limits_(memory.limits()),
        pump_(pump),
        wire_(wire),
        sockets_(sockets) {}

  void advance(Time now);
  Time deadline() const { return deadline_; }

 private:
  bool has_waiting_rank() const;
  bool ranks_are_pumping(bool is_tick, Time now);
  std::size_t pump();
  bool was_awaited(std::size_t bytes_moved);

  LaneBoard& board_;
  const LaneLimits limits_;
  LanePump& pump_;
  LaneWire& wire_;
  LaneSockets& sockets_;
  bool ticks_ = false;
  std::uint64_t urgent_packets_seen_ = 0;
  Time attended_at_{};
  Time hurried_until_{};
  Time next_tick_{};
  Time deadline_ = kNever;
};

}  // namespace sluice
