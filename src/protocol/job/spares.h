// Which spares a job has left, so that the user hears of a lost one before it is needed.
#pragma once

#include <fmt/format.h>

#include <set>

#include "protocol/job/roster.h"

namespace sluice {

class Spares {
 public:
  Spares(std::int32_t machines, std::int32_t spares) {
    for (KeeperId id = machines; id < machines + spares; ++id) left_.insert(id);
  }

  void on_seated(const std::vector<KeeperId>& roster) {
    for (const KeeperId id : roster) left_.erase(id);
  }
  // For a keeper without a seat. Returns whether a spare has been lost.
  bool note(KeeperId keeper, Prospect prospect) {
    if (prospect == Prospect::kAvailable) left_.insert(keeper);
    return prospect == Prospect::kLost && left_.erase(keeper) > 0;
  }
  std::int32_t left() const { return static_cast<std::int32_t>(left_.size()); }
  std::string line_for_loss(const std::string& host) const {
    return fmt::format("a spare{} is lost; the job has {} left",
                       host.empty() ? "" : " (" + host + ")", left());
  }

 private:
  std::set<KeeperId> left_;
};

}  // namespace sluice
