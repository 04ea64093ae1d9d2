// A rank's blocks are handed out in a ring, and come back when their last user lets go.
#pragma once

#include <algorithm>
#include <deque>

#include "floor/node.h"

namespace bench::floor {

class Arena {
 public:
  explicit Arena(sluice::Bytes memory) : memory_(memory) {}

  // Null if there is no room now. The block is taken only by commit().
  Block* reserve(std::size_t bytes) {
    while (!live_.empty() && at(live_.front())->users.load() == 0) live_.pop_front();
    bytes += 2 * sizeof(Block);
    const std::size_t oldest = live_.empty() ? end_ : live_.front();
    if (oldest > end_) return end_ + bytes < oldest ? at(end_) : nullptr;
    // Starting again early keeps the ring within the cache.
    const bool is_mostly_free = oldest > 512 * kKiB && end_ - oldest < oldest / 2;
    if (bytes < oldest && (is_mostly_free || end_ + bytes > memory_.size())) end_ = 0;
    return end_ + bytes <= memory_.size() ? at(end_) : nullptr;
  }

  void commit(std::size_t bytes, int users) {
    at(end_)->users.store(users, std::memory_order_relaxed);
    live_.push_back(end_);
    end_ += (bytes + 2 * sizeof(Block) - 1) / sizeof(Block) * sizeof(Block);
  }

 private:
  Block* at(std::size_t offset) const { return reinterpret_cast<Block*>(&memory_[offset]); }

  sluice::Bytes memory_;
  std::deque<std::size_t> live_;
  std::size_t end_ = 0;
};

}  // namespace bench::floor
