// How the members of a new communicator agree on a context that none of them has used. Contexts
// only grow, so a stray message of a freed communicator can never match in a later one.
#pragma once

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

}  // namespace sluice::mpi
