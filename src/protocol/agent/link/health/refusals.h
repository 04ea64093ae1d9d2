// A run of refused dials. Nobody knows what a dial would have met while this machine was paused, or
// the path was cut, so such gaps are left out of it.
#pragma once

#include <utility>

#include "protocol/agent/link/health/silence.h"
#include "protocol/agent/link/timers.h"

namespace sluice::link {

class Refusals {
 public:
  explicit Refusals(const SilenceLimit& limit)
      : run_(limit.with_slack()),
        counted_of_gap_(
            std::clamp((limit.chosen - SilenceLimit{}.chosen) / 4, kDialInterval, kLongestWait)) {}

  void add(Time dialed, Time now) {
    const Duration untried = now - std::exchange(last_refused_, now);
    if (untried > std::max(kShortestOutage, counted_of_gap_))
      run_.excuse(untried - counted_of_gap_);
    run_.expect(true, now);
    last_dialed_ = std::max(last_dialed_, dialed);
  }
  void clear() { run_.expect(false, last_refused_); }

  bool is_empty() const { return !run_.is_counting(); }
  Time since() const { return run_.since(); }
  // Only a dial from after that time proves it, since we may have been paused in between.
  bool have_lasted(Duration length) const { return last_dialed_ >= run_.reaches(length); }

 private:
  Silence run_;
  // A deep queue spaces all dials out, so as much of that counts as the limit has room for.
  Duration counted_of_gap_;
  Time last_refused_{};
  Time last_dialed_ = Time::min();
};

}  // namespace sluice::link
