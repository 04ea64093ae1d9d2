#include <gtest/gtest-spi.h>

#include "../flow/test_cluster.h"

namespace sluice::testing {
namespace {

TEST(Lifecycle, AnAgentThatWakesLateBlamesItsPauseAndNotTheRankThatWasKilledMeanwhile) {
  TestCluster cluster({.shape = {.ranks = 2, .nodes = 2}});
  cluster.run(1s);
  cluster.now += 21s;
  EXPECT_NONFATAL_FAILURE(cluster[0].machine.on_rank_exited(0, 0, "ended", cluster.now, true),
                          "was stopped for 21");
}

}  // namespace
}  // namespace sluice::testing
