// Finds disagreements about a collective that none of its messages can show.
//
// Two roots of one broadcast never hear of each other, and a message's stamp is short enough to be
// equal by chance. So each rank books its collectives, and MPI_Finalize adds up the
// job's books. The ranks that must agree on a value form a ring. Each adds a hash of the value and
// its own place, and subtracts that of the value and the next place, so equal values cancel.
#pragma once

#include <optional>

#include "protocol/common/call_balance.h"
#include "protocol/rank/collective/memory/blocks.h"

namespace sluice::mpi {

class Communicator;

// What the ranks of a collective must have in common.
struct CommonArguments {
  static CommonArguments of(std::uint64_t bytes, std::optional<int> root = {});
  static CommonArguments of(const collective::Partition& blocks, int ranks);

  std::optional<int> root;    // as the program gave it
  std::uint64_t lengths = 0;  // a hash; the groups of an intercommunicator may differ in it
  bool is_empty = false;      // so the root makes no difference
};

// This rank's share for the success of the communicator's newest call, which has taken this number
// from its team.
CallBalance ledger_entry(const Communicator& communicator, std::uint32_t number,
                         const CommonArguments& arguments);

// These two need the runtime's lock. The second is for each call that can no longer be refused.
void book(Communicator& communicator, const CallBalance& entry);
void book_root(Communicator& communicator, const CommonArguments& arguments);
// This takes the lock itself.
void book_refusal(const char* function, Communicator& communicator);

// The sum of this rank's entries. The runtime's lock guards it.
inline constinit CallBalance call_ledger;

}  // namespace sluice::mpi
