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

 private:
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
  std::vector<Instant> spared_until_;  // by machine: its outages must not run together
  std::array<std::uint64_t, static_cast<int>(Milestone::kExit) + 1> occurrences_{};
};

}  // namespace sluice::sim
