#include "protocol/rank/bulk/path_health.h"

#include <algorithm>
#include <array>

namespace sluice::bulk {
namespace {

// Even a trial is not free if it meets silence. A strict recovery waits for what a connection has
// in flight, and a read that never ends keeps its landing slot.
constexpr int kRetriesSkippedAfterSilence = 32;

}  // namespace

// It is longer than any MTU, and than what TCP sends before its first acknowledgement, because a
// path that loses only long packets or only acknowledgements must fail its trial too.
ConstBytes trial_filler(std::size_t most_bytes) {
  static std::array<std::byte, 64 * kKiB> zeros{};  // not const, so that it is not part of the file
  return ConstBytes(zeros).first(std::min(zeros.size(), most_bytes));
}

bool PathHealth::may_try(RankId peer, Time now) const {
  const auto retry = retries_.find(peer);
  return retry == retries_.end() || now >= retry->second.at;
}

void PathHealth::on_silent_message(RankId peer, Time now) {
  has_fallen_silent_ = true;
  proven_.clear();
  on_silent_trial(peer, now);
}

void PathHealth::on_silent_trial(RankId peer, Time now) {
  back_off(peer, kRetriesSkippedAfterSilence * limits_.first_retry, now);
}

void PathHealth::on_data(RankId peer) {
  retries_.erase(peer);
  if (has_fallen_silent_) proven_.insert(peer);
}

void PathHealth::back_off(RankId peer, Duration least, Time now) {
  Retry& retry = retries_[peer];
  retry.after = std::min(std::max(2 * retry.after, least), limits_.longest_retry);
  retry.at = now + retry.after;
}

}  // namespace sluice::bulk
