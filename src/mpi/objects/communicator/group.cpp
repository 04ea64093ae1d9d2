#include "mpi/objects/communicator/group.h"

#include <algorithm>

namespace sluice::mpi {

Group::Group(std::span<const RankId> members) : size_(static_cast<int>(members.size())) {
  if (members.empty()) return;
  first_ = members[0];
  if (members.size() > 1) stride_ = members[1] - members[0];
  const auto breaks_stride = [&](RankId before, RankId after) { return after - before != stride_; };
  if (std::ranges::adjacent_find(members, breaks_stride) == members.end()) return;

  const auto [lowest, highest] = std::ranges::minmax(members);
  first_ = lowest;
  stride_ = 0;
  members_.assign(members.begin(), members.end());
  ranks_.assign(highest - lowest + 1, MPI_UNDEFINED);
  for (int rank = 0; rank < size_; ++rank) ranks_[members[rank] - lowest] = rank;
}

Group& Group::from(MPI_Group handle) {
  static Group& empty = create_predefined(MPI_GROUP_EMPTY, 0, 1, 0);
  Group* group = handle == MPI_GROUP_EMPTY ? &empty : find_created(handle);
  if (!group) fail(MPI_ERR_GROUP, "{:#x} is not a group", static_cast<unsigned>(handle));
  return *group;
}

Ref<Group> Group::of(std::span<const RankId> members) {
  if (members.empty()) return from(MPI_GROUP_EMPTY);
  return create(members);
}

Ref<Group> Group::joined(const Group& first, const Group& second) {
  std::vector<RankId> members = first.members();
  for (int rank = 0; rank < second.size(); ++rank) members.push_back(second.world_rank(rank));
  return of(members);
}

std::vector<RankId> Group::members() const {
  std::vector<RankId> members(size_);
  for (int rank = 0; rank < size_; ++rank) members[rank] = world_rank(rank);
  return members;
}

int Group::compare(const Group& other) const {
  if (size_ != other.size_) return MPI_UNEQUAL;
  int result = MPI_IDENT;
  for (int rank = 0; rank < size_; ++rank) {
    const int other_rank = other.rank_of(world_rank(rank));
    if (other_rank == MPI_UNDEFINED) return MPI_UNEQUAL;
    if (other_rank != rank) result = MPI_SIMILAR;
  }
  return result;
}

}  // namespace sluice::mpi
