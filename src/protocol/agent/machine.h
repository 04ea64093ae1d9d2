// Everything that one machine's agent decides: routing, credit, recovery, and the job's start,
// end and failure. Events and the time go in; bytes, deliveries and a deadline come out.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/agent/base/local_ranks.h"
#include "protocol/agent/connection/connection_broker.h"
#include "protocol/agent/flow/credit_limits.h"
#include "protocol/agent/link/link_set.h"
#include "protocol/agent/recovery/recovery_limits.h"
#include "protocol/agent/recovery/recovery_log.h"
#include "protocol/agent/status/job_snapshot.h"
#include "protocol/agent/status/pool_history.h"
#include "protocol/agent/status/start_progress.h"
#include "protocol/common/job_settings.h"
#include "protocol/common/start_timeout.h"

namespace sluice {

struct MachineConfig {
  JobSettings job;
  NodeId self = 0;
  JobKey key{};
  std::vector<std::string> host_names;  // by machine, for messages; may be empty
  CreditLimits credit;
  RecoveryLimits recovery;
  std::uint64_t counter_origin = 0;  // tests start the counters near their wrap-around
  std::vector<RankId> world_ranks;   // by RankId, for messages; empty if they are the same
  Duration start_timeout = default_start_timeout(job.shape.nodes);  // for the links to come up

  int world_rank(RankId rank) const { return world_rank_of(world_ranks, rank); }
};

// Ranks' packets that this machine has exchanged with one other, for checking the drain.
struct FlowCounts {
  std::uint64_t packets_sent = 0;
  std::uint64_t packets_received = 0;
  NodeId next_hop = 0;  // of those that it has sent and that have not arrived
};

// Call advance() after any event, and at the deadline.
class Machine {
 public:
  Machine(const MachineConfig& config, Wire& wire, LocalRanks& ranks, Time now);
  ~Machine();

  const MachineConfig& config() const;
  // Takes the network's events.
  LinkSet& links();
  // From now on the machine makes connections for its ranks. This takes their requests.
  ConnectionBroker& open_broker(RankSockets& sockets);

  // Packets from a rank here to one elsewhere. Submit only while the machine accepts them; that can
  // change with any advance().
  bool accepts_from(RankId rank) const;
  void submit(const PacketHeader& header, ConstBytes payload);

  void on_overflow(RankId rank, Time rejected_at);
  void on_rank_joined(RankId rank);
  void on_rank_finalizing(RankId rank);
  // `how` completes "rank 5 ...", as in "was killed by SIGSEGV".
  void on_rank_exited(RankId rank, std::int32_t exit_code, std::string_view how, Time now);
  // Ends the job. `what` is completed with this machine's name and the time.
  void fail(std::string_view what, std::int32_t exit_code, Time now);

  // Tells every machine that the job has been asked to end soon, as at a scheduler's time limit.
  // Messages keep flowing, and what to do about it is the owner's business.
  void begin_termination();
  bool is_terminating() const;

  void advance(Time now);
  Time deadline() const;

  const std::optional<JobFailure>& failure() const;
  // At machine 0: the failure that machine 1 holds, once it has been heard. The two may differ.
  const std::optional<JobFailure>& deputys_failure() const;
  // Set once this machine has nothing more to do for the others: to 0 only if every rank of the job
  // exited with 0. After a failure, ranks may still be running here.
  std::optional<std::int32_t> exit_code() const;

  FlowCounts traffic_with(NodeId peer) const;
  // What was fenced in the recovery from which this machine last resumed.
  const Fence& last_fence() const;
  // At machine 0 these cover the whole job: as of a second ago, or after MPI_Finalize exactly.
  JobTotals totals() const;
  const RecoveryLog& recoveries() const;
  const PoolHistory& pool_history() const;
  // At machine 0 it covers all that it can hear from. It names no waits once the job runs.
  StartProgress start_progress(Time now) const;

  // Asks every machine for its status. Unless the job ends first, a snapshot follows within 1.2 s.
  void poll_status(Time now);
  // Each is handed over once. Machine 0 also polls the job of its own accord if that seems to be
  // deadlocked, until a snapshot has proved it.
  std::unique_ptr<JobSnapshot> take_snapshot();
  bool has_ended() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sluice
