// With `--local-nodes`, machine 0's agent leaves the job's figures where the launcher can find
// them, should it die before it has written the report.
#pragma once

#include "launch/report/report.h"
#include "shm/published.h"

namespace sluice::launch {

// All zeroes is its starting state.
class LastFigures {
 public:
  void store(const JobTotals& totals, const RecoveryFigures& recoveries) {
    figures_.store({totals, recoveries});
    has_any_.store(true);
  }
  std::optional<Measurements> load() const {
    if (!has_any_.load()) return std::nullopt;
    const Figures figures = figures_.load().value_or(Figures{});
    return Measurements{figures.totals, RecoveryAccount{figures.recoveries}};
  }

 private:
  struct Figures {
    JobTotals totals;
    RecoveryFigures recoveries;
  };

  shm::Published<Figures> figures_;
  std::atomic<bool> has_any_;
};

}  // namespace sluice::launch
