// The delays of busy virtual machines, fitted to runs on 256 and 400 real ones. The fit is in
// journal/recovery-shape.md.
#pragma once

#include <deque>

#include "engine/random.h"
#include "settings.h"

namespace sluice::model {

// A packet's way between two agents, and an idle agent's wait for its core.
Duration draw_transit(sim::Random& random);
Duration draw_wake_up(sim::Random& random);

// One machine's spells without a processor, or without a network. A few machines have most of them.
class Stalls {
 public:
  struct Spell {
    Instant from{};
    Instant until{};
  };

  Stalls() = default;  // none
  Stalls(sim::Random random, double per_second);

  // Of a machine, as a multiple of the mean.
  static double draw_proneness(sim::Random& random);

  // The earliest moment from `when` on that is in no spell. Calls may be a second out of order.
  Instant end_of_any_at(Instant when);
  // The latest that has begun by then.
  Spell latest_at(Instant when);

 private:
  sim::Random random_{0};
  double per_second_ = 0;
  std::deque<Spell> spells_{{}};
};

}  // namespace sluice::model
