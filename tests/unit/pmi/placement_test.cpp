#include "pmi/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace sluice::pmi {
namespace {

std::vector<NodeId> machines_of(const Placement& placement) {
  std::vector<NodeId> machines;
  for (const RankId id : placement.ids) {
    const NodeId node = placement.shape.node_of(id);
    EXPECT_GE(id, placement.shape.first_rank(node));
    EXPECT_LT(id, placement.shape.first_rank(node + 1));
    EXPECT_EQ(placement.world_ranks.at(id), std::ssize(machines));
    machines.push_back(node);
  }
  EXPECT_EQ(placement.shape.first_rank(placement.shape.nodes), placement.shape.ranks);
  return machines;
}

// Host i has i + 1 ranks.
Placement staircase(int hosts) {
  std::string mapping = "(vector";
  for (int host = 0; host < hosts; ++host) mapping += fmt::format(",({},1,{})", host, host + 1);
  return {mapping + ")", hosts * (hosts + 1) / 2};
}

TEST(Placement, EvenBlocksNeedNoTables) {
  const Placement placement("(vector,(0,2,3),(2,1,2))", 8);
  EXPECT_EQ(placement.shape, (JobShape{8, 3}));
  EXPECT_TRUE(std::ranges::is_sorted(placement.ids));
}

TEST(Placement, TheMappingRepeats) {
  EXPECT_EQ(machines_of({"(vector,(0,3,1))", 7}), (std::vector{0, 1, 2, 0, 1, 2, 0}));
  EXPECT_EQ(machines_of({"(vector,(0,1,1))", 3}), (std::vector{0, 0, 0}));
  EXPECT_EQ(machines_of({"(vector,(0,9,4))", 5}), (std::vector{0, 0, 0, 0, 1}));
}

TEST(Placement, NewerMpichsNameSingleHostsAndRepeatGroups) {
  EXPECT_EQ(machines_of({"(vector,[(0,2,1)]x2,0)", 5}), (std::vector{0, 1, 0, 1, 0}));
  EXPECT_EQ(machines_of({"(vector,(0,1,3),1,(2,1,2))", 6}), (std::vector{0, 0, 0, 2, 1, 1}));
  EXPECT_EQ(machines_of({"(vector,[[0,1]x2,2]x2)", 10}),
            (std::vector{0, 1, 0, 1, 2, 0, 1, 0, 1, 2}));
}

TEST(Placement, RankZeroIsOnMachineZeroAndTheRestGoBySize) {
  EXPECT_EQ(machines_of({"(vector,(2,1,1),(0,1,1),(1,1,3))", 5}), (std::vector{0, 2, 1, 1, 1}));
}

TEST(Placement, ManySizesWorkUpToALimit) {
  EXPECT_EQ(machines_of(staircase(JobShape::kMostBands)).back(), 1);
  EXPECT_THROW(staircase(JobShape::kMostBands + 1), std::runtime_error);
}

TEST(Placement, NonsenseIsRefused) {
  for (const char* mapping : {"", "(vector)", "(vector,(0,1,0))", "(vector,(0,1", "(other,(0,1,1))",
                              "(vector,(0,1,1)", "(vector,(0,-1,1))"}) {
    EXPECT_THROW(Placement(mapping, 4), std::runtime_error) << mapping;
  }
}

}  // namespace
}  // namespace sluice::pmi
