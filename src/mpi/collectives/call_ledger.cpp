#include "mpi/collectives/call_ledger.h"

#include <algorithm>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/process.h"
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

// Only rooted calls are counted, so that a refusal of any other leaves the ranks' counts equal.
std::uint64_t next_rooted_call(const Communicator& communicator) {
  return hash_of(communicator.context(), communicator.collectives.rooted_calls);
}

bool has_root(std::string_view function) {
  static constexpr std::array kRooted{
      "MPI_Bcast",   "MPI_Ibcast",   "MPI_Gather",   "MPI_Igather",   "MPI_Gatherv", "MPI_Igatherv",
      "MPI_Scatter", "MPI_Iscatter", "MPI_Scatterv", "MPI_Iscatterv", "MPI_Reduce",  "MPI_Ireduce"};
  for (const std::string_view form : {"_c", "_init"}) {
    if (function.ends_with(form)) function.remove_suffix(form.size());
  }
  return std::ranges::find(kRooted, function) != kRooted.end();
}

}  // namespace

CommonArguments CommonArguments::of(std::uint64_t bytes, std::optional<int> root) {
  if (bytes == 0) return {.root = root, .is_empty = true};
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
  return entry;
}

void book(Communicator& communicator, const CallBalance& entry) {
  call_ledger.merge(entry);
  communicator.collectives.ledger.merge(entry);
}

void book_root(Communicator& communicator, const CommonArguments& arguments) {
  if (!arguments.root) return;
  const std::uint64_t share =
      share_for_root(communicator, next_rooted_call(communicator), *arguments.root);
  ++communicator.collectives.rooted_calls;
  book(communicator, {.roots = share, .roots_with_data = arguments.is_empty ? 0 : share});
}

void book_refusal(const char* function, Communicator& communicator) {
  if (!has_root(function)) return;
  const Call call(function, Call::CheckLater());
  const Group& ranks = communicator.everyone();
  const int place = ranks.rank_of(runtime().rank());
  book(communicator,
       {.rooted_refusals = share_in_ring(next_rooted_call(communicator), place, ranks.size())});
}

}  // namespace sluice::mpi
