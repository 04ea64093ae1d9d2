// How the members of a new communicator agree on a context that none of them has used. Contexts
// only grow, so a stray message of a freed communicator can never match in a later one.
#pragma once

#include <limits>

#include "mpi/objects/communicator/communicator.h"

namespace sluice::mpi {

inline constexpr ContextId kWorldContext = 0;
inline constexpr ContextId kSelfContext = 2;

// MPI_TAG_UB. The agreement travels on the parent's collective context, under negative tags made
// from the program's.
inline constexpr Tag kLargestTag = 0x3fffffff;

// Collective over all of the parent.
ContextId agree_on_context(const char* name, const Communicator& parent);
// Collective over some of it. The tag tells concurrent agreements apart.
ContextId agree_on_context(const char* name, const Communicator& parent, const Group& members,
                           Tag tag);

// Two groups that have no communicator in common, as MPI_Intercomm_create describes them.
struct Bridge {
  const Communicator& local;
  // Only the two leaders know the rest. They can reach each other on the peer communicator.
  const Communicator* peer = nullptr;
  RankId remote_leader = 0;
  Tag tag = 0;
};
// Collective over both groups.
ContextId agree_on_context(const char* name, const Bridge& bridge);

// What one of the program's tags becomes on a collective context.
inline Tag agreement_tag(Tag tag) { return std::numeric_limits<Tag>::min() + tag; }

}  // namespace sluice::mpi
