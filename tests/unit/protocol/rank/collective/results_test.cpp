// Every collective gives the right answer for every team size, placement and algorithm.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <numeric>

#include "trial.h"

namespace sluice::collective {
namespace {

// Reaches with a few words the algorithms that are meant for megabytes or thousands of ranks.
constexpr Tuning kMiniature{.short_bytes = 32,
                            .local_radix = 3,
                            .machine_radix = 2,
                            .doubling_ranks = 40,
                            .segment_bytes = 1024,
                            .slice_bytes = 16,
                            .piece_bytes = 40,
                            .crossing_bytes = 12,
                            .fan_out_bytes = 40,
                            .stripe_bytes = 10,
                            .bundled_gather_bytes = 16,
                            .bundled_allgather_bytes = 16,
                            .bundled_alltoall_bytes = 16,
                            .window = 2,
                            .run_ahead = 3};

struct Kind {
  const char* name;
  void (Trial::*check)(std::size_t count);
  bool has_blocks;
};

class CollectiveResults : public testing::TestWithParam<Kind> {
 protected:
  static void check(const JobPlan& plan, std::initializer_list<std::size_t> counts) {
    Trial trial(plan);
    for (const std::size_t count : counts) {
      if (HasFailure()) return;
      SCOPED_TRACE(fmt::format("{} ranks on {} machines, count {}, seed {}", plan.shape.ranks,
                               plan.shape.nodes, count, plan.seed));
      (trial.*GetParam().check)(count);
    }
  }
};

TEST_P(CollectiveResults, EverySmallTeamAndPlacement) {
  unsigned seed = 0;
  for (int ranks = 1; ranks <= 40; ++ranks) {
    for (const int nodes : {1, std::min(ranks, 3), (ranks + 4) / 5, ranks}) {
      JobPlan plan{{ranks, nodes}, kMiniature, {}, 64 * kKiB, 64, ++seed};
      if ((ranks + seed) % 2 == 0) plan.tuning.send_mode = SendMode::kSynchronous;
      check(plan, {0, 1, 2, 7, GetParam().has_blocks ? 1U : 150U});
      check({.shape = {ranks, nodes}, .seed = ++seed}, {1});
    }
  }
}

TEST_P(CollectiveResults, ShuffledSubsetsOfTheJobInTheSmallestPool) {
  for (unsigned seed = 1; seed <= 20; ++seed) {
    JobPlan plan{{30, 4}, kMiniature, std::vector<RankId>(30), kSmallestPool, 512, seed};
    std::iota(plan.members.begin(), plan.members.end(), 0);
    std::ranges::shuffle(plan.members, std::mt19937(seed));
    plan.members.resize(5 + seed);
    check(plan, {1, 2, 60});
  }
}

// These allow wide rounds of halving, and a ring for each place in a site.
TEST_P(CollectiveResults, SitesOfOneSize) {
  unsigned seed = 0;
  for (const JobShape& shape : {JobShape{32, 4}, {16, 16}, {24, 3}, {32, 1}, {48, 12}, {24, 2}}) {
    for (const SendMode mode : {SendMode::kBlocking, SendMode::kSynchronous}) {
      JobPlan plan{shape, kMiniature, {}, 64 * kKiB, 64, ++seed};
      plan.tuning.local_radix = 8;
      plan.tuning.machine_radix = 4;
      plan.tuning.send_mode = mode;
      check(plan, {11, GetParam().has_blocks ? 20U : 333U});
    }
  }
}

TEST_P(CollectiveResults, OnBulletins) {
  Tuning small = kMiniature;
  small.posted_piece_bytes = 100;
  small.dealt_bytes = 24;
  small.unshared_bytes = 200;
  small.posted_reduction_bytes = 1000;
  unsigned seed = 0;
  for (const int ranks : {1, 2, 3, 4, 5, 7, 8, 13, 33, 64, 65}) {
    JobPlan plan{.shape = {ranks, 1}, .tuning = small, .seed = ++seed, .has_bulletins = true};
    check(plan, {0, 1, 2, 3, 7, 25, 26, GetParam().has_blocks ? 40U : 333U});
  }
  for (const int ranks : {2, 5}) {
    JobPlan plan{
        .shape = {8, 1}, .members = {6, 1, 7, 0, 3}, .seed = ++seed, .has_bulletins = true};
    plan.members.resize(ranks);
    check(plan, {1, 12, 13, 1024, 1025, 4097, 9000, 16'000, 40'000});
  }
}

TEST_P(CollectiveResults, RealSizesOfMessage) {
  for (const JobShape& shape : {JobShape{2, 1}, {7, 2}}) {
    check({shape}, {1100, 9000, GetParam().has_blocks ? 20'000U : 150'000U});
  }
}

TEST_P(CollectiveResults, LargeTeams) {
  const bool quadratic = GetParam().has_blocks || GetParam().check == &Trial::scan;
  const JobShape uneven = quadratic ? JobShape{131, 29} : JobShape{4096, 1000};
  check({uneven}, {1, 3});
  check({{129, 1}}, {1, quadratic ? 33U : 3000U});
  check({{200, 25}, kMiniature}, {quadratic ? 3U : 300U});
}

// The members are random runs of ranks, so that the sites differ much in size.
TEST(AlltoallBySites, IsRightForAnySitesAndNumberOfRounds) {
  for (unsigned seed = 1; seed <= 60; ++seed) {
    std::mt19937 random(seed);
    JobPlan plan{{84, 7}, kMiniature, {}, 64 * kKiB, 64, seed};
    plan.tuning.segment_bytes = 4 * kKiB;
    if (seed % 2 == 0) plan.tuning.send_mode = SendMode::kSynchronous;
    for (RankId first = 0; first < 84; first += 12) {
      for (auto place = static_cast<int>(random() % 12); place < 12; ++place) {
        plan.members.push_back(first + place);
      }
    }
    Trial trial(plan);
    for (const std::size_t count : {3, 5, 7, 10}) {
      SCOPED_TRACE(fmt::format("count {}, seed {}", count, seed));
      ASSERT_NO_FATAL_FAILURE(trial.alltoall(count));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, CollectiveResults,
                         testing::Values(Kind{"Broadcast", &Trial::broadcast, false},
                                         Kind{"Reduce", &Trial::reduce, false},
                                         Kind{"Allreduce", &Trial::allreduce, false},
                                         Kind{"ReduceScatter", &Trial::reduce_scatter, false},
                                         Kind{"Scan", &Trial::scan, false},
                                         Kind{"Gather", &Trial::gather, true},
                                         Kind{"Scatter", &Trial::scatter, true},
                                         Kind{"Allgather", &Trial::allgather, true},
                                         Kind{"Alltoall", &Trial::alltoall, true}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace sluice::collective
