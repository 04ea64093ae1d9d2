// The tags of the sends that held senders have added since they answered "no match". Such a hint
// only says what to query for next. A match is always made from an offer, so no hint can disturb
// the order.
#pragma once

#include <set>

#include "protocol/rank/channel/channels.h"

namespace sluice {

class TagHints {
 public:
  explicit TagHints(std::size_t limit) : limit_(limit) {}

  // False if there is no room.
  bool add(const Channel& channel, TagKey key);
  // The channel's hints in rotation, so that one which keeps coming back delays no other.
  std::optional<TagKey> next_after(const Channel& channel, TagKey key) const;
  // Drops those that the pattern admits. True if there were any.
  bool drop(const Channel& channel, const Pattern& pattern);
  void drop_all(const Channel& channel);

 private:
  using Hint = std::tuple<RankId, Lane, TagKey>;

  bool drop_between(const Channel& channel, TagKey least, TagKey greatest);

  std::size_t limit_;
  std::set<Hint> hints_;
};

}  // namespace sluice
