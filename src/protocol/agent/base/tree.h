// One machine's place in a tree over the job's machines.
//
// The first tree is rooted at machine 0, and carries the job's stages and its status. A recovery
// also uses a second tree, so that no single frozen machine can cut others off: no machine has
// children in both, and siblings in one tree have different parents in the other where possible.
#pragma once

#include <optional>
#include <vector>

#include "protocol/agent/base/record.h"

namespace sluice {

class Tree {
 public:
  enum class Which : std::uint8_t { kFirst, kSecond };

  Tree(const JobSettings& job, NodeId self, Which which = Which::kFirst);

  // Nothing for the root. Unlike making a Tree, it does not look at every machine.
  static std::optional<NodeId> parent_of(const JobSettings& job, NodeId node, Which which);

  NodeId root() const { return root_; }
  bool is_root() const { return parent_ < 0; }
  NodeId parent() const { return parent_; }
  const std::vector<NodeId>& children() const { return children_; }
  std::size_t child_count() const { return children_.size(); }
  // The number of levels below this machine: 0 for a leaf.
  int height() const { return height_; }

  // These two throw ProtocolViolation if the sender of a record is not what it should be.
  std::size_t index_of_child(NodeId sender) const;
  void require_parent(NodeId sender) const {
    require_of_peer(sender == parent_, "record from no parent");
  }

 private:
  NodeId root_;
  NodeId parent_ = -1;
  std::vector<NodeId> children_;  // in ascending order
  int height_ = 0;
};

}  // namespace sluice
