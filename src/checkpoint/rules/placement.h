// Who holds the copy of each rank's files.
//
// It is the machine halfway round the job, so that the loss of any run of neighbours, up to half of
// all machines, leaves one of the two.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace sluice::checkpoint {

inline constexpr RankId kNoHolder = -1;

struct Machine {
  std::vector<RankId> ranks;
  std::int32_t position = 0;  // in the user's list of hosts, where the spares come last
  std::uint64_t rack = 0;     // machines with the same may fail together
};

// The job's machines, in the order of their first ranks.
class Layout {
 public:
  explicit Layout(std::vector<Machine> machines);

  const std::vector<Machine>& machines() const { return machines_; }
  RankId ranks() const { return static_cast<RankId>(machine_of_.size()); }
  NodeId machine_of(RankId rank) const { return machine_of_.at(rank); }

  // For each rank, the one that holds its copy. It is empty if the job has only one machine.
  // Each machine holds the copies of one other.
  std::vector<RankId> holders() const;
  // The same, unless one rack has over half of the machines. The others then hold more.
  std::vector<RankId> holders_across_racks() const;
  bool has_unequal_loads(std::span<const RankId> holders) const;

  // For each rank, a further holder that stays, or kNoHolder.
  struct Moves {
    std::vector<RankId> only_copies;  // of pieces whose owner and holder both leave
    std::vector<RankId> second_copies;
  };
  Moves moves_off(std::span<const NodeId> leaving, std::span<const RankId> holders) const;

  // Nothing if all machines are in one rack, as far as we know.
  std::optional<RankId> rank_with_both_in_one_rack(std::span<const RankId> holders) const;

 private:
  // Machines that the job no longer has do not count.
  int distance(NodeId one, NodeId other) const { return std::abs(places_[one] - places_[other]); }
  std::pair<int, int> risk_of(const std::vector<NodeId>& partners) const;
  std::vector<NodeId> partners() const;
  std::vector<RankId> holders_on(const std::vector<NodeId>& partners) const;

  std::vector<Machine> machines_;
  std::vector<NodeId> machine_of_;
  std::vector<NodeId> by_position_;
  std::vector<int> places_;  // of each machine in that order
};

}  // namespace sluice::checkpoint
