// Decides when each new link may dial its peer for the first time.
//
// Some networks set up the path between two machines only when it is first used, and that is slow,
// the more so the more paths are asked for at once. So a machine keeps only a few first dials
// unanswered at a time, and each answer lets the next link go. On a network that answers at once,
// nothing is held back for longer than a few round trips.
#pragma once

#include <set>
#include <vector>

#include "protocol/agent/link/link_table.h"

namespace sluice::link {

class FirstDials {
 public:
  FirstDials(const LinkConfig& config, LinkTable& links) : config_(config), links_(links) {}

  void enqueue(NodeId peer, LinkWatch watch);
  // Before the links take their turn.
  void advance(Time now);
  Time deadline() const;

 private:
  struct Turn {
    NodeId peer;
    Time began;
  };

  const LinkConfig& config_;
  LinkTable& links_;
  std::set<std::pair<std::int64_t, NodeId>> waiting_;  // each peer behind its place in the order
  std::vector<Turn> unanswered_;                       // oldest first
};

}  // namespace sluice::link
