#pragma once

#include <chrono>
#include <cstdint>

#include "grid.h"

namespace rtm {

// Fixed point: unlike floats, integers add up to the same bits in any order.
using Image = Field<std::int64_t>;
inline constexpr float kFixedPointOne = 0x1p32F;
inline float amplitude_of(std::int64_t cell) { return static_cast<float>(cell) / kFixedPointOne; }

// The sum of all contributions to the image. A few collectors each keep one strip of it.
// All ranks make the same calls.
class ImageStack {
 public:
  ImageStack(int rank, int ranks, int collectors, std::chrono::milliseconds lateness);

  // Fires this rank's contribution, which may be empty, at the collectors. They expect the whole
  // width from each of `teams` teams, and take the tiles as they come.
  void add(const Field<float>& contribution, int teams);

  // What this rank keeps, which is nothing unless it is a collector.
  [[nodiscard]] const Image& own_strip() const { return sum_; }
  [[nodiscard]] Image& own_strip() { return sum_; }
  // Only rank 0's result is filled in.
  [[nodiscard]] Image gather() const;

 private:
  struct Collector {
    int rank;
    Strip strip;
  };

  static std::vector<Collector> spread_collectors(int ranks, int count);
  [[nodiscard]] Strip strip_kept_by(int rank) const;
  void collect(int tiles);

  int ranks_;
  std::chrono::milliseconds lateness_;
  std::vector<Collector> collectors_;
  Image sum_;
};

// A hash of every bit.
std::uint64_t digest_of(const Image& image);

}  // namespace rtm
