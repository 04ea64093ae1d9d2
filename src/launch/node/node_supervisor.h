// Runs one machine of a job: starts its ranks, keeps their service turning, and ends them.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "launch/ending.h"
#include "launch/node/filter_watch.h"
#include "launch/node/hidden_mpi_watch.h"
#include "launch/node/node_service.h"
#include "launch/node/other_mpi_trap.h"
#include "launch/node/user_signals.h"
#include "launch/node/wrapper_watch.h"
#include "launch/output/console.h"
#include "launch/process/descendants.h"
#include "launch/process/signals.h"
#include "launch/status/status_service.h"

namespace sluice::launch {

// What all the machines of one `sluice run` have in common.
struct Launch {
  const RunOptions& options;
  const std::vector<Program>& programs;
  Console& console;
};

// The main loop of a machine whose ranks `sluice run` starts, and the parent of those ranks.
//
// Make it once the machines know each other's addresses, call run() once, and then destroy it. The
// launch and the loop must outlive it. It owns the NodeService, which is normally the agent.
//
// Everything here runs on the process's main thread, between two turns of the agent. Nothing may
// block while the job runs, because the other machines take a silent agent for a dead one. So ranks
// are started a few at a time, and lines for the user go through the Console.
//
// The FailureHandler is called at most once, when the job has failed and this machine should say
// so.
class NodeSupervisor {
 public:
  using FailureHandler = std::function<void(const JobFailure&)>;

  NodeSupervisor(const Launch& launch, AgentSetup setup, os::EventLoop& loop,
                 FailureHandler on_failure);

  // Returns when no process of this machine is left, which a core dump can delay for long.
  ~NodeSupervisor() { descendants_.kill_all(); }

  // Returns when the job is over for this machine, and machine 0 has written the report.
  Ending run();
  // Whether a signal to end the job came before our ranks' end.
  bool were_ranks_interrupted() const { return interrupted_by_ != 0 || is_terminating_; }

  // Fails the job, unless it has failed already. Handlers on the loop may call this.
  void fail(const std::string& what, int exit_code);
  // There is none unless the ranks run on Sluice.
  std::optional<StatusService>& status_service() { return status_service_; }

 private:
  Time start_ranks();
  RankStreams open_streams();
  bool start_next_rank();
  void fail_to_start(RankId rank, std::string_view why);
  void on_child_exited(pid_t child, int wait_status);
  void on_child_stopped_or_continued(pid_t child, bool is_stopped);
  void check_stopped_ranks();
  Time look_below_wrappers();
  void fail_as_stopped(RankId rank);
  Time look_for_hidden_mpi();
  Time watch_filters();
  void look_at_filters(bool are_in_mpi);
  void on_other_mpi(const std::string& cause);
  void on_interrupt(int signal);
  void begin_termination();
  void fail_as_interrupted(int signal);
  pid_t process_to_signal(pid_t child, RankId rank);
  void on_started();
  void note_signal(int signal);
  void on_user_signal(int signal);
  std::vector<UserSignals::Recipient> recipients();
  void pass_on(int signal);
  void pass_on_sigterm();
  bool outlive_wrapper(RankId rank, int wait_status);
  void notice_failure();
  bool is_over();
  bool must_stay_for_neighbours();
  Ending conclude();
  void notice_late_losses(const Ending& ending);
  void tell_of_unfinished_program(Ending& ending);
  void tell_of_losses(Ending& ending);
  void let_filters_finish(Ending& ending);

  const Launch& launch_;
  os::EventLoop& loop_;
  const NodeId self_;
  const std::vector<std::string> host_names_;
  const FinalReport final_report_;
  const FailureHandler on_failure_;
  const Time began_;
  Descendants descendants_;
  const std::vector<os::CpuSet> rank_cpus_;  // from the first rank on; empty if they are not bound
  const std::unique_ptr<NodeService> service_;
  std::optional<StatusService> status_service_;
  SignalWatch signals_;
  std::optional<OtherMpiTrap> trap_;  // until the job has started

  const RankId first_rank_;
  const RankId end_rank_;
  RankId next_rank_ = first_rank_;
  SharedArray<ExecError> exec_errors_;  // from the first rank on
  std::unordered_map<pid_t, RankId> running_;
  std::map<RankId, Time> stopped_;  // until when that is only delay
  Time check_stopped_at_ = kNever;
  WrapperWatch wrappers_;
  HiddenMpiWatch hidden_mpi_;

  bool failed_ = false;
  int interrupted_by_ = 0;       // the first signal that this process itself was sent
  bool is_terminating_ = false;  // SIGTERM has reached some machine of the job
  std::set<RankId> sent_sigterm_;
  std::set<RankId> wrapped_;  // ranks whose program was below a wrapper when the job started
  UserSignals user_signals_;
  int latest_signal_ = 0;  // SIGTERM, SIGUSR1 or SIGUSR2
  bool has_lost_a_wrapper_ = false;
  // What the job's end has waited for. `filters_` suspects it only if a signal comes meanwhile,
  // because a wrapper may itself have sent SIGTERM to a monitor that is slow to leave.
  std::set<pid_t> awaited_;
  FilterWatch filters_;
  Countdown countdown_;
};

}  // namespace sluice::launch
