// All ranks of a machine share the flows into it, but some of them may be unable to take packets.
// Every credit names those ranks, so that the source treats their packets differently and the flow
// keeps moving for the others.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/agent/base/record.h"

namespace sluice {

// Both lists are sorted, and nearly always empty.
struct RankNotice {
  // Their pools are full. A message would be rejected, so the source sends only its header.
  std::vector<RankId> closed;
  // They are not reading their inboxes. The source keeps their packets for now.
  std::vector<RankId> busy;

  bool empty() const { return closed.empty() && busy.empty(); }
  bool is_closed(RankId rank) const { return std::ranges::binary_search(closed, rank); }
  bool is_busy(RankId rank) const { return std::ranges::binary_search(busy, rank); }
  bool operator==(const RankNotice&) const = default;

  // On the wire the lists follow each other, as the tail of a credit. An empty notice takes no
  // room.
  std::vector<RankId> to_tail() const {
    std::vector<RankId> tail = closed;
    tail.insert(tail.end(), busy.begin(), busy.end());
    return tail;
  }
  static RankNotice from_tail(ConstBytes tail, std::uint64_t closed_count) {
    RankNotice notice;
    while (!tail.empty()) {
      auto& list = notice.closed.size() < closed_count ? notice.closed : notice.busy;
      list.push_back(take_value<RankId>(tail));
    }
    require_of_peer(std::ranges::is_sorted(notice.closed) && std::ranges::is_sorted(notice.busy),
                    "list of ranks out of order");
    return notice;
  }
};

}  // namespace sluice
