// Short allreduces between machines: their bits, their errors, and how often they cross.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "protocol/rank/collective/crossings.h"
#include "protocol/rank/collective/reducing/carrier_plan.h"
#include "trial.h"

namespace sluice::collective {
namespace {

using namespace std::chrono_literals;

JobPlan plan_with_carriers(JobShape shape, Duration round_trip = {}) {
  return {.shape = shape,
          .tuning = {.ranks_spin = true, .sums_before_carriers = 1, .round_trip = round_trip},
          .pool_bytes = 64 * kKiB,
          .has_bulletins = true};
}

Traffic traffic_of_a_later_barrier(JobPlan plan) {
  plan.counts_crossings = true;
  TestJob job(plan);
  EXPECT_TRUE(job.run(barrier, plan.tuning.sums_before_carriers + 1));  // partners meet in the last
  EXPECT_TRUE(job.run(barrier));
  return job.traffic();
}

TEST(Crossings, EverySwapGoesBothWaysBetweenTheSameCarriers) {
  for (const int widest : {2, 3, 4, 5, 9, 32}) {
    for (int sites = 2; sites <= 130; ++sites) {
      std::set<std::array<int, 4>> swaps;
      for (int site = 0; site < sites; ++site) {
        int heard = 1;
        for (const std::vector<Crossing>& round : crossings_of(site, sites, widest)) {
          for (const Crossing& crossing : round) {
            swaps.insert({site, crossing.own_carrier, crossing.site, crossing.its_carrier});
            if (crossing.is_needed) heard += crossing.sites.size();
          }
        }
        ASSERT_EQ(heard, sites);
      }
      for (const auto& [one, its_carrier, other, others_carrier] : swaps) {
        ASSERT_TRUE(swaps.contains({other, others_carrier, one, its_carrier}));
      }
    }
  }
}

TEST(Carriers, GiveTheCanonicalBitsForAnyShapeAndNetwork) {
  unsigned seed = 0;
  for (int nodes = 2; nodes <= 23; ++nodes) {
    for (const int ranks : {nodes, nodes + 1, 2 * nodes, 3 * nodes + 2, 7 * nodes - 1}) {
      JobPlan plan = plan_with_carriers({ranks, nodes}, std::array{0us, 50us, 2000us}[++seed % 3]);
      plan.seed = seed;
      plan.tuning.most_carriers = std::array{32, 32, 2, 3}[seed % 4];
      plan.tuning.ranks_spin = seed % 5 != 0;
      if (seed % 7 < 3) plan.tuning.send_mode = SendMode::kSynchronous;
      SCOPED_TRACE(fmt::format("{} ranks on {} machines", ranks, nodes));
      Trial trial(plan);
      for (const std::size_t elements : {1, 1, 0, 13, 600, 40}) trial.allreduce(elements);
      trial.broadcast(1);
      trial.reduce_scatter(5);
      if (HasFailure()) return;
    }
  }
}

// Several sites then share a machine's hall.
TEST(Carriers, GiveTheCanonicalBitsForScatteredRanksInTheSmallestPool) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    JobPlan plan = plan_with_carriers({30, 3});
    plan.seed = seed;
    plan.pool_bytes = kSmallestPool;
    plan.members.resize(30);
    std::iota(plan.members.begin(), plan.members.end(), 0);
    std::ranges::shuffle(plan.members, std::mt19937(seed));
    Trial trial(plan);
    for (int turn = 0; turn < 6; ++turn) trial.allreduce(turn % 2 == 0 ? 1 : 170);
  }
}

TEST(Carriers, GiveTheCanonicalBitsOnWideMachinesAndWhenTheirCellsComeRound) {
  Trial wide(plan_with_carriers({5 * 127, 5}));
  for (const std::size_t elements : {1, 1, 170}) wide.allreduce(elements);
  Trial lasting(plan_with_carriers({15, 5}));
  for (int turn = 0; turn < 300; ++turn) lasting.allreduce(turn % 170);
}

TEST(Carriers, NobodyLeavesABarrierBeforeAllHaveEntered) {
  for (int late = 0; late < 23; ++late) {
    JobPlan plan = plan_with_carriers({23, 6});
    plan.tuning.most_carriers = 2;
    TestJob job(plan);
    ASSERT_TRUE(job.run(barrier));
    job.hold_back(late);
    const TestJob::Program lasting = barrier;
    EXPECT_FALSE(job.run(lasting));
    for (int rank = 0; rank < 23; ++rank) EXPECT_EQ(job.operations_finished(rank), 1);
    EXPECT_TRUE(job.release());
  }
}

// The mistake comes in the sum after which the ranks would agree, and then in one by carriers.
TEST(Carriers, AllRanksHearOfAnotherLengthAndStayInStep) {
  constexpr int kRanks = 23;
  for (int odd_one = 0; odd_one < kRanks; ++odd_one) {
    for (const std::size_t its_words : {0, 1, 3, 600}) {
      JobPlan plan = plan_with_carriers({kRanks, 6});
      plan.tuning.most_carriers = 2 + odd_one % 3;
      TestJob job(plan);
      Mixing mixing;
      for (const bool is_mistaken : {true, false, true, false}) {
        std::deque<Memory> data;
        for (int rank = 0; rank < kRanks; ++rank) {
          data.emplace_back(words_from(rank, is_mistaken && rank == odd_one ? its_words : 2),
                            false);
        }
        ASSERT_TRUE(job.run([&](Operation& op) {
          return allreduce(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
        }));
        for (int rank = 0; rank < kRanks; ++rank) {
          ASSERT_EQ(job.mismatch(rank) != Mismatch::kNone, is_mistaken);
          if (is_mistaken) continue;
          ASSERT_EQ(data[rank].words(), reference_reduction(0, kRanks, 2));
        }
      }
    }
  }
}

// One sum, in which the ranks have so many words. They must all hear of it if those differ.
void expect_sum_or_error(TestJob& job, const std::vector<std::size_t>& words) {
  const int ranks = static_cast<int>(words.size());
  const bool is_mistaken = std::ranges::min(words) != std::ranges::max(words);
  Mixing mixing;
  std::deque<Memory> data;
  for (int rank = 0; rank < ranks; ++rank) data.emplace_back(words_from(rank, words[rank]), false);
  ASSERT_TRUE(job.run([&](Operation& op) {
    return allreduce(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
  }));
  for (int rank = 0; rank < ranks; ++rank) {
    ASSERT_EQ(job.mismatch(rank) != Mismatch::kNone, is_mistaken);
    if (is_mistaken) continue;
    ASSERT_EQ(data[rank].words(), reference_reduction(0, ranks, words[0]));
  }
}

TEST(Carriers, AllRanksHearOfAnotherLengthWhateverLengthTheyExpect) {
  constexpr int kRanks = 11;
  constexpr std::array<std::size_t, 4> kWords{0, 2, 600, 700};
  for (unsigned seed = 0; seed < 8; ++seed) {
    std::mt19937 random(seed);
    TestJob job(plan_with_carriers({kRanks, 3 + static_cast<int>(seed)}));
    for (unsigned turn = 0; turn < 100; ++turn) {
      std::vector<std::size_t> words(kRanks, turn % (seed / 2 + 1) == 0 ? 600 : 2);
      ASSERT_NO_FATAL_FAILURE(expect_sum_or_error(job, words));
      if (turn < 30 || turn % 5 != 0) continue;
      words[random() % kRanks] = kWords[random() % kWords.size()];
      ASSERT_NO_FATAL_FAILURE(expect_sum_or_error(job, words));
    }
  }
}

TEST(Carriers, ARepeatedRoundOfLongAndShortSumsCrossesOnlyOnceForEach) {
  for (int period = 1; period <= 9; ++period) {
    JobPlan plan = plan_with_carriers({16, 4});
    plan.counts_crossings = true;
    TestJob job(plan);
    for (int turn = 0; turn < 14 * period; ++turn) {
      const bool is_long = turn % period == 0;
      expect_sum_or_error(job, std::vector<std::size_t>(16, is_long ? 600 : 2));
      if (turn < 12 * period) continue;
      EXPECT_EQ(job.traffic().crossings, 1) << "one in " << period << " is long";
      EXPECT_EQ(job.traffic().most_writes_of_a_rank, is_long ? 3U : 1U);
    }
  }
}

TEST(Carriers, EachWritesOnceAmongFourMachinesUnlessOneMachineHasNoHall) {
  JobPlan plan = plan_with_carriers({16, 4});
  const Traffic traffic = traffic_of_a_later_barrier(plan);
  EXPECT_EQ(traffic.crossings, 1);
  EXPECT_EQ(traffic.most_writes_of_a_rank, 1U);
  EXPECT_EQ(traffic.messages, 12U);
  plan.machine_without_bulletins = 2;
  EXPECT_EQ(traffic_of_a_later_barrier(plan).most_writes_of_a_rank, 3U);
}

TEST(Carriers, OneWithNoPartnerWaitsOnlyForTheLastRound) {
  const JobShape shape{32, 4};
  for (int rank = 0; rank < shape.ranks; ++rank) {
    const Team team(shape, {}, rank, 1);
    team.sums().terms.all_can_carry = true;
    const std::vector<CarrierPlan::Round> rounds = CarrierPlan(team).rounds;
    EXPECT_EQ(std::ranges::count(rounds, false, &CarrierPlan::Round::is_passed),
              rank % 8 < 3 ? 2 : 1);
  }
}

TEST(Carriers, CrossLessOftenWhereTheRoundTripIsLonger) {
  struct Case {
    JobShape shape;
    Duration round_trip;
    int crossings;
  };
  for (const auto& [shape, round_trip, crossings] : {Case{{16, 16}, 10us, 4},
                                                     {{16, 16}, 60us, 2},
                                                     {{16, 16}, 2ms, 1},
                                                     {{512, 64}, 60us, 2},
                                                     {{4096, 512}, 60us, 3},
                                                     {{288, 288}, 60us, 4}}) {
    EXPECT_EQ(traffic_of_a_later_barrier(plan_with_carriers(shape, round_trip)).crossings,
              crossings)
        << shape.ranks << " ranks on " << shape.nodes << ", " << round_trip.count() << " ns";
  }
}

TEST(Carriers, NeedNoRelayOnADistantNetworkWhetherOrNotRanksSpin) {
  for (const auto& [nodes, hops] : {std::pair{9, 1}, {16, 1}, {37, 3}, {512, 3}}) {
    for (const bool ranks_spin : {true, false}) {
      JobPlan plan = plan_with_carriers({4 * nodes, nodes}, 2ms);
      plan.relays = true;
      plan.tuning.ranks_spin = ranks_spin;
      const Traffic traffic = traffic_of_a_later_barrier(plan);
      EXPECT_EQ(traffic.crossings, hops) << nodes << " " << ranks_spin;
      EXPECT_LE(traffic.messages_between_machines, std::max(3 * nodes, 16 * 15));
    }
  }
}

TEST(SquareTree, CrossesThreeTimesAndNeedsNoRelay) {
  for (const int nodes : {17, 33, 64, 288, 512, 1024}) {
    const JobPlan plan{
        .shape = {2 * nodes, nodes}, .tuning = {.sums_before_carriers = 1}, .relays = true};
    EXPECT_EQ(traffic_of_a_later_barrier(plan).crossings, 3) << nodes;
  }
}

}  // namespace
}  // namespace sluice::collective
