// Recycles the frames and scratch space of collectives, so that a steady loop never allocates.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace sluice::collective {

// Keeps freed blocks by power-of-two size, up to a fixed total. Not thread-safe.
//
// A collective that has begun cannot be taken back, since other ranks have its messages. So when
// the heap has nothing left, blocks come from a reserve.
class BlockPool {
 public:
  static constexpr std::size_t kAlignment = 64;
  static constexpr std::size_t kMostIdleBytes = 6 * kMiB;

  BlockPool() = default;
  // The reserve is aligned, and outlives the pool. It is not touched until it is needed.
  explicit BlockPool(Bytes reserve) : reserve_(reserve) {}
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool() { release_idle(); }

  // Throws std::bad_alloc if the reserve is used up too.
  std::byte* take(std::size_t bytes);
  void give_back(std::byte* block, std::size_t bytes);

  // The most that was ever taken at once.
  std::size_t peak_bytes() const { return peak_bytes_; }

 private:
  struct IdleBlock {
    IdleBlock* next;
  };
  static int size_class(std::size_t bytes) {
    return std::bit_width(std::max(bytes, kAlignment) - 1);
  }
  std::byte* take_new(int kind);
  std::byte* take_from_reserve(int kind);
  bool is_from_reserve(const std::byte* block) const;
  void give_back_to_reserve(std::byte* block, int kind);
  void release_idle();

  std::array<IdleBlock*, 64> idle_{};
  std::size_t idle_bytes_ = 0;
  std::size_t taken_bytes_ = 0;
  std::size_t peak_bytes_ = 0;

  Bytes reserve_;
  std::size_t reserve_cut_bytes_ = 0;  // from its start, into blocks
  std::size_t reserve_blocks_taken_ = 0;
  std::array<IdleBlock*, 64> idle_in_reserve_{};
};

// Uninitialised bytes, borrowed for a scope.
class Scratch {
 public:
  Scratch(BlockPool& pool, std::size_t bytes)
      : pool_(pool), bytes_(bytes), data_(pool.take(bytes)) {}
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { pool_.give_back(data_, bytes_); }

  std::byte* data() const { return data_; }

 private:
  BlockPool& pool_;
  std::size_t bytes_;
  std::byte* data_;
};

}  // namespace sluice::collective
