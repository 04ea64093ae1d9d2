// What the search past a full pool may remember. A program that needs more only waits longer.
#pragma once

#include <cstddef>

namespace sluice {

// Only the simulator changes these, so that its small programs exceed them.
struct SearchLimits {
  // For the patterns that are being polled, and again for their answers. See receiving/seats.h.
  std::size_t seats = 256;
  std::size_t seats_per_rank = 2;
  std::size_t seats_per_back_row = 32;
  // Of all channels together. See receiving/leads.h.
  std::size_t leads = 4096;
};

}  // namespace sluice
