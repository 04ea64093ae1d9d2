// Runs one machine of a job whose ranks belong to another launcher.
#pragma once

#include "agent/agent.h"
#include "launch/ending.h"
#include "launch/hosted/exit_guard.h"
#include "launch/hosted/hosted_control.h"
#include "launch/hosted/hosted_lease.h"
#include "launch/hosted/launcher_watch.h"
#include "launch/hosted/rank_lines.h"
#include "launch/process/errands.h"
#include "launch/status/status_service.h"

namespace sluice::launch {

// The main loop of a machine under srun or another MPI's mpiexec, where NodeSupervisor has no part.
//
// Make it when all the machine's ranks have connected to `ranks` and the join is over, and call
// run() once, on the main thread. It owns the agent. Its other arguments must outlive it.
//
// The other launcher may kill this process as soon as a rank has exited. So the report is written,
// and a failure is announced, before any rank hears that the job has ended. Other threads do that
// writing, because the agent must go on showing that it is alive however long it takes.
class HostedSupervisor {
 public:
  HostedSupervisor(const RunOptions& options, AgentSetup setup, RankLines& ranks,
                   ExitGuard& exit_guard, HostedLease& lease, os::EventLoop& loop);

  // Returns when the ranks have finalized or are gone. End the process then: they wait for that.
  void run();

 private:
  void obey_order_to_stop();
  void report_success();
  void announce_before_telling();
  void notice_failure();
  std::optional<bool> is_announcer(const JobFailure& failure);
  std::optional<bool> must_stand_in(const JobFailure& failure);
  bool is_over();
  void say(const std::string& line);
  void begin_report();
  std::optional<std::string> wait_for_report(Time deadline);
  void wait_for(const Errands& errands, Time deadline);

  const RunOptions& options_;
  const NodeId self_;
  const os::SocketAddress other_speaker_;  // machine 0 for the deputy, and the deputy for machine 0
  const FinalReport final_report_;
  RankLines& ranks_;
  ExitGuard& exit_guard_;
  HostedLease& lease_;
  os::EventLoop& loop_;
  Agent agent_;
  StatusService status_service_;
  LauncherWatch launcher_watch_{agent_.machine(), exit_guard_.launchers_process(),
                                options_.job.silence_limit, self_ == 0};
  HostedControl control_{options_, agent_.machine(), loop_};
  Errands lines_to_say_;
  std::optional<std::string> report_trouble_;  // belongs to the errand while that runs
  Errands reporting_;
  bool report_has_failed_ = false;
  bool failed_ = false;
  Time other_speaker_heard_by_ = kNever;
  Time grace_ends_at_ = kNever;  // after an order to stop
  JobFailure unless_finished_;   // by then
  Time stay_until_{};
  Countdown countdown_;
};

}  // namespace sluice::launch
