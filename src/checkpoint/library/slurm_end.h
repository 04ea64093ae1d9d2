// When Slurm will end the job. That moves with an extension, a suspension or a preemption, so a
// thread asks now and then. A job has one of these, on rank 0.
#pragma once

#include <chrono>
#include <memory>
#include <optional>

namespace sluice::checkpoint {

class SlurmEnd {
 public:
  using Moment = std::chrono::sys_seconds;

  SlurmEnd();

  // The latest answer. It never waits.
  std::optional<Moment> moment() const;
  // A question must not outlive the rank, or it would pass for a process of the program's.
  void stop_asking();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace sluice::checkpoint
