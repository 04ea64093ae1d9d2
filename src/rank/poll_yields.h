// When a rank that polls, with MPI_Test or MPI_Iprobe, gives up a core that an agent may need.
//
// A yield costs more than the poll, and beside a thread that computes it costs a whole time slice.
// So the rank yields when its agent is awake, and otherwise only now and then, for an agent that
// has been woken but has not run yet. After it has lost a slice, it abstains for a while.
//
// A yield reaches no agent in another session. A nap does, but lasts about 0.1 ms, so only a rank
// that does nothing between its polls takes one. See journal/loops-of-polls.md.
#pragma once

#include <utility>

#include "base/types.h"

namespace sluice {

class PollYields {
 public:
  static constexpr unsigned kPollsPerYield = 16;
  static constexpr Duration kLostSlice = std::chrono::milliseconds(1);
  static constexpr Duration kAbstention = std::chrono::milliseconds(50);
  static constexpr Duration kLongestTurnOfALoop = std::chrono::nanoseconds(500);
  static constexpr unsigned kTurnsBeforeANap = 12;  // fewer than come between two yields
  static constexpr Duration kNap = std::chrono::microseconds(50);

  // Call it for each poll that has found nothing.
  bool is_due(bool agent_is_awake, const auto& now) {
    return (++polls_ % kPollsPerYield == 0 || agent_is_awake) && now() >= abstains_until_;
  }
  void on_yield(Time began, Time ended) {
    if (ended - began >= kLostSlice) abstains_until_ = ended + kAbstention;
  }
  // Call it for each poll that has found nothing, while the agent is using this rank's core.
  bool nap_is_due(Time now) {
    const bool is_turn = now - std::exchange(last_poll_, now) <= kLongestTurnOfALoop;
    turns_ = is_turn ? turns_ + 1 : 0;
    return turns_ >= kTurnsBeforeANap;
  }

 private:
  Time last_poll_{};
  unsigned turns_ = 0;
  unsigned polls_ = 0;
  Time abstains_until_{};
};

}  // namespace sluice
