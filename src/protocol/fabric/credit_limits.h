// How many bytes may be on their way to one machine. They decide how long a drain takes.
#pragma once

#include "base/types.h"

namespace sluice {

struct CreditLimits {
  // Split evenly among all other machines, each of which may use its part without asking.
  std::uint64_t standing_total = 2 * kMiB;
  // What a heavy pair may use without asking, and how many such pairs a machine accepts.
  std::uint64_t standing_heavy = 256 * kKiB;
  std::uint32_t heavy_pairs = 24;
  // A pair is heavy after this much traffic each way.
  std::uint64_t heavy_after = 64 * kKiB;
  // Lent on request: in all, and over any one link. The total is halved while a pool is nearly
  // full, since what is on its way at an overflow has to be drained, and is sent again.
  std::uint64_t lent_total = 4 * kMiB;
  std::uint64_t lent_per_link = 512 * kKiB;
  // What a machine queues for its ranks while it waits for credit, split evenly among them.
  std::uint64_t queued_total = 8 * kMiB;
};

}  // namespace sluice
