// Keeps another launcher from exiting with 0 after a failed job.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "launch/hosted/wrapper_stop.h"
#include "launch/run_options.h"
#include "os/file_descriptor.h"
#include "pmi/client.h"

namespace sluice::launch {

// The launcher knows only the exit codes of its own children, the tasks, and one such as
// `./migrate | tee log` hides its rank's. A rank may also leave with 0 by a way that we cannot
// correct. So the agent keeps its first rank's connection to the launcher, and can abort the job
// through it. That kills whatever is left on any machine, so it comes last, and only if no task
// here is known to have failed.
class ExitGuard {
 public:
  // The ranks must be waiting for their agent.
  ExitGuard(pmi::Client& launcher, const RunOptions& options, std::span<const pid_t> ranks,
            const os::FileDescriptor& tether);

  pid_t launchers_process() const { return launcher_.process(); }

  void on_success();               // before the ranks may exit; it waits for the launcher
  void on_failure(int exit_code);  // before the ranks hear of it
  // Once they are gone, and the agent has no more to do. It waits for at most the grace.
  void see_failure_through(bool is_anothers_task);

 private:
  struct Task {
    pid_t rank;
    pid_t pid;
    os::FileDescriptor process;
    std::optional<WrapperStop> stop{};

    // It is not our child, so its id may have been another process's for hours.
    bool has_ended() const;
    bool can_be_held() const;
  };

  void hold_a_wrapper();
  void call_off_stops();
  Task* wrapper_to_hold();
  void signal_held_wrapper(int signal) const;
  void let_filters_finish() const;
  bool has_a_task_failed() const;
  bool have_all_tasks_ended() const;
  void abort_job() const;
  void finalize();

  pmi::Client& launcher_;
  const RunOptions& options_;
  std::vector<Task> tasks_;
  Task* held_ = nullptr;
  int exit_code_ = 0;
  Time grace_ends_at_{};
};

}  // namespace sluice::launch
