// Keeps two attempts of a job from running at once, when a machine of the first is out of reach.
//
// A keeper stamps each pulse with its own clock, and the front sends the stamp back. The keeper's
// ranks may run only for a fixed term from the latest stamp that has come back. The front got that
// stamp after it was made, so one term after it last heard the keeper, those ranks are gone. No two
// clocks are compared.
#pragma once

#include <algorithm>

#include "protocol/common/liveness.h"

namespace sluice {

inline constexpr Duration kPulseInterval = std::chrono::seconds(1);

// It leaves ranks the time to get their job-fatal error, and the usual grace.
constexpr Duration lease_term(SilenceLimit limit) {
  return limit.deadline() + std::chrono::seconds(10);
}

// Without restarts a job outlives its front, so a keeper that has lost touch renews its own lease.
// A pause this long has failed the job. It is so short that a host which is cut off first, and
// freezes before its agent gives up, is still done within the term that its front waits out.
constexpr Duration own_lease_term(SilenceLimit limit) { return limit.chosen + 3 * kPulseInterval; }

// For a keeper to kill its ranks once its lease has run out.
inline constexpr Duration kLeaseSlack = std::chrono::seconds(5);

// If the keeper and its sweeper are killed, ranks still end within the term with this for a grace.
inline constexpr Duration kLongestGraceWithoutKeeper = std::chrono::seconds(20);

// After this much silence a front and its keepers stop waiting for each other, even if all that is
// known to be lost is the way between them.
constexpr Duration longest_separation(SilenceLimit limit) {
  return limit.chosen + std::chrono::minutes(10);
}

class Lease {
 public:
  void on_stamp_returned(Time stamp) { latest_ = std::max(latest_, stamp); }
  Time end(SilenceLimit limit) const { return latest_ + lease_term(limit); }

 private:
  Time latest_{};
};

}  // namespace sluice
