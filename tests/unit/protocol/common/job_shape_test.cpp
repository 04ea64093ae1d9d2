#include "protocol/common/job_shape.h"

#include <gtest/gtest.h>

namespace sluice {

TEST(JobShape, EveryRankLiesInItsMachinesBlock) {
  for (const JobShape& shape : {JobShape{4096, 1000}, {4096, 512}, {7, 7}, {5, 1}, {9, 4}}) {
    EXPECT_EQ(shape.first_rank(shape.nodes), shape.ranks);
    for (RankId rank = 0; rank < shape.ranks; ++rank) {
      const NodeId node = shape.node_of(rank);
      EXPECT_GE(rank, shape.first_rank(node));
      EXPECT_LT(rank, shape.first_rank(node) + shape.ranks_on(node));
    }
  }
}

}  // namespace sluice
