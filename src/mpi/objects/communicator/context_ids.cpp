#include "mpi/objects/communicator/context_ids.h"

#include <algorithm>
#include <bit>
#include <random>
#include <set>

#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

Vote merged(const Vote& one, const Vote& other) {
  return {std::max(one.context, other.context), std::max(one.objects, other.objects)};
}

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
      if (members_.has_rank(rank + step)) vote = merged(vote, receive(rank + step));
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
    std::uint64_t word = vote.context << 1 | vote.objects;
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
    return {word >> 1, word & 1};
  }

  Call& call_;
  const Group& members_;
  ContextId context_;
  Tag tag_;
};

// This process's contexts. The runtime's lock guards them.
class ContextLedger {
 public:
  // Each proposal is new, so that agreements which are open at once seldom choose the same context.
  // Two that have spoilt each other's choice might do so again, so later attempts are spread at
  // random.
  std::uint64_t propose(int attempt) {
    const std::uint64_t skipped = attempt == 0 ? 0 : random_() % (8U << std::min(attempt, 6));
    return std::exchange(unproposed_from_, unproposed_from_ + 2) + 2 * skipped;
  }

  // False if another agreement has taken it, or may have.
  bool claim(std::uint64_t context) {
    if (context < forgotten_below_ || !claimed_.insert(context).second) return false;
    unproposed_from_ = std::max(unproposed_from_, context + 2);
    if (claimed_.size() > kRememberedClaims) {
      forgotten_below_ = claimed_.extract(claimed_.begin()).value() + 2;
    }
    return true;
  }

 private:
  // An agreement that this many others have overtaken has to try again.
  static constexpr std::size_t kRememberedClaims = 256;

  std::uint64_t unproposed_from_ = kSelfContext + 2;
  std::uint64_t forgotten_below_ = 0;
  std::set<std::uint64_t> claimed_;
  std::minstd_rand random_{static_cast<unsigned>(runtime().rank()) + 1};
};

ContextLedger& ledger() {
  static auto& instance = *new ContextLedger;
  return instance;
}

// Each counts from its MPI_Comm_idup on, since it may cast its first vote later, in the background.
std::atomic<int> nonblocking_agreements = 0;

// For ballots among all of a communicator.
constexpr Tag kWholeParentTag = kLargestTag + 1;

// `hold` merges the votes of all who take part. The caller has the runtime's lock.
ContextId agree(FunctionRef<Vote(Vote)> hold) {
  Agreement agreement(Agreement::Manner::kBlocking);
  while (!agreement.is_reached()) agreement.hear(hold(agreement.vote()));
  return agreement.checked_context();
}

}  // namespace

Agreement::Agreement(Manner manner) : manner_(manner) {
  if (manner_ == Manner::kNonblocking) ++nonblocking_agreements;
}

Agreement::~Agreement() {
  if (manner_ == Manner::kNonblocking) --nonblocking_agreements;
}

// A process objects to deciding in one round if another of its agreements could take the same
// context meanwhile. In the second round it objects if one has.
Vote Agreement::vote() {
  if (stage_ == Stage::kConfirming) return choice_;
  const bool has_rivals =
      this_process.thread_level == MPI_THREAD_MULTIPLE || nonblocking_agreements > 0;
  return {ledger().propose(attempt_++), has_rivals};
}

void Agreement::hear(Vote outcome) {
  if (stage_ == Stage::kConfirming) {
    stage_ = outcome.objects ? Stage::kProposing : Stage::kReached;
    return;
  }
  choice_ = {outcome.context, !ledger().claim(outcome.context)};
  SLUICE_CHECK(outcome.objects || !choice_.objects);
  stage_ = outcome.objects ? Stage::kConfirming : Stage::kReached;
}

std::optional<ContextId> Agreement::context() const {
  if (choice_.context >= kPendingContext) return std::nullopt;
  return static_cast<ContextId>(choice_.context);
}

ContextId Agreement::checked_context() const {
  const std::optional<ContextId> agreed = context();
  if (!agreed) fail(MPI_ERR_OTHER, "the job has made too many communicators");
  return *agreed;
}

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
