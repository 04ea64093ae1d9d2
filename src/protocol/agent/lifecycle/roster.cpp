#include "protocol/agent/lifecycle/roster.h"

namespace sluice {

void Roster::move_up(RankId rank, State state) {
  State& current = states_.at(rank - first_rank_);
  while (current < state) {
    current = static_cast<State>(static_cast<int>(current) + 1);
    ++at_least_[static_cast<std::size_t>(current)];
  }
}

void Roster::on_joined(RankId rank) {
  summary_.a_joined_rank = rank;
  move_up(rank, State::kJoined);
}

void Roster::on_finalizing(RankId rank) { move_up(rank, State::kFinalizing); }

bool Roster::on_exited(RankId rank, std::int32_t exit_code, bool was_killed, Stage job_stage) {
  const bool never_joined = states_.at(rank - first_rank_) == State::kStarting;
  move_up(rank, State::kExited);
  if (summary_.exit_code == 0) summary_.exit_code = exit_code;
  if (!never_joined) return job_stage > Stage::kFinalize && !was_killed;
  summary_.an_absent_rank = rank;
  return exit_code == 0;  // perhaps no MPI program at all
}

bool Roster::has_reached(Stage stage) const {
  if (stage == Stage::kStart) return true;  // ranks may read their input for hours before MPI_Init
  const State needed = stage == Stage::kWatch      ? State::kJoined
                       : stage == Stage::kFinalize ? State::kFinalizing
                                                   : State::kExited;
  return stage != Stage::kOver && at_least_[static_cast<std::size_t>(needed)] == states_.size();
}

std::optional<RankId> Roster::find_silent(const LocalRanks& ranks, Duration limit, Time now) const {
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (states_[index] == State::kStarting || states_[index] == State::kExited) continue;
    const RankId rank = first_rank_ + static_cast<RankId>(index);
    if (now - ranks.last_heartbeat(rank) > limit) return rank;
  }
  return std::nullopt;
}

}  // namespace sluice
