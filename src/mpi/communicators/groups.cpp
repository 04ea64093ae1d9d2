// Groups. All of this is local.
#include "mpi/entry.h"
#include "mpi/objects/communicator/group.h"

namespace sluice::mpi {
namespace {

using Members = std::vector<RankId>;
using Range = int[3];  // first, last, stride

void check_rank(const Group& group, int rank) {
  if (!group.has_rank(rank)) {
    fail(MPI_ERR_RANK, "rank {} is not in a group of size {}", rank, group.size());
  }
}

// Some of a group's ranks, each at most once.
class Selection {
 public:
  Selection(MPI_Group handle, const int* ranks, int count) : Selection(handle) {
    for (const int rank : required_array(ranks, count, "ranks")) add(rank);
  }

  Selection(MPI_Group handle, Range* ranges, int count) : Selection(handle) {
    for (const auto& [first, last, stride] : required_array(ranges, count, "ranges")) {
      const long distance = long{last} - first;
      if (stride == 0 || distance * stride < 0) {
        fail(MPI_ERR_ARG, "stride {} does not lead from {} to {}", stride, first, last);
      }
      for (long step = 0; step <= distance / stride; ++step) {
        add(static_cast<int>(first + step * stride));
      }
    }
  }

  Members chosen() const { return chosen_; }
  Members others() const {
    Members members;
    for (int rank = 0; rank < group_.size(); ++rank) {
      if (!is_chosen_[rank]) members.push_back(group_.world_rank(rank));
    }
    return members;
  }

 private:
  explicit Selection(MPI_Group handle) : group_(Group::from(handle)), is_chosen_(group_.size()) {}

  void add(int rank) {
    check_rank(group_, rank);
    if (is_chosen_[rank]) fail(MPI_ERR_RANK, "rank {} is named twice", rank);
    is_chosen_[rank] = true;
    chosen_.push_back(group_.world_rank(rank));
  }

  const Group& group_;
  std::vector<bool> is_chosen_;
  Members chosen_;
};

Members members_where(MPI_Group handle, MPI_Group other_handle, bool in_other) {
  Members members = Group::from(handle).members();
  const Group& other = Group::from(other_handle);
  std::erase_if(members, [&](RankId member) { return other.contains(member) != in_other; });
  return members;
}

int create_group(const char* function, MPI_Group* result, FunctionRef<Members()> members) {
  return enter(function, [&] {
    required(result, "group");
    *result = Group::of(members())->give_to_program();
  });
}

}  // namespace

SLUICE_MPI(Group_size)(MPI_Group group, int* size) {
  return enter(__func__, [&] { required(size, "size") = Group::from(group).size(); });
}

SLUICE_MPI(Group_rank)(MPI_Group group, int* rank) {
  return enter(__func__,
               [&] { required(rank, "rank") = Group::from(group).rank_of(runtime().rank()); });
}

SLUICE_MPI(Group_compare)(MPI_Group first, MPI_Group second, int* result) {
  return enter(__func__, [&] {
    required(result, "result") = Group::from(first).compare(Group::from(second));
  });
}

SLUICE_MPI(Group_translate_ranks)
(MPI_Group from_group, int count, const int ranks[], MPI_Group to_group, int translated[]) {
  return enter(__func__, [&] {
    const Group& from = Group::from(from_group);
    const Group& to = Group::from(to_group);
    int* next = required_array(translated, count, "translated ranks").data();
    for (const int rank : required_array(ranks, count, "ranks")) {
      if (rank != MPI_PROC_NULL) check_rank(from, rank);
      *next++ = rank == MPI_PROC_NULL ? MPI_PROC_NULL : to.rank_of(from.world_rank(rank));
    }
  });
}

SLUICE_MPI(Group_incl)(MPI_Group group, int count, const int ranks[], MPI_Group* result) {
  return create_group(__func__, result, [&] { return Selection(group, ranks, count).chosen(); });
}

SLUICE_MPI(Group_excl)(MPI_Group group, int count, const int ranks[], MPI_Group* result) {
  return create_group(__func__, result, [&] { return Selection(group, ranks, count).others(); });
}

SLUICE_MPI(Group_range_incl)(MPI_Group group, int count, int ranges[][3], MPI_Group* result) {
  return create_group(__func__, result, [&] { return Selection(group, ranges, count).chosen(); });
}

SLUICE_MPI(Group_range_excl)(MPI_Group group, int count, int ranges[][3], MPI_Group* result) {
  return create_group(__func__, result, [&] { return Selection(group, ranges, count).others(); });
}

SLUICE_MPI(Group_union)(MPI_Group first, MPI_Group second, MPI_Group* result) {
  return create_group(__func__, result, [&] {
    Members members = Group::from(first).members();
    for (const RankId member : members_where(second, first, false)) members.push_back(member);
    return members;
  });
}

SLUICE_MPI(Group_intersection)(MPI_Group first, MPI_Group second, MPI_Group* result) {
  return create_group(__func__, result, [&] { return members_where(first, second, true); });
}

SLUICE_MPI(Group_difference)(MPI_Group first, MPI_Group second, MPI_Group* result) {
  return create_group(__func__, result, [&] { return members_where(first, second, false); });
}

SLUICE_MPI(Group_free)(MPI_Group* group) {
  return enter(__func__, [&] {
    Group::from(required(group, "group")).take_from_program(*group, MPI_ERR_GROUP);
  });
}

}  // namespace sluice::mpi
