// Estimates the pool that would have avoided every overflow of this rank, for the job's report.
//
// A *shortage* lasts while messages that a larger pool would hold are waiting with their senders.
// Had the pool been large enough, everything that arrives during a shortage might have been in it
// at once, on top of what it held before. If senders also had to stop and wait, then messages that
// arrive just after the shortage would have been sent during it, so those are counted too.
#pragma once

#include <optional>

#include "protocol/rank/base/port.h"
#include "protocol/rank/base/slot_arena.h"

namespace sluice {

// What a message of this size takes in a pool that has room for it.
inline std::uint64_t eager_slots(std::uint64_t bytes) {
  return SlotArena::slots_for(bytes > kMaxPayload ? 0 : bytes);
}

class PoolDemand {
 public:
  explicit PoolDemand(Port& port) : port_(port) {}

  bool is_short() const { return short_since_.has_value(); }
  void begin_shortage(std::uint64_t slots_in_use);
  void end_shortage();
  // What arrives from now on does not add to what the shortage has counted so far.
  void restart_shortage(std::uint64_t slots_in_use);

  void on_arrival(std::uint64_t slots) {
    if (is_short() || catch_up_ends_) [[unlikely]] {
      count(slots);
    }
  }
  void on_sender_waiting() { senders_waited_ = true; }
  // A collective is taken as the end of a timestep, which senders cannot have run ahead of.
  void on_collective();

  // `still_waiting` is what senders are known to hold back at this moment.
  std::uint64_t peak_slots(std::uint64_t still_waiting) const;

 private:
  void count(std::uint64_t slots);

  Port& port_;
  std::optional<Time> short_since_;
  bool senders_waited_ = false;  // during the latest shortage
  // How long senders may need to make up for having waited, and when they will have done so.
  Duration delay_{};
  std::optional<Time> catch_up_ends_;
  std::uint64_t shortage_slots_ = 0;  // of the latest shortage alone
  std::uint64_t burst_slots_ = 0;     // with the earlier ones that senders had not made up for
  std::uint64_t peak_slots_ = 0;
};

}  // namespace sluice
