// One machine's place in the tree that carries recoveries and the job's stages. Machine 0 is the
// root.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "protocol/record.h"

namespace sluice {

class Tree {
 public:
  Tree(const JobSettings& job, NodeId self)
      : parent_(self == 0 ? -1 : (self - 1) / job.tree_radix),
        first_child_(first_child_of(job, self)),
        end_child_(first_child_of(job, self + 1)),
        children_(child_count()) {
    std::iota(children_.begin(), children_.end(), first_child_);
  }

  bool is_root() const { return parent_ < 0; }
  NodeId parent() const { return parent_; }
  const std::vector<NodeId>& children() const { return children_; }
  std::size_t child_count() const { return static_cast<std::size_t>(end_child_ - first_child_); }

  std::size_t index_of_child(NodeId sender) const {
    require_of_peer(sender >= first_child_ && sender < end_child_, "record from no child");
    return static_cast<std::size_t>(sender - first_child_);
  }
  void require_parent(NodeId sender) const {
    require_of_peer(sender == parent_, "record from no parent");
  }

 private:
  static NodeId first_child_of(const JobSettings& job, NodeId node) {
    return static_cast<NodeId>(
        std::min<std::int64_t>(std::int64_t{node} * job.tree_radix + 1, job.shape.nodes));
  }

  NodeId parent_;
  NodeId first_child_;
  NodeId end_child_;
  std::vector<NodeId> children_;  // not a view: Clang 14, which builds the fuzzers, rejects those
};

}  // namespace sluice
