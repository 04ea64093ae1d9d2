#include "protocol/agent/lane/stand_in.h"

#include "base/mark.h"

namespace sluice {

void StandIn::advance(Time now) {
  deadline_ = kNever;
  if (pump_.held_slots() == 0 && !ticks_) return;
  const bool was_ticking = ticks_;
  const bool is_tick = ticks_ && now >= next_tick_;
  ticks_ = ranks_are_pumping(is_tick);
  if (board_.agent_ticks.load() != ticks_) board_.agent_ticks.store(ticks_);
  if (ticks_ != was_ticking) sockets_.watch(!ticks_);
  if (is_tick || !was_ticking) next_tick_ = now + tick_ - now.time_since_epoch() % tick_;

  // A drain must not wait for a tick.
  const bool is_needed = is_tick || !ticks_ || !was_ticking || wire_.job_is_stopped();
  if (is_needed && pump() && !ticks_) {
    sockets_.call_for_help();
    deadline_ = now;
  } else if (ticks_) {
    deadline_ = next_tick_;
  } else if (board_.has_work()) {
    deadline_ = now + tick_;  // a socket is full, or a rank has its claim
  }
}

bool StandIn::ranks_are_pumping(bool is_tick) {
  const bool is_wanted = board_.wants_stand_in.load() && board_.wants_stand_in.exchange(false);
  if (ticks_ && !is_tick && !is_wanted) return true;
  // A waiter that is alive adds itself again at once, and one that is stopped does not.
  board_.waiters.store(0);
  if (board_.was_attended.load() && board_.was_attended.exchange(false)) return true;
  if (is_tick) SLUICE_MARK("lane: the agent stood in for ranks that were away");
  return false;
}

// Returns true if it stopped only to let the agent's other work have a turn.
bool StandIn::pump() {
  constexpr std::size_t kBytesPerTurn = 256 * kKiB;
  board_.unread.add_all(wire_.poll());
  for (std::size_t bytes = 0; bytes < kBytesPerTurn;) {
    const std::size_t moved = pump_.write_some() + pump_.read_some();
    if (moved == 0 || (ticks_ && board_.waiters.load() != 0)) return false;
    bytes += moved;
  }
  return true;
}

}  // namespace sluice
