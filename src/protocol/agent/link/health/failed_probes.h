// The probes that have failed in a row although their path had room for them.
#pragma once

#include <vector>

#include "base/types.h"

namespace sluice::link {

class FailedProbes {
 public:
  void add(Time at) {
    if (at <= last()) return;
    if (times_.size() == 2 * kMoreThanChance) times_.erase(times_.begin() + kMoreThanChance);
    times_.push_back(at);
  }
  void clear() { times_.clear(); }

  Time last() const { return times_.empty() ? Time::min() : times_.back(); }
  bool show_a_fault() const { return times_.size() >= kMoreThanChance; }
  // Wherever a fault of this length is placed, it leaves more failures than chance explains.
  bool outlast(Duration fault) const {
    if (times_.size() < 2 * kMoreThanChance) return false;
    for (std::size_t early = 0; early < kMoreThanChance; ++early) {
      if (times_[kMoreThanChance + early] - times_[early] <= fault) return false;
    }
    return true;
  }

 private:
  static constexpr std::size_t kMoreThanChance = 4;

  std::vector<Time> times_;  // of the first so many, and of the last so many
};

}  // namespace sluice::link
