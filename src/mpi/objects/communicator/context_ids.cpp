#include "mpi/objects/communicator/context_ids.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <random>

#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

struct Vote {
  std::uint64_t context = 0;
  bool objection = false;  // see propose() and confirm()

  void merge(const Vote& other) {
    context = std::max(context, other.context);
    objection |= other.objection;
  }
};

// Merges the votes up a binomial tree, and hands the result back down. MPI_Allreduce would not do
// for MPI_Comm_create_group, whose members have no communicator yet.
class Ballot {
 public:
  Ballot(Call& call, const Communicator& parent, const Group& members, Tag tag)
      : call_(call),
        members_(members),
        context_(parent.collective_context()),
        tag_(agreement_tag(tag)) {}

  Vote hold(Vote vote) {
    const int rank = members_.rank_of(runtime().rank());
    const int subtree = rank != 0 ? rank & -rank : std::bit_ceil<unsigned>(members_.size());
    for (int step = 1; step < subtree; step *= 2) {
      if (members_.has_rank(rank + step)) vote.merge(receive(rank + step));
    }
    if (rank != 0) {
      send(rank - subtree, vote);
      vote = receive(rank - subtree);
    }
    for (int step = subtree / 2; step > 0; step /= 2) {
      if (members_.has_rank(rank + step)) send(rank + step, vote);
    }
    return vote;
  }

 private:
  static Buffer buffer_of(std::uint64_t& word) {
    return {reinterpret_cast<std::byte*>(&word), sizeof word};
  }

  void send(int rank, const Vote& vote) {
    std::uint64_t word = vote.context << 1 | (vote.objection ? 1 : 0);
    SendRequest send{members_.world_rank(rank), context_, tag_, buffer_of(word),
                     SendMode::kBlocking};
    call_.endpoint().start(send);
    call_.wait([&] { return send.done; });
  }

  Vote receive(int rank) {
    std::uint64_t word = 0;
    ReceiveRequest receive{{members_.world_rank(rank), context_, tag_}, buffer_of(word)};
    call_.endpoint().start(receive);
    call_.wait([&] { return receive.done; });
    return {word >> 1, (word & 1) != 0};
  }

  Call& call_;
  const Group& members_;
  ContextId context_;
  Tag tag_;
};

// This process's contexts. The runtime's lock guards them.
class ContextLedger {
 public:
  void open_agreement() { ++open_agreements_; }
  void close_agreement() {
    if (--open_agreements_ == 0) claimed_meanwhile_.clear();
  }

  // Objects if another thread could take the same context. Two agreements that have spoilt each
  // other's choice would do so again, so later attempts are spread at random.
  Vote propose(int attempt) {
    const std::uint64_t skipped = attempt == 0 ? 0 : random_() % (8U << std::min(attempt, 6));
    return {unused_from_ + 2 * skipped, this_process.thread_level == MPI_THREAD_MULTIPLE};
  }

  // Objects if another thread did.
  Vote confirm(std::uint64_t context) {
    if (std::ranges::count(claimed_meanwhile_, context) != 0) return {context, true};
    claimed_meanwhile_.push_back(context);
    unused_from_ = std::max(unused_from_, context + 2);
    return {context, false};
  }

 private:
  std::uint64_t unused_from_ = kSelfContext + 2;
  int open_agreements_ = 0;
  std::vector<std::uint64_t> claimed_meanwhile_;
  std::minstd_rand random_{static_cast<unsigned>(runtime().rank()) + 1};
};

// For ballots among all of a communicator.
constexpr Tag kWholeParentTag = kLargestTag + 1;

// `hold` merges the votes of all who take part. The caller has the runtime's lock.
ContextId agree(FunctionRef<Vote(Vote)> hold) {
  static auto& ledger = *new ContextLedger;
  ledger.open_agreement();
  Vote vote;
  int attempt = 0;
  do {
    const Vote proposal = hold(ledger.propose(attempt++));
    vote = ledger.confirm(proposal.context);
    if (proposal.objection) vote = hold(vote);
  } while (vote.objection);
  ledger.close_agreement();
  if (vote.context >= std::numeric_limits<ContextId>::max()) {
    fail(MPI_ERR_OTHER, "the job has made too many communicators");
  }
  return static_cast<ContextId>(vote.context);
}

}  // namespace

ContextId agree_on_context(const char* name, const Communicator& parent) {
  return agree_on_context(name, parent, parent.everyone(), kWholeParentTag);
}

ContextId agree_on_context(const char* name, const Communicator& parent, const Group& members,
                           Tag tag) {
  Call call(name);
  Ballot ballot(call, parent, members, tag);
  return agree([&](Vote vote) { return ballot.hold(vote); });
}

// Each group votes, the leaders merge the two results, and a second local ballot spreads that.
ContextId agree_on_context(const char* name, const Bridge& bridge) {
  const auto [lower, higher] = std::minmax({runtime().rank(), bridge.remote_leader});
  const Ref<Group> leaders = bridge.peer ? Group::create(lower, higher - lower, 2) : Ref<Group>();
  Call call(name);
  Ballot local(call, bridge.local, bridge.local.group(), kWholeParentTag);
  return agree([&](Vote vote) {
    vote = local.hold(vote);
    if (bridge.peer) vote = Ballot(call, *bridge.peer, *leaders, bridge.tag).hold(vote);
    return local.hold(vote);
  });
}

}  // namespace sluice::mpi
