// How far the machines of a subtree have come with opening their links.
#pragma once

#include "protocol/agent/base/top_ranks.h"

namespace sluice {

struct StartProgress {
  struct Wait {
    NodeId machine;
    NodeId peer;
  };

  void add(Wait wait, Duration length) {
    const std::int64_t both = std::int64_t{wait.machine} << 32 | wait.peer;
    longest_waits.add({both, static_cast<std::uint64_t>(length.count()) + 1});
  }
  void merge(const StartProgress& other) {
    machines_linked += other.machines_linked;
    longest_waits.merge(other.longest_waits);
  }
  static Wait wait_in(const TopRanks::Entry& entry) {
    return {static_cast<NodeId>(entry.rank >> 32), static_cast<NodeId>(entry.rank)};
  }

  std::uint64_t machines_linked = 0;  // those that wait for no link
  TopRanks longest_waits;
};

}  // namespace sluice
