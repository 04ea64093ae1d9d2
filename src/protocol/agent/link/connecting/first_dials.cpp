#include "protocol/agent/link/connecting/first_dials.h"

namespace sluice::link {
namespace {

// A dial that stays unanswered is not given up, since the network would go on working at its path
// all the same. But after a while it no longer counts as recent, so that a few paths that are
// closed do not hold up the others.
constexpr std::size_t kMostRecent = 4;
constexpr Duration kRecentFor = std::chrono::seconds(5);
constexpr std::size_t kMostUnanswered = 16;

}  // namespace

// The links of the tree go first, parents before children, since they carry the news of a failed
// start. For the rest, each machine begins with the peers just above its own number, so that no
// machine is everybody's first choice and the two ends of a link seldom dial together.
void FirstDials::enqueue(NodeId peer, LinkWatch watch) {
  const std::int64_t nodes = config_.nodes;
  const bool goes_first = watch == LinkWatch::kAlways;
  waiting_.emplace(goes_first ? peer - nodes : (peer - config_.self + nodes) % nodes, peer);
}

void FirstDials::advance(Time now) {
  const auto has_path = [&](NodeId peer) {
    return links_.find(peer)->first_contact().has_found_path();
  };
  std::erase_if(unanswered_, [&](const Turn& turn) { return has_path(turn.peer); });
  while (deadline() <= now) {
    const NodeId peer = waiting_.extract(waiting_.begin()).value().second;
    if (links_.touch(peer).first_contact().take_turn(now)) unanswered_.push_back({peer, now});
  }
}

Time FirstDials::deadline() const {
  if (waiting_.empty() || unanswered_.size() >= kMostUnanswered) return kNever;
  if (unanswered_.size() < kMostRecent) return Time::min();
  return unanswered_[unanswered_.size() - kMostRecent].began + kRecentFor;
}

}  // namespace sluice::link
