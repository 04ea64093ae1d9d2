// What stands behind one machine's ranks: our agent, or a PMI server for the system's MPICH.
#pragma once

#include <memory>
#include <optional>

#include "agent/agent.h"
#include "launch/process/rank_spawner.h"
#include "launch/report/report.h"
#include "protocol/common/stop_requests.h"

namespace sluice::launch {

// NodeSupervisor owns one and makes every call, on the main thread. It calls turn() again and
// again, without blocking in between, until exit_code() is set or its own time has run out. For
// each rank it calls prepare() before the start and on_rank_exited() after the end.
// on_rank_exited() and fail() may also be called from a handler on the loop, that is, from within
// turn().
class NodeService {
 public:
  virtual ~NodeService() = default;

  // Called once for each rank, just before it is started.
  virtual RankInheritance prepare(RankId rank) = 0;
  virtual void on_rank_started(RankId rank, pid_t child) = 0;
  virtual void on_rank_exited(RankId rank, int wait_status) = 0;
  void fail(const std::string& what, int exit_code, Blame blame = {}) {
    if (!failure()) declare_failure(what, exit_code, blame);
  }

  // Runs the event loop once, waiting at most until the deadline.
  virtual void turn(Time deadline) = 0;

  // True once the ranks are known to have come to MPI_Init's barrier, or to have exited.
  virtual bool has_started() = 0;
  virtual bool has_entered_init(RankId /*rank*/) { return false; }
  // Tells all machines of a SIGTERM, once the job has started. The latest call before our last
  // rank's exit goes into the whole job's record.
  virtual void request_stop(const StopRequests& own) = 0;
  // Set once any machine has done so. It is that machine's until the job has ended well, and then
  // the whole job's.
  virtual const std::optional<StopRequests>& stop_requests() = 0;
  // As the Machine's functions of these names.
  virtual void hold_end_for_output() = 0;
  virtual void on_output_settled(bool is_whole) = 0;
  virtual std::optional<NodeId> machine_that_lost_output() = 0;
  // True while a missing heartbeat would give away any rank that is stopped.
  virtual bool watches_heartbeats() { return false; }
  // The MPI program below the rank's wrapper script, if one is known to be running; or else 0.
  virtual pid_t wrapped_program(RankId rank) = 0;
  // An MPI program that a wrapper has left in the background, and that has failed or is not done.
  virtual std::optional<JobFailure> find_unfinished_program() { return std::nullopt; }
  // A signal may have killed the filters of the ranks' output; and a program has found that it did.
  virtual void expect_lost_filters() {}
  virtual bool has_lost_a_filter() { return false; }
  // Whether an MPI program here is known to have caught or blocked it at some time.
  virtual bool has_any_rank_expected_sigterm() { return false; }

  virtual const std::optional<JobFailure>& failure() = 0;
  // False if the user has been told of the failure already.
  virtual bool claim_announcement() { return true; }
  // Set once this machine has nothing more to do for the others.
  virtual std::optional<int> exit_code() = 0;
  // Null unless the ranks run on Sluice.
  virtual Agent* agent() { return nullptr; }

 private:
  virtual void declare_failure(const std::string& what, int exit_code, Blame blame) = 0;
};

std::unique_ptr<NodeService> make_agent_service(AgentSetup setup, os::EventLoop& loop);
std::unique_ptr<NodeService> make_pmi_service(const RunOptions& options, AgentSetup setup,
                                              os::EventLoop& loop);

}  // namespace sluice::launch
