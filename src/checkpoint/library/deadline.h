// The time limits before which a last checkpoint is due: Sluice's own, and Slurm's. Only rank 0
// knows them, and the others hear of them in the vote.
#pragma once

#include "checkpoint/library/slurm_end.h"
#include "checkpoint/library/team.h"
#include "checkpoint/store/desk.h"

namespace sluice::checkpoint {

class Deadline {
 public:
  Deadline(const Team& team, const Desk* desk);

  // Whether a limit is no further away than the lead. One that the job has outlived counts only
  // until a commit has answered it.
  bool is_near(Duration lead) const;
  bool wants_commit(Duration lead) const;
  void note_commit(Duration lead);
  void stop_watching();

 private:
  // Each time is on the clock of the limit's owner.
  struct Limit {
    bool is_within(Duration lead) const { return at && now + lead >= *at; }

    std::optional<Duration> at;
    Duration now{};
  };
  static constexpr std::size_t kLimits = 2;

  std::array<Limit, kLimits> limits() const;

  const Desk* desk_ = nullptr;
  Time without_desk_ = kNever;
  std::optional<SlurmEnd> slurms_;
  std::array<std::optional<Duration>, kLimits> answered_;  // a limit that moves is a new one
};

}  // namespace sluice::checkpoint
