// Runs one seed from start to finish.
#pragma once

#include <cstdint>
#include <string>

namespace sluice::sim {

struct SeedResult {
  std::string violation;  // empty if every promise was kept
  std::uint64_t digest = 0;
  std::uint64_t events = 0;
  std::uint64_t messages = 0;
  std::uint64_t recoveries = 0;
};

SeedResult run_seed(std::uint64_t seed, bool tracing);

}  // namespace sluice::sim
