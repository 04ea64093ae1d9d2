// When a rank that polls, with MPI_Test or MPI_Iprobe, gives up a core that an agent may need.
//
// A yield costs more than the poll, and beside a thread that computes it costs a whole time slice.
// So the rank yields when its agent is awake, and otherwise only now and then, for an agent that
// has been woken but has not run yet. After it has lost a slice, it abstains for a while.
#pragma once

#include "base/types.h"

namespace sluice {

class PollYields {
 public:
  static constexpr unsigned kPollsPerYield = 16;
  static constexpr Duration kLostSlice = std::chrono::milliseconds(1);
  static constexpr Duration kAbstention = std::chrono::milliseconds(50);

  // Call it for each poll that has found nothing.
  bool is_due(bool agent_is_awake, const auto& now) {
    return (++polls_ % kPollsPerYield == 0 || agent_is_awake) && now() >= abstains_until_;
  }
  void on_yield(Time began, Time ended) {
    if (ended - began >= kLostSlice) abstains_until_ = ended + kAbstention;
  }

 private:
  unsigned polls_ = 0;
  Time abstains_until_{};
};

}  // namespace sluice
