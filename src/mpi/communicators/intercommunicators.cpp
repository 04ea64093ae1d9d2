// Making intercommunicators from two groups of this job, merging them, and asking about them.
#include <array>

#include "mpi/collectives/spare_memory.h"
#include "mpi/communicators/communicators.h"
#include "mpi/entry.h"
#include "mpi/objects/info.h"
#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {
namespace {

Communicator& checked_inter(Communicator& communicator) {
  if (!communicator.is_inter()) fail(MPI_ERR_COMM, "this is not an intercommunicator");
  return communicator;
}

std::vector<RankId> swap_members_with_remote_leader(const char* name, const Bridge& bridge) {
  const std::vector<RankId> local = bridge.local.group().members();
  if (bridge.local.group().contains(bridge.remote_leader)) return {bridge.remote_leader};
  std::vector<RankId> remote(runtime().shape().ranks);
  Call call(name);
  const auto send = [&] {
    bridge.leaders->send(call, bridge.remote_leader, std::as_bytes(std::span(local)));
  };
  const bool sends_first = runtime().rank() < bridge.remote_leader;
  if (sends_first) send();
  const std::size_t bytes = bridge.leaders->receive(call, bridge.remote_leader,
                                                    std::as_writable_bytes(std::span(remote)));
  if (!sends_first) send();
  remote.resize(bytes / sizeof(RankId));
  return remote;
}

// Some arguments count only at the leader. The rest of its group is waiting to hear from it, so it
// tells them of a mistake in those, and all are refused.
Ref<Group> learn_remote_group(const char* name, Bridge& bridge, int local_leader,
                              FunctionRef<void()> find_remote_leader) {
  static_assert(sizeof(RankId) == sizeof(int));
  std::vector<RankId> members;
  std::optional<Error> mistake;
  if (bridge.local.rank() == local_leader) {
    try {
      find_remote_leader();
    } catch (const Error& error) {
      mistake = error;
    }
    if (!mistake) members = swap_members_with_remote_leader(name, bridge);
  }
  std::array<int, 2> news{static_cast<int>(members.size()),
                          mistake ? mistake->error_class : MPI_SUCCESS};
  pass_on(PMPI_Bcast(news.data(), 2, MPI_INT, local_leader, bridge.local.handle()));
  const auto [size, error_class] = news;
  if (mistake) throw Error(*mistake);
  if (error_class != MPI_SUCCESS) fail(error_class, "the local leader's arguments were refused");
  members.resize(size);
  pass_on(PMPI_Bcast(members.data(), size, MPI_INT, local_leader, bridge.local.handle()));
  for (const RankId member : members) {
    if (bridge.local.group().contains(member)) {
      fail(MPI_ERR_COMM, "rank {} of the job is in both groups", member);
    }
  }
  return Group::of(members);
}

Ref<Communicator> connect(const char* name, Bridge& bridge, int local_leader,
                          FunctionRef<void()> find_remote_leader) {
  Ref<Group> remote = learn_remote_group(name, bridge, local_leader, find_remote_leader);
  return Communicator::create(bridge.local.group(), runtime().rank(),
                              agree_on_context(name, bridge), bridge.local.error_handler.get(),
                              std::move(remote));
}

}  // namespace

SLUICE_MPI(Intercomm_create)
(MPI_Comm comm, int local_leader, MPI_Comm peer_comm, int remote_leader, int tag,
 MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& local) {
    local.check_intra();
    local.checked_world_rank(local_leader);
    local.collectives.history.on_accepted();  // it goes on with collectives of other names
    Bridge bridge{local};
    return connect(name, bridge, local_leader, [&] {
      const Communicator& peer = Communicator::from(peer_comm);
      bridge.remote_leader = peer.checked_world_rank(remote_leader);
      bridge.leaders = Conversation::of_leaders(peer, checked_tag(tag));
    });
  });
}

// The local group first makes a communicator of its own, and the world serves as the peer.
SLUICE_MPI(Intercomm_create_from_groups)
(MPI_Group local_group, int local_leader, MPI_Group remote_group, int remote_leader,
 const char* stringtag, MPI_Info info, MPI_Errhandler errhandler, MPI_Comm* newintercomm) {
  Ref<Communicator> local;
  MPI_Comm handler_owner = MPI_COMM_WORLD;
  return enter(__func__, handler_owner, [&](const char* name) {
    const SpareMemoryLoan loan;
    required(newintercomm, "new communicator") = MPI_COMM_NULL;
    if (local_group == MPI_GROUP_EMPTY || remote_group == MPI_GROUP_EMPTY) return;
    local = Communicator::create(Group::from(local_group), runtime().rank(), kPendingContext,
                                 ErrorHandler::from(errhandler));
    handler_owner = local->handle();
    if (local->rank() == MPI_UNDEFINED) fail(MPI_ERR_GROUP, "this rank is not in the local group");
    local->checked_world_rank(local_leader);
    Info::check(info);
    const Conversation conversation =
        Conversation::named(Communicator::from(MPI_COMM_WORLD), &required(stringtag, "tag"));
    local->set_context(agree_on_context(name, conversation, local->group()));
    Bridge bridge{*local};
    const auto find_remote_leader = [&] {
      const Group& remote = Group::from(remote_group);
      if (!remote.has_rank(remote_leader)) {
        fail(MPI_ERR_RANK, "rank {} is not in the remote group", remote_leader);
      }
      bridge.remote_leader = remote.world_rank(remote_leader);
      bridge.leaders = conversation;
    };
    *newintercomm = connect(name, bridge, local_leader, find_remote_leader)->give_to_program();
  });
}

SLUICE_MPI(Intercomm_merge)(MPI_Comm comm, int high, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    const std::vector<Choice> choices = gather_choices(name, checked_inter(parent), {0, high != 0});
    const auto is_high = [&](const Group& group) {
      return choices[parent.everyone().rank_of(group.world_rank(0))].key != 0;
    };
    const Group& local = parent.group();
    const Group& remote = parent.peers();
    if (is_high(local) == is_high(remote)) {
      return derive_communicator(name, parent, parent.everyone());
    }
    return derive_communicator(
        name, parent, is_high(local) ? Group::joined(remote, local) : Group::joined(local, remote));
  });
}

SLUICE_MPI(Comm_test_inter)(MPI_Comm comm, int* flag) {
  return enter(__func__, comm,
               [&] { required(flag, "flag") = Communicator::from(comm).is_inter(); });
}

SLUICE_MPI(Comm_remote_size)(MPI_Comm comm, int* size) {
  return enter(__func__, comm, [&] {
    required(size, "size") = checked_inter(Communicator::from(comm)).peers().size();
  });
}

SLUICE_MPI(Comm_remote_group)(MPI_Comm comm, MPI_Group* group) {
  return enter(__func__, comm, [&] {
    required(group, "group") = checked_inter(Communicator::from(comm)).peers().give_to_program();
  });
}

}  // namespace sluice::mpi
