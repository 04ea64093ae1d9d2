#include "protocol/rank/channel/receiving/pattern_cache.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/mark.h"

namespace sluice {

std::optional<Pattern> PatternCache::admit(const Pattern& pattern) {
  const int tier = choose_tier();
  std::vector<Pattern>& patterns = tiers_[tier];
  std::optional<Pattern> evicted;
  if (patterns.size() == (tier == 0 ? front_capacity_ : back_capacity_)) {
    if (tier > 0) SLUICE_MARK("probe: a pattern was evicted from a back tier");
    evicted = patterns[(dice_() >> 32) % patterns.size()];
    release(*evicted);
  }
  const bool is_new = places_.emplace(pattern, Place{tier, patterns.size()}).second;
  SLUICE_CHECK(is_new);
  patterns.push_back(pattern);
  return evicted;
}

void PatternCache::release(const Pattern& pattern) {
  const auto found = places_.find(pattern);
  if (found == places_.end()) return;
  const Place place = found->second;
  std::vector<Pattern>& patterns = tiers_[place.tier];
  patterns[place.index] = patterns.back();
  places_.at(patterns.back()) = place;
  patterns.pop_back();
  places_.erase(found);
}

// Once the front tier is full, one new pattern in 32 goes behind it, one in 128 further still, and
// so on.
int PatternCache::choose_tier() {
  if (tiers_[0].size() < front_capacity_) return 0;
  return std::clamp((std::countl_zero(dice_()) - 3) / 2, 0, kBackTiers);
}

}  // namespace sluice
