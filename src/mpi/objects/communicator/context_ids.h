// How the members of a new communicator agree on a context that none of them has used. Contexts
// only grow, so a stray message of a freed communicator can never match in a later one.
#pragma once

#include <limits>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/communicator/conversation.h"

namespace sluice::mpi {

inline constexpr ContextId kWorldContext = 0;
inline constexpr ContextId kSelfContext = 2;

// That of a communicator whose members have not yet agreed. No other has it.
inline constexpr ContextId kPendingContext = std::numeric_limits<ContextId>::max() - 1;

// Votes are merged by taking the larger of each field.
struct Vote {
  std::uint64_t context = 0;
  std::uint64_t objects = 0;  // 0 or 1
};

// One process's part in an agreement. It sends nothing itself: until the agreement is reached, its
// owner merges vote() with those of all the others and passes the outcome to hear(). Both need the
// runtime's lock.
class Agreement {
 public:
  enum class Manner : std::uint8_t { kBlocking, kNonblocking };

  explicit Agreement(Manner manner);
  Agreement(const Agreement&) = delete;
  Agreement& operator=(const Agreement&) = delete;
  ~Agreement();

  Vote vote();
  void hear(Vote outcome);
  bool is_reached() const { return stage_ == Stage::kReached; }
  // Nothing if the job has used up its contexts.
  std::optional<ContextId> context() const;
  ContextId checked_context() const;

 private:
  enum class Stage : std::uint8_t { kProposing, kConfirming, kReached };

  Manner manner_;
  Stage stage_ = Stage::kProposing;
  int attempt_ = 0;
  Vote choice_;  // the largest proposal, and whether it was taken here already
};

// Collective over all of the parent.
ContextId agree_on_context(const char* name, Communicator& parent);
// Collective over some of it.
ContextId agree_on_context(const char* name, const Conversation& conversation,
                           const Group& members);

// Two groups that have no communicator in common, as MPI_Intercomm_create describes them.
struct Bridge {
  const Communicator& local;
  // Only the two leaders know the rest.
  std::optional<Conversation> leaders = {};
  RankId remote_leader = 0;
};
// Collective over both groups.
ContextId agree_on_context(const char* name, const Bridge& bridge);

}  // namespace sluice::mpi
