// Evenly spaced runs of consecutive bytes, in memory or in a file.
#pragma once

#include <cstdint>

namespace sluice {

struct Runs {
  std::uint64_t start;
  std::uint64_t bytes;  // of each
  std::uint64_t count;
  std::int64_t stride;
};

}  // namespace sluice
