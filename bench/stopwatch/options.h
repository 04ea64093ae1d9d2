// The stopwatch's command line.
#pragma once

#include <cstdint>
#include <vector>

namespace bench {

struct Options {
  int rounds = 20;
  double time_limit_seconds = 0;
  std::uint64_t prefill_bytes = 56 << 20;
  std::uint64_t burst_bytes = 32 << 20;
  double lead_ms = 100;
  double late_ms = 300;
  double turn_ms = 1;
  bool ranks_wait = false;
  std::vector<int> cued_machines;
  bool progress = false;
};

// Collective. Exits after --help or a mistake.
Options parse_options(int argc, char** argv);

}  // namespace bench
