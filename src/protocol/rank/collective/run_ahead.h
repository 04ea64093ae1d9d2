// Keeps fast ranks from burying a slow one under operations that it has not yet reached.
#pragma once

#include "protocol/rank/collective/collectives.h"

namespace sluice::collective {

// Awaited first by every operation that some rank can finish before all have started it. Now and
// then it is a barrier, which MPI allows any collective to be.
inline Step limit_run_ahead(Operation& op) {
  const std::uint32_t limit = op.tuning().run_ahead;
  return op.number() % limit == limit - 1 ? barrier(op) : Step();
}

}  // namespace sluice::collective
