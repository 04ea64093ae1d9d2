// Before MPI_Init and from the end of MPI_Finalize on, a rank has no heartbeat. The kernel tells us
// if one of our children is stopped then, but not if that happens to the program below a wrapper
// script. So in those stages we look for such programs in /proc. One that is only slow is left
// alone.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "protocol/common/liveness.h"

namespace sluice::launch {

class WrapperWatch {
 public:
  explicit WrapperWatch(SilenceLimit limit) : limit_(limit) {}

  // A rank whose program has been stopped for longer than the limit. `ranks` has the processes that
  // we started. Before its deadline this looks at nothing.
  std::optional<RankId> find_stopped(const std::unordered_map<pid_t, RankId>& ranks);
  Time deadline() const { return next_look_; }

 private:
  struct Stop {
    std::string switches;  // see os::switches_if_stopped
    Time since;
  };

  SilenceLimit limit_;
  std::map<pid_t, Stop> stops_;
  Time next_look_{};
};

}  // namespace sluice::launch
