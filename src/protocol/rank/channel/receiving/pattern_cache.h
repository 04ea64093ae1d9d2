// The eviction policy of a cache of probe patterns. It decides which ones to keep, when a program
// may poll any number of them in turn.
//
// A pattern must stay until its answer has come, or until the program is back to collect it, and
// nobody knows how long that is. With plain random eviction, the chance of lasting through a round
// of N patterns would fall exponentially with N. So behind the front tier are tiers that each get a
// quarter as many new patterns as the one before. Whatever N is, some tier outlasts a round, and a
// pattern's chance of landing there falls only as 1 / N.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "protocol/common/envelope.h"
#include "protocol/rank/channel/endpoint_config.h"

namespace sluice {

class PatternCache {
 public:
  PatternCache(const SearchLimits& limits, std::int32_t ranks)
      : front_capacity_(limits.cached_patterns + limits.cached_patterns_per_rank * ranks),
        back_capacity_(limits.patterns_per_back_tier) {}

  // Every new pattern is admitted. Returns the one that it has evicted, if any.
  std::optional<Pattern> admit(const Pattern& pattern);
  // The pattern need not be in the cache.
  void release(const Pattern& pattern);

 private:
  // A pattern in the last tier outlasts billions of new ones.
  static constexpr int kBackTiers = 12;

  struct Place {
    int tier = 0;
    std::size_t index = 0;
  };

  int choose_tier();

  std::size_t front_capacity_;
  std::size_t back_capacity_;
  std::array<std::vector<Pattern>, 1 + kBackTiers> tiers_;
  std::map<Pattern, Place> places_;
  // By chance, because any fixed order would starve a program that polls in step with it. Only the
  // upper bits are good.
  std::linear_congruential_engine<std::uint64_t, 6364136223846793005, 1442695040888963407, 0> dice_;
};

}  // namespace sluice
