// What a machine's protocol needs of the ranks that run on it.
#pragma once

#include <vector>

#include "protocol/agent/base/job_totals.h"
#include "protocol/agent/link/link_set.h"
#include "protocol/common/job_failure.h"
#include "protocol/common/packet.h"
#include "protocol/common/pool_pressure.h"
#include "protocol/common/rank_status.h"

namespace sluice {

// No call here calls back into the machine.
class LocalRanks {
 public:
  virtual ~LocalRanks() = default;

  // Puts a packet into its destination's inbox. If that is full: false, and the machine is advanced
  // again once it has room.
  virtual bool deliver(const PacketHeader& header, ConstBytes payload) = 0;
  // Those that are rejecting the messages that they have not asked for, in ascending order.
  virtual std::vector<RankId> closed_ranks() const = 0;
  // The highest of any rank here. It is a hint, and may be stale.
  virtual PoolPressure pool_pressure() const = 0;

  // While stopped, no rank sends anything, even within the machine.
  virtual void set_stopped(bool stopped) = 0;
  // The recovery that this rank asked for has resumed here.
  virtual void on_recovered(RankId rank) = 0;
  // For timing the resume. Everything else is given the time with its events.
  virtual Time read_clock() const = 0;

  virtual void on_job_started() = 0;    // MPI_Init may return
  virtual void on_job_finalized() = 0;  // MPI_Finalize may return
  virtual void on_job_failed(const JobFailure& failure) = 0;

  // When a rank that has joined last showed that it was running.
  virtual Time last_heartbeat(RankId rank) const = 0;
  // This machine's share, apart from the links.
  virtual JobTotals totals() const = 0;
  // Ranks that publish nothing are shown as starting.
  virtual RankStatus status_of(RankId, Time) const { return {}; }
};

inline JobTotals machine_totals(const LocalRanks& ranks, const LinkSet& links) {
  JobTotals totals = ranks.totals();
  totals.links = links.counters();
  return totals;
}

}  // namespace sluice
