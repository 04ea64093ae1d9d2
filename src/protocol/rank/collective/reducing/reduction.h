// How two ranks' data are combined.
#pragma once

#include <cstring>

#include "base/types.h"

namespace sluice::collective {

// It works on elements as messages carry them: packed, whatever their layout in the program.
class Reduction {
 public:
  explicit Reduction(std::size_t element_bytes) : element_bytes_(element_bytes) {}
  virtual ~Reduction() = default;

  // Never 0.
  std::size_t element_bytes() const { return element_bytes_; }

  // out = left op right, where `left` stands for lower ranks than `right`. `out` is one of the
  // operands or apart from both.
  virtual void combine(const std::byte* left, const std::byte* right, std::byte* out,
                       std::size_t bytes) = 0;

  // A user's function is given a pointer through which it can, although it should not.
  virtual bool may_change_left() const { return false; }

  // The most whole elements that fit in `bytes`, but at least one, in bytes.
  std::size_t whole_elements(std::size_t bytes) const {
    return bytes < element_bytes_ ? element_bytes_ : bytes - bytes % element_bytes_;
  }

 private:
  std::size_t element_bytes_;
};

// For the library's own sums of std::uint64_t.
class AddingWords final : public Reduction {
 public:
  AddingWords() : Reduction(sizeof(std::uint64_t)) {}

  void combine(const std::byte* left, const std::byte* right, std::byte* out,
               std::size_t bytes) override {
    for (std::size_t at = 0; at < bytes; at += sizeof(std::uint64_t)) {
      std::uint64_t one = 0;
      std::uint64_t other = 0;
      std::memcpy(&one, left + at, sizeof one);
      std::memcpy(&other, right + at, sizeof other);
      one += other;
      std::memcpy(out + at, &one, sizeof one);
    }
  }
};

}  // namespace sluice::collective
