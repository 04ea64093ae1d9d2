// One simulated job, and the checks that watch it.
#pragma once

#include <deque>

#include "check/ledger.h"
#include "check/outcome_check.h"
#include "check/path_check.h"
#include "check/recovery_check.h"
#include "world/bottleneck.h"
#include "world/faults.h"
#include "world/host.h"
#include "world/network.h"
#include "world/rank.h"

namespace sluice::sim {

struct World {
  World(std::uint64_t seed, bool tracing);
  ~World() { network.drop_batches(); }

  // To the end of the job. Throws Violation.
  void run();

  const std::uint64_t seed;
  Random random;
  Timeline timeline;
  const Scenario scenario;
  const Plan plan;

  Ledger ledger;
  PathCheck paths;
  RecoveryCheck recoveries;
  OutcomeCheck outcome;

  struct {
    int count = 0;
    bool is_under_way = false;  // one at a time, since each takes a place on the stack
  } lane_freezes;

  Faults faults;
  Bottleneck bottleneck;
  Network network;
  std::deque<Host> hosts;
  std::deque<Rank> ranks;
};

}  // namespace sluice::sim
