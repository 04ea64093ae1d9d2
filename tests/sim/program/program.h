// One rank's part in the plan.
#pragma once

#include <functional>

#include "program/collective_call.h"
#include "program/receiver.h"
#include "program/windows.h"

namespace sluice::sim {

class Program {
 public:
  Program(World& world, Rank& rank, RankId self);

  Routine run();
  Calls& calls() { return calls_; }
  // Moves the pending collectives and one-sided operations on. True if any got anywhere.
  bool advance_tasks();
  bool has_pending_collective() const;

  std::size_t round() const { return round_; }
  // Ranks may look at these in each other, as if through a file: no library call is involved.
  bool has_received(std::size_t round) const { return rounds_received_ > round; }
  Windows* windows() const { return windows_.get(); }

 private:
  Routine exchange(const Round& round);
  Routine start_sends(const Round& round);
  Routine cancel_sends();
  Routine receive_survivors(const Round& round);
  Routine finish_sends();
  Routine start_collective();
  Routine finish_collectives();
  Routine compute_until(const Round& round, std::function<bool(MessageId)> is_settled);
  const PlannedMessage& planned(MessageId id) const;

  World& world_;
  Rank& rank_;
  const RankId self_;
  Random random_;
  Calls calls_;
  Receiver receiver_;
  collective::BlockPool blocks_;
  std::map<ContextId, collective::Team> teams_;
  std::list<CollectiveCall> collectives_;
  std::unique_ptr<Windows> windows_;
  std::size_t round_ = 0;
  std::size_t rounds_received_ = 0;
};

}  // namespace sluice::sim
