// Tells a host's shutdown from a stop that the user wants and from the time limit, under another
// launcher.
#pragma once

#include "os/event_loop.h"
#include "protocol/agent/machine.h"

namespace sluice::launch {

// A launcher passes a user's SIGTERM to all agents or to none. A shutdown sends it to the agent of
// one host. So each agent adds its own to the job's StopRequests, and all reach one verdict.
class ShutdownWatch {
 public:
  // SIGTERM must be blocked.
  ShutdownWatch(Machine& machine, os::EventLoop& loop, std::optional<Duration> time_limit);

  // True once, when the time limit has come on this machine or another, unless the job has ended.
  bool has_reached_time_limit();
  Time deadline() const { return time_limit_at_; }

  // Ask while the machine awaits only the release of its end. It is false while a SIGTERM that
  // others have had may be on its way here. Once it is true, no further signal counts.
  bool close_account();
  // Machine 0 knows it from then on, and the others once the job has ended.
  std::optional<JobFailure> verdict() const;

 private:
  void take_signals();

  Machine& machine_;
  const std::optional<Duration> time_limit_;
  Time time_limit_at_;
  StopRequests own_;
  os::FileDescriptor signals_;
  bool is_by_launcher_ = false;
  Time signal_due_by_ = kNever;
  std::optional<StopRequests> of_subtree_;  // once the account is closed
};

}  // namespace sluice::launch
