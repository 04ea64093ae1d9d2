#include "protocol/agent/lane/stand_in.h"

#include "base/mark.h"

namespace sluice {
namespace {

// So that the agent's other work has its turns.
constexpr std::size_t kBytesPerTurn = 256 * kKiB;
constexpr int kTicksUntilStandingIn = 4;
constexpr int kTicksOfAHurry = 250;

}  // namespace

void StandIn::advance(Time now) {
  deadline_ = kNever;
  if (pump_.held_slots() == 0 && !ticks_) return;
  const bool was_ticking = ticks_;
  const bool is_tick = ticks_ && now >= next_tick_;
  const bool is_alone = !has_waiting_rank();
  ticks_ = ranks_are_pumping(is_tick, now);
  if (board_.agent_ticks.load() != ticks_) board_.agent_ticks.store(ticks_);
  if (ticks_ != was_ticking) sockets_.watch(!ticks_);

  if (pump_.has_tails_to_look_at()) pump_.look_at_tails();
  // A drain must not wait for a tick.
  const bool is_needed = is_tick || !ticks_ || !was_ticking || wire_.job_is_stopped();
  const std::size_t bytes = is_needed ? pump() : 0;
  if (was_awaited(bytes) && is_alone) {
    SLUICE_MARK("lane: something had waited for the agent");
    hurried_until_ = now + kTicksOfAHurry * limits_.hurried_tick;
  }
  if (is_tick || !was_ticking) {
    next_tick_ = next_multiple(now < hurried_until_ ? limits_.hurried_tick : limits_.tick, now);
  }

  if (ticks_) {
    deadline_ = next_tick_;
  } else if (bytes >= kBytesPerTurn) {
    sockets_.call_for_help();
    deadline_ = now;
  } else if (board_.has_work()) {
    deadline_ = now + limits_.hurried_tick;  // a socket is full, or a rank has its claim
  }
  deadline_ = std::min(deadline_, pump_.next_look_at_tails());
}

bool StandIn::has_waiting_rank() const {
  const auto watches = [](const LaneBoard::Reader& reader) { return reader.watched.load() != 0; };
  return board_.helpers.load() != 0 || std::ranges::any_of(board_.readers, watches);
}

bool StandIn::ranks_are_pumping(bool is_tick, Time now) {
  const bool is_wanted = board_.wants_stand_in.load() && board_.wants_stand_in.exchange(false);
  if (ticks_ && !is_tick && !is_wanted) return true;
  // A waiting rank that is alive shows itself again at once, and one that is stopped does not.
  board_.helpers.store(0);
  for (LaneBoard::Reader& reader : board_.readers) reader.watched.store(0);
  if (board_.was_attended.load() && board_.was_attended.exchange(false)) {
    attended_at_ = now;
    return true;
  }
  if (!ticks_ || is_wanted) return false;
  if (now >= hurried_until_ && now - attended_at_ < kTicksUntilStandingIn * limits_.tick)
    return true;
  SLUICE_MARK("lane: the agent stood in for ranks that were away");
  return false;
}

std::size_t StandIn::pump() {
  board_.unread.add_all(wire_.poll(pump_.held_slots()));
  board_.accept_offers();
  std::size_t bytes = 0;
  while (bytes < kBytesPerTurn) {
    const std::size_t moved =
        pump_.write_some(board_.unsent.load()) + pump_.read_some(board_.unread.load());
    bytes += moved;
    if (moved == 0 || (ticks_ && has_waiting_rank())) break;
  }
  return bytes;
}

// By a peer that needs an answer or credit, or by a collective that goes on while a rank computes.
bool StandIn::was_awaited(std::size_t bytes_moved) {
  if (bytes_moved == 0) return false;
  const std::uint64_t urgent_packets = pump_.urgent_packets_delivered();
  return std::exchange(urgent_packets_seen_, urgent_packets) != urgent_packets ||
         bytes_moved >= limits_.window_under(wire_.pool_pressure()) / 2 ||
         sockets_.has_rank_with_tasks();
}

}  // namespace sluice
