// A group with a context of its own, or in an intercommunicator two groups that share one.
#pragma once

#include <memory>

#include "mpi/collectives/call_ledger.h"
#include "mpi/collectives/collective_state.h"
#include "mpi/objects/attributes.h"
#include "mpi/objects/communicator/group.h"
#include "mpi/objects/communicator/topology.h"
#include "mpi/objects/error/error_handler.h"
#include "mpi/objects/guarded.h"
#include "protocol/common/envelope.h"

namespace sluice::mpi {

class AttachedBuffer;

class Communicator : public Object<Communicator, MPI_COMM_NULL> {
 public:
  Communicator(Ref<Group> group, RankId self, ContextId context, Ref<ErrorHandler> handler,
               Ref<Group> remote = {});

  // Makes MPI_COMM_WORLD and MPI_COMM_SELF.
  static void create_world(RankId self, Ref<Group> everyone);

  static Communicator* find(MPI_Comm handle) {
    if (handle == MPI_COMM_WORLD) return world_;
    return handle == MPI_COMM_SELF ? self_ : find_created(handle);
  }
  static Communicator& from(MPI_Comm handle) {
    Communicator* found = find(handle);
    if (!found) fail(MPI_ERR_COMM, "{:#x} is not a communicator", static_cast<unsigned>(handle));
    return *found;
  }
  // from(), for a function that is collective over it.
  static Communicator& of_collective(const char* function, MPI_Comm handle) {
    if (Communicator* found = find(handle)) return *found;
    CallHistory::on_stray_call(function);
    book_refusal(function, from(MPI_COMM_WORLD));
    return from(handle);
  }

  Group& group() const { return *group_; }
  int rank() const { return rank_; }
  int size() const { return group_->size(); }

  bool is_inter() const { return &*peers_ != &*group_; }
  // Those whom the program's ranks name in messages: the remote group, if there is one.
  Group& peers() const { return *peers_; }
  // Both groups of an intercommunicator, in an order that both agree on. Otherwise the group.
  Group& everyone() const { return *everyone_; }
  void check_intra() const {
    if (is_inter()) fail(MPI_ERR_COMM, "this is not defined on an intercommunicator");
  }

  ContextId context() const { return context_; }
  // For one that was made before its context was known, as in MPI_Comm_idup.
  void set_context(ContextId context) { context_ = context; }
  // Collectives never use negative tags there, which leaves those for making communicators.
  ContextId collective_context() const { return context_ + 1; }

  // Checks a rank that the program gave.
  RankId checked_world_rank(int rank, int error_class = MPI_ERR_RANK) const {
    if (!peers_->has_rank(rank)) {
      fail(error_class, "rank {} is not in a {} of size {}", rank,
           is_inter() ? "remote group" : "communicator", peers_->size());
    }
    return peers_->world_rank(rank);
  }

  void set_topology(Topology new_topology) {
    topology = std::make_shared<const Topology>(std::move(new_topology));
  }
  // Fails unless the topology is of this kind.
  template <class Shape>
  const Shape& shape(const char* kind) const {
    const Shape* found = topology ? std::get_if<Shape>(&topology->shape) : nullptr;
    if (!found) fail(MPI_ERR_TOPOLOGY, "the communicator has no {}", kind);
    return *found;
  }

  Guarded<Ref<ErrorHandler>> error_handler;
  // A window has a communicator of its own, whose handler is the window's and is given this.
  MPI_Win window = MPI_WIN_NULL;
  Guarded<std::string> name;
  Attributes attributes;
  CollectiveState collectives;
  std::shared_ptr<const Topology> topology;         // set before the program has the handle
  std::shared_ptr<AttachedBuffer> attached_buffer;  // null until the program first attaches one

 private:
  static inline constinit Communicator* world_ = nullptr;
  static inline constinit Communicator* self_ = nullptr;

  Ref<Group> group_;
  Ref<Group> peers_;
  Ref<Group> everyone_;
  int rank_;
  ContextId context_;
};

}  // namespace sluice::mpi
