#include <gtest/gtest-spi.h>

#include "../flow/test_cluster.h"
#include "../link/cold_network.h"

namespace sluice::testing {
namespace {

TEST(Lifecycle, AnAgentThatWakesLateBlamesItsPauseAndNotTheRankThatWasKilledMeanwhile) {
  TestCluster cluster({.shape = {.ranks = 2, .nodes = 2}});
  cluster.run(1s);
  cluster.now += 21s;
  EXPECT_NONFATAL_FAILURE(cluster[0].machine.on_rank_exited(0, 0, "ended", cluster.now, true),
                          "was stopped for 21");
}

// All ranks have passed MPI_Finalize, and only rank 0 still runs.
struct EndingJob : RunningJob {
  EndingJob() : RunningJob(3, true) {
    for (Host& host : hosts) host.machine.on_rank_finalizing(host.self);
    run(2s);
    for (const RankId rank : {1, 2}) exit(rank, 0);
    run(2s);
  }
  void exit(RankId rank, std::int32_t code) {
    hosts[rank].machine.on_rank_exited(rank, code, "ended", now, false);
  }
};

TEST(Lifecycle, AMachineThatIsStoppedAcrossTheJobsEndExitsWithTheJobsCode) {
  for (const Duration stop : {13s, 25s}) {
    for (const std::int32_t code : {0, 3}) {
      EndingJob job;
      job.pause(2, stop);
      job.run(1s);
      job.exit(0, code);
      job.run(stop + 15s);
      for (const auto& host : job.hosts) EXPECT_EQ(host.machine.exit_code(), code);
    }
  }
}

TEST(Lifecycle, ALongStopThatEndsBeforeTheJobDoesIsFatalEverywhere) {
  EndingJob job;
  for (const auto& host : job.hosts) job.pause(host.self, host.self == 2 ? 13s : 9s);
  job.run(15s);
  EXPECT_EQ(job.count_failed(), 3u);
  for (const auto& host : job.hosts) EXPECT_EQ(host.machine.failure().value().blame.machine, 2);
}

}  // namespace
}  // namespace sluice::testing
