// Runs one machine of a job: starts its ranks, keeps their service turning, and ends them.
#pragma once

#include <map>
#include <unordered_map>

#include "launch/ending.h"
#include "launch/node/hidden_mpi_watch.h"
#include "launch/node/leftovers.h"
#include "launch/node/node_service.h"
#include "launch/node/other_mpi_trap.h"
#include "launch/node/user_signals.h"
#include "launch/node/wrapper_watch.h"
#include "launch/output/console.h"
#include "launch/process/descendants.h"
#include "launch/process/rank_sessions.h"
#include "launch/process/signals.h"
#include "launch/status/status_service.h"

namespace sluice::launch {

// What all the machines of one `sluice run` have in common.
struct Launch {
  const RunOptions& options;
  const std::vector<Program>& programs;
  Console& console;
  RankSessions& sessions;
};

// Between a NodeSupervisor and the job's Controller, which is in this process or beyond a keeper.
class Overseer {
 public:
  // How this machine fits into its job.
  struct Duties {
    bool is_on_lease = false;
    bool is_whole_job_here = false;  // on this host, under one command
    // Its exit code must stand for all machines. So the agents pool their output's fate and their
    // StopRequests before any of them ends, and see a failure through to their neighbours.
    bool pools_its_end = false;
  };

  virtual ~Overseer() = default;
  virtual Duties duties() const = 0;
  virtual bool may_start_ranks() = 0;
  virtual void on_interrupt(int signal) = 0;  // to this process
  // Whether the process that stands for this machine has had it, and not only its agent.
  virtual bool has_command_had_sigterm() const = 0;
  // Once. The user may have been told of it already.
  virtual void on_failure(const JobFailure& failure, bool is_news) = 0;
  virtual Time advance() { return kNever; }  // at each turn; returns when it needs the next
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
// It reports and obeys. What its outcome means for the job is the Controller's to say.
class NodeSupervisor {
 public:
  NodeSupervisor(const Launch& launch, AgentSetup setup, os::EventLoop& loop, Overseer& overseer);

  // Returns when the job is over for this machine.
  Outcome run();
  Report report(const Outcome& outcome) const;
  bool is_user_waiting() const { return is_user_waiting_; }
  // Call it next. Returns when no process of this machine is left, which a core dump can delay.
  void kill_what_is_left();
  // Ends every `sluice status --watch`.
  void tell_watchers(int exit_code);
  RanksAccount account() const;  // of the requests to stop
  bool has_all_links() const;
  bool have_ranks_ended() const { return ranks_ended_at_ != kNever; }

  UserSignals& user_signals() { return user_signals_; }

  // Orders. Handlers on the loop may give them. Only the first interrupt and failure count.
  void interrupt(int signal);
  void leave();  // for a drain
  void stop(const StopRequests& why);
  void end_at_once();
  void fail(const std::string& what, int exit_code, Blame blame = {}) {
    service_->fail(what, exit_code, blame);
  }
  void kill_ranks_within(Duration time) { countdown_.kill_within(time); }

  // There is none unless the ranks run on Sluice.
  std::optional<StatusService>& status_service() { return status_service_; }

 private:
  Time start_ranks();
  RankStreams open_streams();
  bool start_next_rank();
  void fail_to_start(RankId rank, std::string_view why);
  void on_child_exited(const EndedChild& child);
  void judge_exit_without_mpi(RankId rank);
  void on_child_stopped_or_continued(pid_t child, bool is_stopped);
  void check_stopped_ranks();
  Time look_below_wrappers();
  void fail_as_stopped(RankId rank);
  Time look_for_hidden_mpi();
  void on_other_mpi(const std::string& cause);
  Time time_limit_at() const;
  void obey(const StopRequests& stop);
  std::optional<StopRequests> own_stop_requests() const;
  void tell_of_exit(RankId rank, int wait_status);
  bool may_have_obeyed_sigterm(const EndedChild& child, RankId rank) const;
  bool has_a_rank_had_a_handler() const;
  bool may_a_rank_have_obeyed_sigterm() const;
  bool is_known_to_have_finished() const;
  bool may_have_obeyed_a_shutdown() const;
  bool may_sigterm_have_met_ranks() const;
  Time exit_is_held_until() const;
  void release_held_exit();
  std::string name_of(NodeId machine) const;
  JobFailure failure() const;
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
  Outcome conclude();
  Time settle_output();
  Time end_of_linger();
  void linger();
  std::optional<Outcome> find_loss();

  const Launch launch_;
  os::EventLoop& loop_;
  const NodeId self_;
  const std::vector<std::string> host_names_;
  Overseer& overseer_;
  const Overseer::Duties duties_;
  const Time began_;
  const bool gives_sessions_;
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
  std::vector<os::FileDescriptor> tethers_;  // they hold even if the ranks close theirs
  std::map<RankId, Time> stopped_;           // until when that is only delay
  Time check_stopped_at_ = kNever;
  WrapperWatch wrappers_;
  HiddenMpiWatch hidden_mpi_;

  // The time limit's order is this late, so we are out of touch. It also spares a job whose ranks
  // have finished in time, while some machine puts off its end.
  Time order_overdue_at_;
  bool has_obeyed_ = false;
  bool is_out_of_time_ = false;
  bool is_stopped_by_user_ = false;
  Duration elapsed_{};  // until the ranks' end
  bool is_user_waiting_ = false;
  bool failed_ = false;
  int interrupted_by_ = 0;       // the first signal that we were ordered to pass on
  bool is_terminating_ = false;  // SIGTERM has reached some machine of the job
  Time grace_ends_at_ = kNever;  // that of SIGTERM
  Time terminated_at_ = kNever;
  Time ranks_ended_at_ = kNever;
  bool has_sigterm_met_ranks_ = false;
  Time sigterm_counts_until_{};     // after their end, since they may have had it first
  bool is_signalled_late_ = false;  // long after another machine
  Time sigterm_may_come_until_{};   // that of a shutdown which has ended a rank
  struct HeldExit {
    RankId rank;
    int wait_status;
  };
  std::optional<HeldExit> held_exit_;
  bool may_a_rank_have_obeyed_sigterm_ = false;
  bool has_a_rank_ended_with_a_handler_ = false;
  bool has_sigterm_killed_a_wrapper_ = false;
  std::set<RankId> sent_sigterm_;
  std::set<RankId> wrapped_;  // ranks whose program was below a wrapper when the job started
  UserSignals user_signals_;
  std::set<int> jobs_signals_;  // each may have gone to every process
  int latest_signal_ = 0;
  bool has_lost_a_wrapper_ = false;
  Leftovers leftovers_;
  std::optional<Time> lingers_since_;
  bool awaits_output_ = false;
  Countdown countdown_;
};

}  // namespace sluice::launch
