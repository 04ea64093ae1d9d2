// Fails a job whose launcher has died, which would otherwise run on beside its rerun.
#pragma once

#include "launch/hosted/srun_watch.h"
#include "protocol/agent/machine.h"

namespace sluice::launch {

class LauncherWatch {
 public:
  // `launcher` is its process on this host. One that we cannot see or do not know is not watched.
  // One machine watches srun for all.
  LauncherWatch(Machine& machine, pid_t launcher, SilenceLimit limit, bool watches_srun);

  // Returns when to call it again.
  Time look();
  bool may_have_died() const;  // or has, as this machine or another has found

 private:
  Time look_if_due();

  Machine& machine_;
  const pid_t launcher_;
  const std::uint64_t birth_;
  const bool is_launcher_known_;
  const SilenceLimit limit_;
  std::optional<SrunWatch> srun_;
  Time next_look_{};
  bool was_gone_ = false;
  std::optional<Time> user_signal_at_;  // unless the launcher has outlived that signal
};

}  // namespace sluice::launch
