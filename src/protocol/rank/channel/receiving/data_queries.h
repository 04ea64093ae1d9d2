// A receive from any source must not be matched with an eager message that is still with its
// sender: if that sender froze, the receive would wait although others have messages for it. So the
// sender is asked for the data, and the match is made when that arrives. Such a query is a data
// query. Only one is under way for each receive, since the data of a second would usually be sent
// in vain.
#pragma once

#include <vector>

#include "protocol/rank/channel/channels.h"

namespace sluice {

class DataQueries {
 public:
  bool has_room_for(const PostedEntry& receive) const;
  void on_started(const Channel& channel, const Pattern& pattern, Time now) {
    running_.push_back({&channel, pattern, now});
  }
  // The channel's query, which need not be a data query, has been answered or overridden.
  void on_ended(const Channel& channel);

  // Stops counting the data queries that have gone unanswered for too long.
  void advance(Time now);
  Time deadline() const;

 private:
  struct Running {
    const Channel* channel;
    Pattern pattern;
    Time started;
  };

  std::vector<Running> running_;  // oldest first
  // Doubles while nobody answers, because a frozen machine or relay silences many ranks at once.
  std::size_t per_receive_ = 1;
};

}  // namespace sluice
