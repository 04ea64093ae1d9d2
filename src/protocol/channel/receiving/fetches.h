// A receive from any source must not be matched with a small message that is still with its sender:
// if that sender froze, the receive would wait although others have messages for it. So the sender
// is asked for the data, and the match is made when that arrives. Such an ask is a fetch. Only one
// is under way for each receive, since the data of a second would usually be sent in vain.
#pragma once

#include <vector>

#include "protocol/channel/channel.h"

namespace sluice {

class Fetches {
 public:
  bool has_room_for(const Want& receive) const;
  void on_started(const Channel& channel, Time now) { running_.push_back({&channel, now}); }
  // The channel's ask, which need not be a fetch, has been answered or overridden.
  void on_ended(const Channel& channel);

  // Stops counting the fetches that have gone unanswered for too long.
  void advance(Time now);
  Time deadline() const;

 private:
  struct Fetch {
    const Channel* channel;
    Time started;
  };

  std::vector<Fetch> running_;  // oldest first
  // Doubles while nobody answers, because a frozen machine or relay silences many ranks at once.
  std::size_t per_receive_ = 1;
};

}  // namespace sluice
