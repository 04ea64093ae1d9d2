// How two ranks' data are combined.
#pragma once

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

}  // namespace sluice::collective
