#include "mpi/objects/communicator/communicator.h"

#include "mpi/objects/communicator/context_ids.h"

namespace sluice::mpi {

Communicator::Communicator(Ref<Group> group, RankId self, ContextId context,
                           Ref<ErrorHandler> handler, Ref<Group> remote)
    : group_(std::move(group)),
      peers_(remote ? std::move(remote) : group_),
      everyone_(group_),
      rank_(group_->rank_of(self)),
      context_(context) {
  if (is_inter()) {
    // MPI_Intercomm_merge shows this order. RankIds would make it depend on the placement.
    const Group& world = world_->group();
    const bool is_first =
        world.rank_of(group_->world_rank(0)) < world.rank_of(peers_->world_rank(0));
    everyone_ = is_first ? Group::joined(*group_, *peers_) : Group::joined(*peers_, *group_);
  }
  error_handler.set(std::move(handler));
}

void Communicator::create_world(RankId self, Ref<Group> everyone) {
  ErrorHandler& fatal = ErrorHandler::from(MPI_ERRORS_ARE_FATAL);
  world_ = &create_predefined(MPI_COMM_WORLD, std::move(everyone), self, kWorldContext, fatal);
  self_ = &create_predefined(MPI_COMM_SELF, Group::create(self, 1, 1), self, kSelfContext, fatal);
  world_->name.set("MPI_COMM_WORLD");
  self_->name.set("MPI_COMM_SELF");
}

}  // namespace sluice::mpi
