// An ordered set of processes. It never changes.
#pragma once

#include <span>
#include <vector>

#include "base/types.h"
#include "mpi/objects/object.h"

namespace sluice::mpi {

// Evenly spaced members, as in the world and in a grid's rows and columns, need no tables.
class Group : public Object<Group, MPI_GROUP_NULL> {
 public:
  Group(RankId first, int stride, int size) : first_(first), stride_(stride), size_(size) {}
  explicit Group(std::span<const RankId> members);

  static Group& from(MPI_Group handle);
  // MPI_GROUP_EMPTY if there are no members.
  static Ref<Group> of(std::span<const RankId> members);
  // The groups have no member in common.
  static Ref<Group> joined(const Group& first, const Group& second);

  int size() const { return size_; }

  RankId world_rank(int rank) const {
    return stride_ != 0 ? first_ + rank * stride_ : members_[rank];
  }

  // MPI_UNDEFINED for a process that is not a member.
  int rank_of(RankId world_rank) const {
    int distance = world_rank - first_;
    if (stride_ == 0) return is_below(distance, ranks_.size()) ? ranks_[distance] : MPI_UNDEFINED;
    if (stride_ != 1) {
      if (distance % stride_ != 0) return MPI_UNDEFINED;
      distance /= stride_;
    }
    return has_rank(distance) ? distance : MPI_UNDEFINED;
  }

  bool has_rank(int rank) const { return is_below(rank, size_); }
  bool contains(RankId world_rank) const { return rank_of(world_rank) != MPI_UNDEFINED; }
  std::vector<RankId> members() const;
  // MPI_IDENT, MPI_SIMILAR or MPI_UNEQUAL.
  int compare(const Group& other) const;

 private:
  static bool is_below(int index, std::size_t end) { return static_cast<unsigned>(index) < end; }

  RankId first_ = 0;  // with tables: the lowest member
  int stride_ = 1;    // 0: use the tables
  int size_ = 0;
  std::vector<RankId> members_;
  std::vector<int> ranks_;  // by world rank, from first_
};

}  // namespace sluice::mpi
