// Making, freeing and asking about communicators.
#include "mpi/communicators/communicators.h"

#include "mpi/collectives/collective_call.h"
#include "mpi/entry.h"
#include "mpi/objects/info.h"
#include "mpi/objects/request/attached_buffer.h"
#include "mpi/objects/request/request.h"
#include "mpi/text.h"

namespace sluice::mpi {
namespace {

Ref<Communicator> child_of(const Communicator& parent, Ref<Group> group, ContextId context,
                           Ref<Group> remote = {}) {
  const RankId self = runtime().rank();
  if (!group->contains(self) || (remote && remote->size() == 0)) return {};
  return Communicator::create(std::move(group), self, context, parent.error_handler.get(),
                              std::move(remote));
}

// On an intercommunicator, MPI_Allgather would bring only the remote group's choices.
class AllgatherOfChoices final : public Collective {
 public:
  AllgatherOfChoices(Choice own, std::span<Choice> all)
      : own_(own),
        all_({reinterpret_cast<std::byte*>(all.data()), all.size_bytes()},
             static_cast<int>(all.size())) {}

  collective::Step algorithm(collective::Operation& op) override {
    return collective::allgather(op, {reinterpret_cast<std::byte*>(&own_), sizeof own_}, all_);
  }

 private:
  Choice own_;
  collective::Blocks all_;
};

// As in MPICH, a negative colour is one like any other, apart from MPI_UNDEFINED.
Ref<Communicator> split(const char* name, Communicator& parent, int color, int key) {
  const std::vector<Choice> choices = gather_choices(name, parent, {color, key});
  const auto choice_of = [&](RankId member) { return choices[parent.everyone().rank_of(member)]; };
  const auto part_of = [&](const Group& group) {
    std::vector<RankId> members = group.members();
    std::erase_if(members, [&](RankId member) {
      return color == MPI_UNDEFINED || choice_of(member).color != color;
    });
    std::ranges::stable_sort(members, {}, [&](RankId member) { return choice_of(member).key; });
    return Group::of(members);
  };
  return derive_communicator(name, parent, part_of(parent.group()),
                             parent.is_inter() ? part_of(parent.peers()) : Ref<Group>());
}

// The machine is the only level of the hardware that Sluice knows.
int color_for(int split_type, MPI_Info info) {
  Info::check(info);
  const int machine = runtime().shape().node_of(runtime().rank());
  switch (split_type) {
    case MPI_COMM_TYPE_SHARED:
      return machine;
    case MPI_COMM_TYPE_HW_GUIDED:
    case MPI_COMM_TYPE_RESOURCE_GUIDED:
      if (info == MPI_INFO_NULL) return MPI_UNDEFINED;
      return Info::from(info).get("mpi_hw_resource_type") == "mpi_shared_memory" ? machine
                                                                                 : MPI_UNDEFINED;
    case MPI_COMM_TYPE_HW_UNGUIDED:
    case MPI_UNDEFINED:
      return MPI_UNDEFINED;
    default:
      fail(MPI_ERR_ARG, "{} is not a type of split", split_type);
  }
}

Group& subgroup_of(const Communicator& parent, MPI_Group handle) {
  Group& group = Group::from(handle);
  for (int rank = 0; rank < group.size(); ++rank) {
    if (!parent.group().contains(group.world_rank(rank))) {
      fail(MPI_ERR_GROUP, "rank {} of the group is not in the communicator", rank);
    }
  }
  return group;
}

}  // namespace

// A lone rank cannot be out of step, and threads often share MPI_COMM_SELF.
void record_constructor(const char* name, Communicator& parent, FunctionRef<void()> body) {
  if (parent.everyone().size() == 1) return body();
  record_call(name, parent, CallKind::kConstructor, body);
}

Ref<Communicator> derive_communicator(const char* name, Communicator& parent, Ref<Group> group,
                                      Ref<Group> remote) {
  return child_of(parent, std::move(group), agree_on_context(name, parent), std::move(remote));
}

std::vector<Choice> gather_choices(const char* name, Communicator& parent, Choice own) {
  std::vector<Choice> choices(parent.everyone().size());
  AllgatherOfChoices allgather(own, choices);
  run_to_end(name, parent, allgather);
  return choices;
}

SLUICE_MPI(Comm_split)(MPI_Comm comm, int color, int key, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    return split(name, parent, color, key);
  });
}

SLUICE_MPI(Comm_split_type)(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    return split(name, parent, color_for(type, info), key);
  });
}

SLUICE_MPI(Comm_create)(MPI_Comm comm, MPI_Group group, MPI_Comm* result) {
  return create_communicator(__func__, comm, result, [&](const char* name, Communicator& parent) {
    Group& members = subgroup_of(parent, group);
    if (!parent.is_inter()) return derive_communicator(name, parent, members);
    // Each side has to learn which group the other gave.
    const int rank = members.rank_of(runtime().rank());
    return split(name, parent, rank == MPI_UNDEFINED ? MPI_UNDEFINED : 0, rank);
  });
}

SLUICE_MPI(Comm_create_group)(MPI_Comm comm, MPI_Group handle, int tag, MPI_Comm* result) {
  return enter(__func__, comm, [&](const char* name) {
    const SpareMemoryLoan loan;
    const Ref<Communicator> parent = Communicator::from(comm);
    required(result, "new communicator") = MPI_COMM_NULL;
    parent->check_intra();
    const Ref<Group> group = subgroup_of(*parent, handle);
    checked_tag(tag);
    check_job();
    if (!group->contains(runtime().rank())) return;
    const ContextId context = agree_on_context(name, Conversation::of_group(*parent, tag), *group);
    *result = give_or_null(child_of(*parent, group, context));
  });
}

SLUICE_MPI(Comm_free)(MPI_Comm* handle) {
  const MPI_Comm comm = handle ? *handle : MPI_COMM_WORLD;
  return enter(__func__, comm, [&](const char* name) {
    Communicator& communicator = Communicator::from(required(handle, "communicator"));
    if (communicator.is_predefined())
      fail(MPI_ERR_COMM, "a predefined communicator cannot be freed");
    if (communicator.attached_buffer) {
      Call call(name);
      communicator.attached_buffer->detach(call);
    }
    if (communicator.is_used_by_program_alone()) communicator.attributes.clear(comm);
    communicator.take_from_program(*handle, MPI_ERR_COMM);
  });
}

// All ranks belong to one job, so there is no connection to end.
SLUICE_MPI(Comm_disconnect)(MPI_Comm* handle) {
  const MPI_Comm comm = handle ? *handle : MPI_COMM_WORLD;
  return enter(__func__, comm, [&](const char* name) {
    const Communicator& communicator = Communicator::from(required(handle, "communicator"));
    if (communicator.is_predefined()) {
      fail(MPI_ERR_COMM, "a predefined communicator cannot be disconnected");
    }
    {
      Call call(name);
      Request::wait_for_all_on(call, communicator);
    }
    pass_on(PMPI_Barrier(comm));
    pass_on(PMPI_Comm_free(handle));
  });
}

SLUICE_MPI(Comm_size)(MPI_Comm comm, int* size) {
  return enter(__func__, comm, [&] { required(size, "size") = Communicator::from(comm).size(); });
}

SLUICE_MPI(Comm_rank)(MPI_Comm comm, int* rank) {
  return enter(__func__, comm, [&] { required(rank, "rank") = Communicator::from(comm).rank(); });
}

SLUICE_MPI(Comm_group)(MPI_Comm comm, MPI_Group* group) {
  return enter(__func__, comm, [&] {
    required(group, "group") = Communicator::from(comm).group().give_to_program();
  });
}

SLUICE_MPI(Comm_compare)(MPI_Comm first, MPI_Comm second, int* result) {
  return enter(__func__, first, [&] {
    static_assert(MPI_IDENT < MPI_SIMILAR && MPI_SIMILAR < MPI_UNEQUAL);
    const Communicator& one = Communicator::from(first);
    const Communicator& other = Communicator::from(second);
    const int groups =
        std::max(one.group().compare(other.group()), one.peers().compare(other.peers()));
    required(result, "result") = groups == MPI_IDENT && first != second ? MPI_CONGRUENT : groups;
  });
}

// No process is spawned.
SLUICE_MPI(Comm_get_parent)(MPI_Comm* parent) {
  return enter(__func__, [&] { required(parent, "parent") = MPI_COMM_NULL; });
}

SLUICE_MPI(Comm_set_name)(MPI_Comm comm, const char* name) {
  return enter(__func__, comm, [&] { Communicator::from(comm).name.set(object_name_from(name)); });
}

SLUICE_MPI(Comm_get_name)(MPI_Comm comm, char* name, int* length) {
  return enter(__func__, comm, [&] {
    required(length, "length") =
        copy_out(Communicator::from(comm).name.get(), name, MPI_MAX_OBJECT_NAME);
  });
}

// Hints may be ignored, and MPI_Comm_get_info returns only those that are in use.
SLUICE_MPI(Comm_set_info)(MPI_Comm comm, MPI_Info info) {
  return enter(__func__, comm, [&] {
    Communicator::from(comm);
    Info::check(info);
  });
}

SLUICE_MPI(Comm_get_info)(MPI_Comm comm, MPI_Info* info) {
  return enter(__func__, comm, [&] {
    Communicator::from(comm);
    required(info, "info") = Info::create()->give_to_program();
  });
}

}  // namespace sluice::mpi
