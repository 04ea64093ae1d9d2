// The stopwatch's workload, as one rank runs it.
#pragma once

#include "stopwatch/figures.h"
#include "stopwatch/options.h"
#include "stopwatch/volley.h"

namespace bench {

// The first two ranks of each machine keep up a rally, and the others are workers. The last worker
// is the collector. In each round the other workers fire a burst at it while it is away, and
// compute.
//
// Nobody else sends anything to the two ranks during their rally. A message that was only half
// written into a rank's queue would hold up the ball behind it, and pass for a stop.
class Rounds {
 public:
  // Collective. Aborts if a machine has too few ranks.
  explicit Rounds(const Options& options);

  // Collective. Runs all rounds and prints the figures.
  void run();

 private:
  static constexpr int kFirstWorker = 2;

  [[nodiscard]] bool is_collector() const { return world_.rank == world_.size - 1; }
  [[nodiscard]] bool keeps_the_log() const { return machine_.rank == 0; }
  [[nodiscard]] bool plays() const { return machine_.rank < kFirstWorker; }
  void await_landing() const;
  bool begin_round(double stop_at) const;
  void end_round() const;
  [[nodiscard]] MachineLog::Round work(int round) const;
  [[nodiscard]] MachineLog::Round play(int round) const;
  void pass_time_until(double ms) const;

  Options options_;
  Group world_;
  Group machine_;
  // These three are of use only to their members.
  Group pair_;
  Group workers_;
  Group machines_;  // the first rank of each
};

}  // namespace bench
