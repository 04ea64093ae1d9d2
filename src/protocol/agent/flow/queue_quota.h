// Bounds the packets that wait at their source. Each rank has an equal quota, so one that floods a
// collector keeps no other from sending. A rank that has used up its quota is not read any further,
// and so cannot reach anyone on another machine. That should not happen merely because one of its
// receivers is busy, so withheld packets do not count for as long as the machine has room.
#pragma once

#include <algorithm>
#include <vector>

#include "protocol/common/job_shape.h"

namespace sluice {

class QueueQuota {
 public:
  QueueQuota(std::uint64_t total, const JobShape& shape, NodeId self)
      : total_(total),
        quota_(std::max<std::uint64_t>(total / shape.ranks_on(self), 1)),
        first_rank_(shape.first_rank(self)),
        ranks_(shape.ranks_on(self)) {}

  bool has_room_for(RankId rank) const {
    const Use& use = ranks_[rank - first_rank_];
    return use.queued - (queued_ < total_ ? use.withheld : 0) < quota_;
  }

  bool is_used_up() const { return queued_ >= total_; }

  void add(RankId rank, std::uint64_t bytes) {
    ranks_[rank - first_rank_].queued += bytes;
    queued_ += bytes;
  }
  void remove(RankId rank, std::uint64_t bytes) {
    ranks_[rank - first_rank_].queued -= bytes;
    queued_ -= bytes;
  }
  // Of bytes that have been added.
  void set_withheld(RankId rank, std::uint64_t bytes, bool is_withheld) {
    std::uint64_t& withheld = ranks_[rank - first_rank_].withheld;
    withheld = is_withheld ? withheld + bytes : withheld - bytes;
  }

 private:
  struct Use {
    std::uint64_t queued = 0;
    std::uint64_t withheld = 0;
  };

  const std::uint64_t total_;
  const std::uint64_t quota_;
  const RankId first_rank_;
  std::vector<Use> ranks_;
  std::uint64_t queued_ = 0;
};

}  // namespace sluice
