// The other steps of our allocation, behind which Slurm makes ours wait.
//
// Slurm never sees the end of a step one of whose nodes has rebooted. So a new step must overlap
// those that are dead, and only those. The srun of a killed front waits for that node too. Its step
// is an orphan: we leave its ranks the time that their own job has given them, and then cancel it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "launch/run_options.h"

namespace sluice::launch {

// For a front: lets later jobs find out from its srun whether it has died, and what to wait for.
void vouch_for_own_step(const RunOptions& options);
// For a keeper: the ranks have no use for that.
void forget_who_vouches();

class EarlierSteps {
 public:
  // Asks Slurm. The rest is about the latest look.
  void look() { ask("scontrol"); }
  // For when keepers may call at any moment. It finds nothing unless Slurm answers at once.
  void glance() { ask("timeout -s KILL 2 scontrol"); }
  bool are_only_dead_ones_left() const { return is_any_dead_ && !is_any_alive_; }
  std::optional<std::string> orphan() const;  // whose ranks may still run
  Time next_change() const;
  // Slurm starts our step as soon as a cancelled one's tasks are dead, and their ranks may not be.
  Time cancelled_ranks_are_gone_at() const;

 private:
  struct Orphan {
    Time until;
    bool is_cancelled = false;
  };
  void ask(const std::string& scontrol);
  // Moves it on, and returns whether its ranks may still run.
  static bool outwait(const std::string& step, Orphan& orphan);

  std::map<std::string, Orphan> orphans_;
  std::map<std::string, Time> awaited_;
  bool is_any_dead_ = false;
  bool is_any_alive_ = false;
};

}  // namespace sluice::launch
