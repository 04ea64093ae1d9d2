// What the chapters on communicators and on topologies share.
#pragma once

#include "mpi/objects/communicator/communicator.h"

namespace sluice::mpi {

// Collective over the parent. Each process gives the group that it is to be in; it gets nothing
// if it is not a member. Different groups must be disjoint, since they share a context.
Ref<Communicator> derive_communicator(const char* name, const Communicator& parent,
                                      Ref<Group> group);

inline MPI_Comm give_or_null(const Ref<Communicator>& communicator) {
  return communicator ? communicator->give_to_program() : MPI_COMM_NULL;
}

}  // namespace sluice::mpi
