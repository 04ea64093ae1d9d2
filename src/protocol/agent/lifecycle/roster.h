// How far each of this machine's ranks has come: started, in or past MPI_Init, in MPI_Finalize, or
// exited. The Lifecycle asks it whether the machine has reached a stage, and whether a rank's exit
// or silence fails the job.
#pragma once

#include <optional>
#include <vector>

#include "protocol/agent/base/local_ranks.h"
#include "protocol/agent/lifecycle/stages.h"

namespace sluice {

class Roster {
 public:
  Roster(const JobShape& shape, NodeId self)
      : first_rank_(shape.first_rank(self)), states_(shape.ranks_on(self), State::kStarting) {}

  void on_joined(RankId rank);
  void on_finalizing(RankId rank);
  // False if the exit is a crash, which ends the job.
  bool on_exited(RankId rank, std::int32_t exit_code, bool was_killed, Stage job_stage);

  bool has_reached(Stage stage) const;
  const StageSummary& summary() const { return summary_; }

  std::optional<RankId> find_silent(const LocalRanks& ranks, Duration limit, Time now) const;

 private:
  enum class State : std::uint8_t { kStarting, kJoined, kFinalizing, kExited };

  void move_up(RankId rank, State state);

  RankId first_rank_;
  std::vector<State> states_;
  std::array<std::size_t, 4> at_least_{};  // how many ranks have come as far as each state
  StageSummary summary_;
};

}  // namespace sluice
