// What a status poll found: every machine and rank that answered.
#pragma once

#include <optional>
#include <vector>

#include "protocol/agent/lifecycle/stages.h"
#include "protocol/agent/recovery/recovery_log.h"
#include "protocol/common/rank_status.h"

namespace sluice {

struct MachineStatus {
  JobTotals totals;  // its own share
  RecoveryProgress recovery;
  Stage stage = Stage::kStart;
  std::int32_t unused = 0;
};

struct JobSnapshot {
  std::vector<std::optional<MachineStatus>> machines;  // none for a silent one
  std::vector<RankStatus> ranks;                       // meaningless on a silent machine
  std::optional<RecoveryAccount> recoveries;           // the root's
  Duration took{};

  std::vector<NodeId> silent_machines() const;
  JobTotals totals() const;

  // How long the recovery that is under way has lasted, as far as any machine has seen it.
  std::optional<Duration> recovery_age() const;
  // The machines that are silent, or else those that have yet to acknowledge packets.
  std::vector<NodeId> recovery_waits_for() const;

  // Whether there was an instant at which every rank was blocked with nothing in flight.
  bool proves_deadlock() const;
  // The worst that a send has met. From kPoolFull on, more buffering would let the job go further.
  SendObstacle worst_obstacle() const;
};

}  // namespace sluice
