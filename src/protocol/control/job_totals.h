// Counters summed over the machines of a subtree; at the root, over the job.
#pragma once

#include "protocol/channel/rank_counters.h"
#include "protocol/link/link_set.h"

namespace sluice {

struct JobTotals {
  RankCounters ranks;
  LinkCounters links;  // `links` is the most that one machine has; the others are sums
  std::uint64_t agent_peak_rss_bytes = 0;

  void merge(const JobTotals& other) {
    ranks.merge(other.ranks);
    links.links = std::max(links.links, other.links.links);
    links.reconnects += other.links.reconnects;
    links.corrupt_frames += other.links.corrupt_frames;
    links.strangers_dropped += other.links.strangers_dropped;
    agent_peak_rss_bytes = std::max(agent_peak_rss_bytes, other.agent_peak_rss_bytes);
  }
};

}  // namespace sluice
