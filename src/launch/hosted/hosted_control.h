// Runs the job's Controller under another launcher, and tells it of this machine's SIGTERM.
#pragma once

#include "launch/ending.h"
#include "launch/process/group_witness.h"
#include "os/event_loop.h"
#include "protocol/agent/machine.h"

namespace sluice::launch {

// A launcher passes a user's SIGTERM to all agents or to none. A shutdown sends it to the agent of
// one host. So each agent adds its own to the job's StopRequests, and all reach one verdict.
class HostedControl : private Controller::Port {
 public:
  // SIGTERM must be blocked, and the agent must still be in a rank's process group.
  HostedControl(const RunOptions& options, Machine& machine, os::EventLoop& loop);

  std::string on_wish(const Wish& wish);
  // Once, when the ranks must be stopped: the failure, should they not finish. The order may have
  // come from another machine. There is none once the job has ended.
  std::optional<JobFailure> take_order_to_stop();
  Time deadline() const { return controller_.deadline(); }

  // Ask while the machine awaits only the release of its end. It is false while a SIGTERM that
  // others have had may be on its way here. Once it is true, no further signal counts.
  bool close_account();
  // Why a job whose ranks have all finalized is no success. Machine 0 knows it from then on, and
  // the others once the job has ended.
  std::optional<JobFailure> verdict();

 private:
  void take_signals();
  void stop_ranks(const StopRequests& why) override;
  void say(const std::string& /*line*/) override {}  // the verdict, which one machine gives
  std::string host_of(KeeperId machine) const override;

  const GroupWitness witness_;
  const RunOptions& options_;
  Machine& machine_;
  Controller controller_;
  StopRequests own_;
  std::optional<JobFailure> order_;
  os::FileDescriptor signals_;
  bool is_by_launcher_ = false;
  Time signal_due_by_ = kNever;
  std::optional<StopRequests> of_subtree_;  // once the account is closed
};

}  // namespace sluice::launch
