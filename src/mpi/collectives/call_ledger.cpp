#include "mpi/collectives/call_ledger.h"

#include "mpi/objects/communicator/communicator.h"
#include "protocol/rank/collective/stamp.h"

namespace sluice::mpi {
namespace {

std::uint64_t hash_of(std::uint64_t first, std::uint64_t second) {
  return collective::scrambled(collective::scrambled(first) + second);
}

std::uint64_t share_in_ring(std::uint64_t value, int place, int places) {
  return hash_of(value, place) - hash_of(value, place + 1 == places ? 0 : place + 1);
}

// The ring has a place for each rank that names the root, and a last one for the root itself. So it
// closes only with exactly one root, although the ranks beside an intercommunicator's name none.
std::uint64_t share_for_root(const Communicator& communicator, std::uint64_t call, int root) {
  std::uint64_t share = 0;
  if (root >= 0) {
    share += share_in_ring(hash_of(call, root), communicator.rank(), communicator.size() + 1);
  }
  if (root == (communicator.is_inter() ? MPI_ROOT : communicator.rank())) {
    const int last = communicator.peers().size();
    share += share_in_ring(hash_of(call, communicator.rank()), last, last + 1);
  }
  return share;
}

}  // namespace

CommonArguments CommonArguments::of(std::uint64_t bytes, std::optional<int> root) {
  if (bytes == 0) return {};
  // The root of an intercommunicator is alone in its group in knowing the length.
  return {root, root == MPI_ROOT ? 0 : hash_of(0, bytes)};
}

CommonArguments CommonArguments::of(const collective::Partition& blocks, int ranks) {
  CommonArguments common;
  for (int rank = 0; rank < (blocks.is_uniform() ? 1 : ranks); ++rank) {
    common.lengths = hash_of(common.lengths, blocks.bytes(rank));
  }
  return common;
}

CallBalance ledger_entry(const Communicator& communicator, std::uint32_t number,
                         const CommonArguments& arguments) {
  const CallHistory& history = communicator.collectives.history;
  const collective::Team& team = communicator.collectives.team.value();
  const std::uint64_t call =
      hash_of(std::uint64_t{communicator.context()} << 32 | number, history.stamp());
  CallBalance entry{share_in_ring(call, team.self(), team.size()),
                    share_in_ring(call + history.function_hash(), team.self(), team.size())};
  entry.arguments +=
      share_in_ring(call + arguments.lengths, communicator.rank(), communicator.size());
  if (arguments.root) entry.arguments += share_for_root(communicator, call, *arguments.root);
  return entry;
}

}  // namespace sluice::mpi
