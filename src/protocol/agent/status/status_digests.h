// Machine 0 needs a recent view of the whole job: for the history of pools, for the metrics, for
// the report of a job that fails, and to notice a deadlock. Asking every machine for that would be
// too costly. So once a second each machine sends its parent one digest, of a fixed size, that sums
// up its subtree.
//
// The Machine owns it. It passes in the children's digests, and calls advance() in every turn until
// the job has passed MPI_Finalize.
#pragma once

#include <optional>

#include "protocol/agent/base/local_ranks.h"
#include "protocol/agent/base/tree.h"
#include "protocol/agent/status/deadlock_evidence.h"
#include "protocol/agent/status/pool_history.h"
#include "protocol/agent/status/start_progress.h"

namespace sluice {

class StatusDigests {
 public:
  struct Digest {
    JobTotals totals;
    TopRanks fullest_pools;  // in the last second
    DeadlockEvidence evidence;
    StartProgress start;
  };

  StatusDigests(const JobShape& shape, NodeId self, const Tree& tree, LinkSet& links,
                const LocalRanks& ranks, Time now);

  void on_record(NodeId child, ConstBytes body);
  // It has no deadline, since a machine wakes at every heartbeat anyway. At the root, returns the
  // job's deadlock evidence whenever that has been summed afresh.
  std::optional<DeadlockEvidence> advance(Time now);

  JobTotals subtree_totals() const;
  StartProgress start_progress(Time now) const;            // of the subtree
  const PoolHistory& history() const { return history_; }  // at the root

 private:
  struct Child {
    Digest digest{.evidence = {.shortest = {}}};
    bool is_fresh = false;
  };

  Digest gather(Time now) const;

  JobShape shape_;
  NodeId self_;
  const Tree& tree_;
  LinkSet& links_;
  const LocalRanks& ranks_;
  std::vector<Child> children_;
  std::size_t fresh_children_ = 0;
  Time started_at_;
  Time last_beat_;
  std::optional<std::uint64_t> last_sent_;  // the link's mark behind our last digest
  PoolHistory history_;
};

}  // namespace sluice
