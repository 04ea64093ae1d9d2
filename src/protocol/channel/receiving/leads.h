// The tags that held senders have added since they were swept. A lead only says what to ask for
// next: a match is always made from an offer, so no lead can disturb the order.
#pragma once

#include <set>

#include "protocol/channel/channel.h"

namespace sluice {

class Leads {
 public:
  explicit Leads(std::size_t limit) : limit_(limit) {}

  // False if there is no room.
  bool add(const Channel& channel, TagKey key);
  // The channel's leads in rotation, so that one which keeps coming back delays no other.
  std::optional<TagKey> next_after(const Channel& channel, TagKey key) const;
  // Drops those that the pattern admits. True if there were any.
  bool drop(const Channel& channel, const Pattern& pattern);
  void drop_all(const Channel& channel);

 private:
  using Lead = std::tuple<RankId, Lane, TagKey>;

  bool drop_between(const Channel& channel, TagKey least, TagKey greatest);

  std::size_t limit_;
  std::set<Lead> leads_;
};

}  // namespace sluice
