// Runs one machine of a job: starts its ranks, keeps their service turning, and ends them.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "launch/launch.h"
#include "launch/node/node_service.h"
#include "launch/node/other_mpi_trap.h"
#include "launch/process/descendants.h"
#include "launch/process/signals.h"
#include "launch/report/report_deputy.h"
#include "launch/status/observatory.h"

namespace sluice::launch {

class NodeSupervisor {
 public:
  using VerdictHandler = std::function<void(const Verdict&)>;

  NodeSupervisor(const Launch& launch, AgentSetup setup, os::EventLoop& loop,
                 VerdictHandler on_verdict);

  // Returns when no process of this machine is left, which a core dump can delay for long.
  ~NodeSupervisor() { descendants_.kill_all(); }

  // Returns when the job is over for this machine, and machine 0 has written the report.
  Ending run();

  // For handlers on the loop.
  void fail(const std::string& what, int exit_code);
  // None unless the ranks run on Sluice.
  std::optional<Observatory>& observatory() { return observatory_; }

 private:
  Time start_ranks();
  bool start_next_rank();
  void fail_to_start(RankId rank, std::string_view why);
  void on_child_exited(pid_t child, int wait_status);
  void on_child_stopped_or_continued(pid_t child, bool is_stopped);
  void check_stopped_ranks();
  void on_other_mpi(const std::string& cause);
  void on_interrupt(int signal);
  void begin_termination();
  void fail_as_interrupted(int signal);
  pid_t process_to_signal(pid_t child, RankId rank);
  void pass_on(int signal);
  void pass_on_sigterm();
  bool outlive_wrapper(RankId rank);
  void notice_verdict();
  bool is_over();
  int conclude();

  const Launch& launch_;
  const NodeId self_;
  const Observatory::Place place_;
  const ReportDeputy deputy_;
  const VerdictHandler on_verdict_;
  const Time began_;
  Descendants descendants_;
  const std::vector<os::CpuSet> rank_cpus_;  // from the first rank on; empty if they are not bound
  const std::unique_ptr<NodeService> service_;
  std::optional<Observatory> observatory_;
  SignalWatch signals_;
  std::optional<OtherMpiTrap> trap_;  // until the job has started

  const RankId first_rank_;
  const RankId end_rank_;
  RankId next_rank_ = first_rank_;
  SharedArray<ExecError> exec_errors_;  // from the first rank on
  std::unordered_map<pid_t, RankId> running_;
  std::map<RankId, Time> stopped_;  // until when that is only delay
  Time check_stopped_at_ = kNever;

  bool failed_ = false;
  int interrupted_by_ = 0;       // the first signal that this process itself was sent
  bool is_terminating_ = false;  // SIGTERM has reached some machine of the job
  std::set<RankId> sent_sigterm_;
  bool has_lost_a_wrapper_ = false;
  Time kill_at_ = kNever;
  Time leave_at_ = kNever;
};

}  // namespace sluice::launch
