// One machine's agent. The Machine makes its decisions, and this class joins that to TCP sockets
// and to the shared memory of the machine's ranks.
//
// Its owner is the supervisor that starts and reaps the ranks (src/launch). All but the work of its
// Readers happens on the owner's one thread, in this order:
//
//  1. The owner makes the Agent, which creates the shared memory.
//  2. It starts each rank with inherited_descriptors() and environment().
//  3. It calls turn() again and again, and reports each rank's exit, until the Machine has an exit
//     code. It must not block between turns, because others take a silent agent for a failed one.
//
// The event loop belongs to the owner, who may watch descriptors of its own in it. It must outlive
// the Agent.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "agent/network.h"
#include "os/cpu_set.h"
#include "os/event_loop.h"
#include "os/socket_address.h"
#include "protocol/agent/machine.h"

namespace sluice {

struct AgentSetup {
  JobSettings job;
  NodeId self = 0;
  JobKey key{};
  os::FileDescriptor listener;                // none in a job of one machine
  std::vector<os::SocketAddress> addresses;   // by machine; at least the first contacts
  std::vector<std::string> host_names;        // likewise
  std::int32_t nodes_on_host = 1;             // how many of the job's machines share these cores
  Duration grace = std::chrono::seconds(10);  // a rank that lost its agent ends itself after this
  bool is_supervised = false;                 // someone else tells the user if this agent fails
  std::optional<os::SocketAddress> deputy;    // who that is, if it may be lost as well
  bool owner_fails_ranks = false;     // a failure reaches the ranks only through fail_ranks()
  std::vector<RankId> world_ranks;    // by RankId; empty if they are the same
  std::vector<pid_t> rank_pids;       // this machine's, if another launcher has started them
  std::vector<os::CpuSet> rank_cpus;  // for each of our ranks, if the owner binds them
  Duration start_timeout = default_start_timeout(job.shape.nodes);  // for the links to come up
  bool has_path_to_root = false;                                    // see MachineConfig
  bool is_late = false;                                             // likewise
  // Called at each turn, for the last time when the job has started or failed. It may fail the job.
  std::function<void(Machine&, Time now)> while_starting;
  // Called when a program below a wrapper is found to have ended, before that is judged.
  std::function<void()> before_crash;
  // Called when a rank has gone, before any other machine hears of a failure that this causes.
  std::function<void()> after_rank_gone;
  std::vector<Listing> whole_list;  // see MachineConfig
  AddressView as_seen_here = std::identity();
  OwnCards cards;                                    // `listener` is at their first port
  std::vector<std::string> listed_cards;             // as `addresses`; see unpack_cards()
  std::function<void(const std::string& line)> say;  // to the user
  const std::atomic<Time>* lease_end = nullptr;      // if there is one; the launcher renews it
};

class Agent {
 public:
  Agent(AgentSetup setup, os::EventLoop& loop);
  ~Agent();

  // A rank must inherit these descriptors under the same numbers, and have these NAME=VALUE.
  std::vector<int> inherited_descriptors() const;
  std::vector<std::string> environment(RankId rank) const;

  void on_rank_started(RankId rank, pid_t child);
  void on_rank_exited(RankId rank, int wait_status);
  // For a rank that is not our child: it has finalized, or died in a way that only its parent
  // knows.
  void on_rank_left(RankId rank, bool has_died);
  // A rank has no heartbeat until late in MPI_Init. Call this one silence limit after all ranks are
  // known to have entered MPI_Init. It fails the job if one has still not joined.
  void expect_ranks_to_have_joined();
  // The MPI program below the rank's wrapper script. 0 if there is none, or it has ended.
  pid_t wrapped_program(RankId rank) const;
  // For when the job has ended well. A program that came to MPI_Init only after its rank had exited
  // is no part of the job's verdict. This names one that has not come as far as MPI_Finalize.
  std::optional<JobFailure> find_unfinished_program() const;
  // See rank/sample_timer.h.
  void ask_for_stack_samples(bool are_wanted);
  // From now on a program outlives a filter of its output; see rank/lost_filter.h.
  void expect_lost_filters();
  bool has_lost_a_filter() const;
  bool has_any_rank_expected_sigterm() const;
  // Makes the ranks' MPI calls fail, for an owner that has set `owner_fails_ranks`.
  void fail_ranks(const std::string& cause);

  // Runs the event loop once, waiting at most until the deadline, and does all that is due.
  void turn(Time deadline);

  Machine& machine();
  bool has_entered_init(RankId rank) const;
  bool has_started() const;    // every rank of the job has called MPI_Init, or has exited
  bool has_finalized() const;  // and likewise MPI_Finalize
  // Call before printing the failure. False if a rank that had given up on us has told the user.
  bool claim_announcement();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sluice
