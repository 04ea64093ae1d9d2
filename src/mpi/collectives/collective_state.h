// What a communicator keeps for its collectives. The runtime's lock guards it.
#pragma once

#include <optional>

#include "base/intrusive_list.h"
#include "mpi/collectives/call_history.h"
#include "mpi/collectives/scratch_queue.h"
#include "protocol/common/call_balance.h"
#include "protocol/rank/collective/team.h"
#include "rank/tasks.h"

namespace sluice::mpi {

struct CollectiveState {
  struct Turn {
    Task& task;
    std::uint32_t number = 0;  // of its operation
    ListHook<Turn> hook{};
  };

  std::optional<collective::Team> team;         // made on first use
  IntrusiveList<Turn, &Turn::hook> unfinished;  // the nonblocking ones, oldest first
  ScratchQueue scratch_queue;                   // for the persistent ones
  CallHistory history;
  CallBalance ledger;  // this communicator's part of call_ledger
  // Like the history, these follow from the calls alone, so all ranks have the same.
  std::uint64_t rooted_calls = 0;
  bool has_unchecked_roots = false;
  bool has_persistent_roots = false;
};

}  // namespace sluice::mpi
