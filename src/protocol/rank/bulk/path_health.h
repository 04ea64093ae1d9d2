// What a receiver has learnt about one of its paths for large messages, and so whether a message
// from a given peer may be entrusted to that path.
//
// A path that reports an error costs a message next to nothing. One that falls silent holds the
// message up for a whole timeout, and the usual causes, such as a firewall or a broken switch,
// strike many peers at once. So after a message has waited in vain, no peer's messages use the path
// until it has carried something from that peer again. That something is a trial transfer: filler
// bytes that belong to no message, so that the program never waits for them.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "protocol/rank/bulk/bulk_limits.h"

namespace sluice::bulk {

// What a trial transfer carries, if the path takes `most_bytes` at once. It lives as long as the
// process, so a device may go on reading it at any time.
ConstBytes trial_filler(std::size_t most_bytes);

class PathHealth {
 public:
  explicit PathHealth(const BulkLimits& limits) : limits_(limits) {}

  // False while the peer is being left alone after a failure.
  bool may_try(RankId peer, Time now) const;
  bool needs_trial(RankId peer) const { return has_fallen_silent_ && !proven_.contains(peer); }

  // Each failure in a row leaves the peer alone for twice as long as the one before.
  void on_error(RankId peer, Time now) { back_off(peer, limits_.first_retry, now); }
  void on_silent_message(RankId peer, Time now);
  void on_silent_trial(RankId peer, Time now);
  void on_trial_passed(RankId peer) { proven_.insert(peer); }
  void on_data(RankId peer);

 private:
  struct Retry {
    Time at{};
    Duration after{};
  };

  void back_off(RankId peer, Duration least, Time now);

  const BulkLimits& limits_;
  std::unordered_map<RankId, Retry> retries_;
  bool has_fallen_silent_ = false;
  std::unordered_set<RankId> proven_;  // since a message last waited in vain
};

}  // namespace sluice::bulk
