// Lets threads of any process that shares its memory sleep until it is rung. Ringing costs a system
// call only if somebody is asleep.
#pragma once

#include <atomic>

#include "base/types.h"

namespace sluice::os {

// A sleeper arms it, looks once more for what it awaits, and then sleeps. A ringer makes that thing
// visible, with a sequentially consistent store or fence, and then rings.
class Doorbell {
 public:
  using Ticket = std::uint32_t;

  Ticket arm() { return state_.fetch_or(kArmed) | kArmed; }
  void sleep(Ticket ticket);
  void sleep(Ticket ticket, Duration at_most);
  void sleep_until(Ticket ticket, Time deadline);  // which may be kNever

  bool is_armed() const { return (state_.load() & kArmed) != 0; }
  // A hint of how long a sleeper has waited for a processor since it was woken.
  Time rung_at() const { return Time(Duration(rung_at_.load(std::memory_order_relaxed))); }

  // False if it was not armed.
  bool ring() {
    std::uint32_t state = state_.load();
    // Adding one disarms it and voids every ticket.
    if ((state & kArmed) == 0 || !state_.compare_exchange_strong(state, state + 1)) return false;
    wake_all();
    return true;
  }
  // Wakes the sleepers even if the doorbell has been overwritten, or a ringer has died halfway.
  void ring_anyway() {
    arm();
    ring();
  }

 private:
  static constexpr std::uint32_t kArmed = 1;
  void wake_all();

  std::atomic<std::uint32_t> state_;
  std::atomic<Duration::rep> rung_at_;
};

}  // namespace sluice::os
