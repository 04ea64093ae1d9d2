// The fullest pools over a whole run, in a fixed size: when it is full, its steps double in length.
#pragma once

#include <vector>

#include "protocol/agent/base/top_ranks.h"

namespace sluice {

class PoolHistory {
 public:
  static constexpr std::size_t kMostSteps = 256;

  void add(Duration since_start, const TopRanks& fullest) {
    while (static_cast<std::size_t>(since_start / step_) >= kMostSteps) coarsen();
    const auto index = static_cast<std::size_t>(since_start / step_);
    steps_.resize(std::max(steps_.size(), index + 1));
    steps_[index].merge(fullest);
  }

  Duration step() const { return step_; }
  const std::vector<TopRanks>& steps() const { return steps_; }

 private:
  void coarsen() {
    std::vector<TopRanks> merged((steps_.size() + 1) / 2);
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      merged[index / 2].merge(steps_[index]);
    }
    steps_ = std::move(merged);
    step_ *= 2;
  }

  Duration step_ = std::chrono::seconds(1);
  std::vector<TopRanks> steps_;
};

}  // namespace sluice
