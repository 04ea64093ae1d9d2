// What a link knows of its peer's machine while the job starts, when silence alone proves nothing.
#pragma once

#include <algorithm>

#include "protocol/agent/link/context.h"
#include "protocol/agent/link/health/refusals.h"

namespace sluice::link {

class FirstContact {
 public:
  explicit FirstContact(const SilenceLimit& limit) : refusals_(limit) {}

  // A link does not dial until its turn has come, or its peer has called. Returns whether the turn
  // sets it looking for a path.
  bool take_turn(Time now) {
    if (may_dial()) return false;
    turn_came_ = now;
    return true;
  }
  bool may_dial() const { return has_found_path_ || turn_came_ != kNever; }
  Duration time_since_turn(Time now) const { return now - std::min(now, turn_came_); }

  // Something has come from the peer's machine.
  void on_path_found() { has_found_path_ = true; }
  bool has_found_path() const { return has_found_path_; }

  // A machine listens from before the job's start until its agent ends, so a slow network does not
  // explain refusals. A firewall's may pass, and get as long as any other fault.
  void on_refused(Time dialed, Time now) {
    has_found_path_ = true;
    refusals_.add(dialed, now);
  }
  void on_heard() { refusals_.clear(); }
  Time refused_since() const { return refusals_.since(); }
  Time refused_too_long_at(const Context& context) const {
    const bool counts = context.is_starting && refusals_.have_lasted(context.silence_limit());
    return counts ? Time::min() : kNever;
  }

  // A link that is opened after the start is only a short cut, and nothing waits for it. And a
  // failed start should name a peer that was tried, not one whose turn never came.
  Time unreached_too_long_at(const Context& context) const {
    return context.is_starting && may_dial() ? context.patient_until : kNever;
  }

 private:
  Time turn_came_ = kNever;
  bool has_found_path_ = false;
  Refusals refusals_;
};

}  // namespace sluice::link
