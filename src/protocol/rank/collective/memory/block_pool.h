// Recycles the frames and scratch space of collectives, so that a steady loop never allocates.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/types.h"

namespace sluice::collective {

// Keeps freed blocks by power-of-two size, up to a fixed total. Not thread-safe.
class BlockPool {
 public:
  static constexpr std::size_t kAlignment = 64;
  static constexpr std::size_t kMostIdleBytes = 6 * kMiB;

  BlockPool() = default;
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;
  ~BlockPool() { release_idle(); }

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
  void release_idle();

  std::array<IdleBlock*, 64> idle_{};
  std::size_t idle_bytes_ = 0;
  std::size_t taken_bytes_ = 0;
  std::size_t peak_bytes_ = 0;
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
