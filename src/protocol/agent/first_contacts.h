// Which machines an agent must be able to dial before the whole list of machines reaches it; see
// lifecycle/machine_list.h. There are about 2 sqrt(N) of them.
#pragma once

#include <vector>

#include "protocol/agent/flow/grid.h"

namespace sluice {

class FirstContacts {
 public:
  explicit FirstContacts(const JobSettings& job);

  // Its neighbours in the grid and in both trees, machine 0, and itself, in ascending order.
  std::vector<NodeId> of(NodeId node) const;

 private:
  Grid grid_;
  std::vector<std::vector<NodeId>> in_trees_;  // by machine
};

}  // namespace sluice
