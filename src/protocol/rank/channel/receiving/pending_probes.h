// The patterns that a program is probing for while channels are held. Each is searched for like a
// receive that takes nothing, until a sender offers a message for it. Offers have a cache of their
// own, so that polling any number of other patterns in vain loses none.
#pragma once

#include <map>
#include <set>

#include "protocol/rank/channel/receiving/matcher.h"
#include "protocol/rank/channel/receiving/pattern_cache.h"

namespace sluice {

class PendingProbes {
 public:
  PendingProbes(Matcher& matcher, const SearchLimits& limits, std::int32_t ranks)
      : matcher_(matcher), pattern_cache_(limits, ranks), offer_cache_(limits, ranks) {}

  // For a pattern that has no offer. True if it was not being searched for.
  bool add(const Pattern& pattern, WaitMode wait_mode);
  void remove(const Pattern& pattern);
  void clear();

  // The pattern may have been evicted since the query was sent. Its first offer stands.
  void resolve(Pattern pattern, const Offer& offer);
  const Offer* offer_for(const Pattern& pattern) const;
  // The message has left its sender's backlog.
  void forget(RankId source, std::uint32_t id);

 private:
  void remove_entry(Pattern pattern);
  void remove_offer(Pattern pattern);

  Matcher& matcher_;
  std::map<Pattern, PostedEntry> entries_;
  std::map<Pattern, Offer> offers_;
  std::set<std::tuple<RankId, std::uint32_t, Pattern>> by_message_;
  PatternCache pattern_cache_;
  PatternCache offer_cache_;
};

}  // namespace sluice
