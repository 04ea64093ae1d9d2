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

// A restart waits for this one, so it only leaves ranks that are cut off the time for their error.
constexpr Duration short_lease_term(SilenceLimit limit) {
  return limit.deadline() + 2 * kPulseInterval;
}
// A fuse blows a second after the lease's end. The rest is for the kernel to kill the ranks.
inline constexpr Duration kTimeToKill = std::chrono::milliseconds(2500);

// Where no restart waits, ranks also get the usual grace. A rerun goes by this term.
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

// That of a front's keeper.
class Lease {
 public:
  struct Terms {
    SilenceLimit limit;
    bool may_restart = false;
    bool is_remote = false;
    bool may_be_replaced = false;  // as the orders of the attempt have it
  };

  void set_terms(const Terms& terms) { terms_ = terms; }
  void on_stamp_returned(Time stamp) { returned_ = std::max(returned_, stamp); }
  // At least once in each kPulseInterval. It does not revive the lease of ranks that have lost it.
  void on_turn(bool has_ranks, Time now) {
    if (!has_ranks || now < end()) ran_at_ = now;
  }
  // A front that has passed on the user's stop begins no other attempt.
  void on_users_stop(Time grace_ends_at) { no_restart_before_ = grace_ends_at; }
  // After our host's own SIGTERM. The front may only be behind a firewall.
  void on_fronts_seeming_death(Time grace_ends_at) {
    if (!terms_.may_be_replaced) no_restart_before_ = grace_ends_at;
  }

  Time end() const {
    if (terms_.may_restart)
      return std::max(returned_ + short_lease_term(terms_.limit), no_restart_before_);
    if (!terms_.is_remote || terms_.limit.chosen == SilenceLimit::kOff) return kNever;
    return std::max(returned_ + lease_term(terms_.limit), ran_at_ + own_lease_term(terms_.limit));
  }

 private:
  Terms terms_;
  Time returned_{};
  Time ran_at_{};
  Time no_restart_before_{};
};

}  // namespace sluice
