// Carries out the scenario's faults, each when the job reaches its milestone.
#pragma once

#include <array>

#include "scenario.h"

namespace sluice::sim {

struct World;

class Faults {
 public:
  explicit Faults(World& world);
  void on(Milestone milestone, NodeId where);
  // If the scenario kills a rank anyway, it may be this one, with whatever it has claimed.
  void on_frozen_in_lane(RankId rank);
  // A further freeze could join two of them into one that is fatal.
  bool is_between_pauses(NodeId node) const;

 private:
  struct Gap {
    std::optional<NodeId> node;  // none for the whole job
    Instant begin, end;
  };

  void strike(const Fault& fault, NodeId node, int repeats);
  void repeat(const Fault& fault, NodeId node, int repeats);
  void strike_connection(const Fault& fault);
  void strike_network(const Fault& fault, NodeId node);
  void strike_two_machines(const Fault& fault, NodeId node);
  void strike_job(const Fault& fault);
  void strike_machine(const Fault& fault, NodeId node);
  void strike_rank(const Fault& fault, RankId rank);

  World& world_;
  Random random_;
  const Fault* struck_early_ = nullptr;
  bool has_struck_fatally_ = false;
  std::vector<Instant> spared_until_;  // by machine: its outages must not run together
  std::vector<Gap> gaps_;
  std::array<std::uint64_t, static_cast<int>(Milestone::kExit) + 1> occurrences_{};
};

}  // namespace sluice::sim
