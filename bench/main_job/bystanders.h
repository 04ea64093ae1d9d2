// Two ranks that stay out of the job and play ping-pong, to show what it costs the innocent.
#pragma once

#include "common/job.h"

namespace bench {

class Bystanders {
 public:
  // They are half the job apart, and so on different machines. Rank 0 is never one of them.
  explicit Bystanders(const Group& world)
      : world_(world), server_(world.size - 1), returner_(world.size / 2 - 1) {}

  [[nodiscard]] bool include(int rank) const { return rank == server_ || rank == returner_; }

  // Called by rank 0.
  void start() const;
  void stop() const;

  // Called by both bystanders. Returns the longest time, in seconds, between two balls.
  [[nodiscard]] double play() const;

 private:
  [[nodiscard]] double serve() const;
  [[nodiscard]] double return_balls() const;

  const Group& world_;
  int server_;
  int returner_;
};

}  // namespace bench
