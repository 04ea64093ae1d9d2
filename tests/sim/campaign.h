// Runs a range of seeds in worker processes, so that a crash costs one seed and names it.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace sluice::sim {

struct Campaign {
  std::uint64_t first_seed = 0;
  std::uint64_t seeds = 1000;
  unsigned workers = 1;
  std::uint64_t most_failures = 10;  // it stops after these
  std::uint64_t replay_every = 50;   // such seeds run twice, and must give the same run
};

struct Tally {
  std::uint64_t seeds = 0;
  std::uint64_t failures = 0;
  std::uint64_t events = 0;
  std::uint64_t messages = 0;
  std::uint64_t recoveries = 0;
  std::map<std::string, std::uint64_t> seeds_by_mark;
};

// Prints a line for each seed that fails.
Tally run_campaign(const Campaign& campaign);

}  // namespace sluice::sim
