// The four points that a job passes as a whole. Each works like a barrier on the first tree: a
// machine tells its parent once it and all its children have reached the stage, and the root then
// sends word back down that the stage has been passed.
//
// The Lifecycle owns it. It calls reach() when this machine is ready and
// awaits_only_this_machine(), and passes in the records of the tree's neighbours.
#pragma once

#include <optional>
#include <vector>

#include "protocol/agent/base/job_totals.h"
#include "protocol/agent/base/tree.h"
#include "protocol/common/call_balance.h"
#include "protocol/common/stop_requests.h"

namespace sluice {

enum class Stage : std::int32_t {
  kStart,     // all links are up, so from here on they are held to the silence limit
  kWatch,     // every machine knows that, and every rank has called MPI_Init, or none ever will
  kFinalize,  // every rank has called MPI_Finalize
  kExit,      // every rank has exited
  kOver,
};

// What a subtree knows on reaching a stage.
struct StageSummary {
  Stage stage = Stage::kStart;
  std::int32_t exit_code = 0;
  RankId a_joined_rank = -1;
  RankId an_absent_rank = -1;  // exited without ever joining
  NodeId lost_output_on = -1;  // one of the machines that have
  std::int32_t unused = 0;
  StopRequests stop_requests;
  JobTotals totals;
  CallBalance call_balance;

  void merge(const StageSummary& other);
};

class Stages {
 public:
  Stages(const Tree& tree, NodeId self, LinkSet& links)
      : tree_(tree), writer_(links, self), children_(tree.child_count()) {}

  Stage current() const { return current_; }
  bool has_reported() const { return reported_; }
  bool awaits_only_this_machine() const { return !reported_ && reached_ == children_.size(); }

  // These return the whole job's summary if the current stage has thereby been passed.
  std::optional<StageSummary> reach(StageSummary own);
  std::optional<StageSummary> on_record(NodeId from, RecordKind kind, ConstBytes body);

  // As of the last stage that each child reached.
  JobTotals totals_below() const;
  StopRequests stop_requests_below() const;

 private:
  StageSummary pass(const StageSummary& job);

  const Tree& tree_;
  RecordWriter writer_;
  Stage current_ = Stage::kStart;
  std::vector<std::optional<StageSummary>> children_;
  std::size_t reached_ = 0;
  bool reported_ = false;
};

}  // namespace sluice
