// Puts what each machine saw onto one clock, and works out each round's figures.
#pragma once

#include <vector>

#include "stopwatch/freeze_log.h"
#include "stopwatch/rally.h"

namespace bench {

// All that one machine saw, on its own clock.
struct MachineLog {
  struct Round {
    double first_send = 0;  // by any of its ranks
    std::vector<Gap> gaps;
  };

  std::vector<Round> rounds;
  std::vector<Span> freezes;
  FreezeLog::Priority priority = FreezeLog::Priority::kOrdinary;
  ClockOffset before;
  ClockOffset after;
};

// Collective over one rank of each machine, with the collector's machine last. The first prints a
// line for each round, and then all figures as one line of JSON.
void print_figures(const Group& machines, int ranks, const MachineLog& log);

}  // namespace bench
