// Memory that has a block for each rank of a team, as a gather's result does.
#pragma once

#include <vector>

#include "protocol/rank/collective/memory/view.h"
#include "protocol/rank/collective/team.h"

namespace sluice::collective {

// Where each rank's block begins in a stream that holds all of them in rank order.
class Partition {
 public:
  Partition() = default;
  // Blocks of one size.
  explicit Partition(std::uint64_t block_bytes) : block_bytes_(block_bytes) {}
  // An offset for each rank, and then the total.
  explicit Partition(std::vector<std::uint64_t> offsets) : offsets_(std::move(offsets)) {}

  // Whether the call says so, which all ranks know, and not whether the sizes happen to be equal.
  bool is_uniform() const { return offsets_.empty(); }
  std::uint64_t offset(int rank) const {
    return is_uniform() ? rank * block_bytes_ : offsets_[rank];
  }
  std::uint64_t bytes(int rank) const { return offset(rank + 1) - offset(rank); }
  // The rank whose block holds this byte.
  int rank_at(std::uint64_t offset) const;

 private:
  std::uint64_t block_bytes_ = 0;
  std::vector<std::uint64_t> offsets_;
};

class Blocks final : Layout {
 public:
  Blocks() = default;
  // Equal shares of one stream.
  Blocks(const Buffer& whole, int ranks)
      : partition_(ranks == 0 ? 0 : whole.bytes / ranks), whole_(whole) {}
  // Blocks of any size, anywhere.
  explicit Blocks(std::vector<Buffer> blocks);

  bool is_uniform() const { return partition_.is_uniform(); }
  const Partition& partition() const { return partition_; }
  View block(int rank) const { return range({rank, rank + 1}); }
  // Several blocks as one stream. It may refer to this object.
  View range(RankRange ranks) const;

 private:
  void gather(const std::byte*, std::uint64_t offset, Bytes out) const override;
  void scatter(std::byte*, std::uint64_t offset, ConstBytes in) const override;
  template <class Visit>
  void for_each_part(std::uint64_t offset, std::uint64_t bytes, Visit visit) const;

  Partition partition_;
  Buffer whole_;
  std::vector<Buffer> scattered_;  // empty if the blocks follow one another in whole_
};

}  // namespace sluice::collective
