#include "protocol/agent/first_contacts.h"

#include <algorithm>

#include "protocol/agent/base/tree.h"

namespace sluice {

FirstContacts::FirstContacts(const JobSettings& job) : grid_(job), in_trees_(job.shape.nodes) {
  for (const Tree::Which which : {Tree::Which::kFirst, Tree::Which::kSecond}) {
    for (NodeId node = 0; node < job.shape.nodes; ++node) {
      // The root of the second tree reports to that of the first.
      const NodeId superior = Tree::parent_of(job, node, which).value_or(0);
      in_trees_[node].push_back(superior);
      in_trees_[superior].push_back(node);
    }
  }
}

std::vector<NodeId> FirstContacts::of(NodeId node) const {
  std::vector<NodeId> contacts = grid_.neighbours(node);
  contacts.insert(contacts.end(), in_trees_[node].begin(), in_trees_[node].end());
  contacts.insert(contacts.end(), {0, node});
  std::ranges::sort(contacts);
  contacts.erase(std::unique(contacts.begin(), contacts.end()), contacts.end());
  return contacts;
}

}  // namespace sluice
