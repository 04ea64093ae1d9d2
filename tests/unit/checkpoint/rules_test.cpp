#include <gtest/gtest.h>

#include <set>

#include <algorithm>

#include "checkpoint/rules/choice.h"
#include "checkpoint/rules/placement.h"
#include "checkpoint/rules/schedule.h"

namespace sluice::checkpoint {
namespace {

using namespace std::chrono_literals;

// With one rank on each.
std::vector<Machine> in_a_row(int count) {
  std::vector<Machine> machines;
  for (int at = 0; at < count; ++at) machines.push_back({.ranks = {at}, .position = at});
  return machines;
}

TEST(CheckpointPlacement, AnyRunOfHalfTheMachinesMayBeLost) {
  for (int count = 2; count < 40; ++count) {
    const std::vector<RankId> holders = Layout(in_a_row(count)).holders();
    for (int at = 0; at < count; ++at) {
      EXPECT_GE(std::abs(holders[at] - at), count / 2);
      EXPECT_EQ(std::ranges::count(holders, at), 1);
    }
  }
}

TEST(CheckpointPlacement, ASpareTakesOverTheCopiesUnlessItStandsBesideItsPartner) {
  for (int lost = 0; lost < 16; ++lost) {
    std::vector<Machine> machines = in_a_row(16);
    machines[lost].position = 16;
    const std::vector<RankId> holders = Layout(machines).holders();
    EXPECT_EQ(holders == Layout(in_a_row(16)).holders(), lost < 5 || lost > 7) << lost;
    for (int at = 0; at < 16; ++at)
      EXPECT_GE(std::abs(machines[holders[at]].position - machines[at].position), 4);
  }
}

TEST(CheckpointPlacement, MachinesThatAreGonePutNoDistanceBetweenThoseThatAreLeft) {
  std::vector<Machine> machines = in_a_row(6);
  machines[3].position = 7;
  machines[4].position = 6;
  EXPECT_NE(Layout(machines).holders()[2], 5);
}

TEST(CheckpointPlacement, NamedRacksCountWhereverTheirMachinesAreListed) {
  std::vector<Machine> machines = in_a_row(12);
  for (Machine& each : machines) each.rack = each.position % 3;
  const std::vector<RankId> holders = Layout(machines).holders();
  for (int at = 0; at < 12; ++at) EXPECT_NE(holders[at] % 3, at % 3);
  EXPECT_FALSE(Layout(machines).rank_with_both_in_one_rack(holders));
  for (Machine& each : machines) each.rack = each.position / 7;
  EXPECT_TRUE(Layout(machines).rank_with_both_in_one_rack(Layout(machines).holders()));
}

TEST(CheckpointPlacement, ASmallerRackHoldsTheCopiesOfUpToFourMachinesEach) {
  for (int count = 2; count <= 12; ++count) {
    for (int small = 1; 2 * small <= count; ++small) {
      std::vector<Machine> machines = in_a_row(count);
      for (Machine& each : machines) each.rack = (each.position + small) % count < small;
      const Layout layout(machines);
      const std::vector<RankId> holders = layout.holders_across_racks();
      EXPECT_EQ(layout.rank_with_both_in_one_rack(holders).has_value(), count > 5 * small);
      EXPECT_EQ(layout.has_unequal_loads(holders), 2 * small < count);
      for (int at = 0; at < count; ++at) {
        EXPECT_NE(holders[at], at);
        EXPECT_LE(std::ranges::count(holders, at), 4);
      }
    }
  }
}

TEST(CheckpointPlacement, EveryPieceGetsTwoCopiesOnMachinesThatStay) {
  const Layout layout(in_a_row(8));
  const std::vector<RankId> holders = layout.holders();
  for (unsigned set = 1; set < 255; ++set) {
    const auto stays = [&](RankId at) { return at != kNoHolder && (set >> at & 1) == 0; };
    std::vector<NodeId> leaving;
    for (int at = 0; at < 8; ++at) {
      if (!stays(at)) leaving.push_back(at);
    }
    const Layout::Moves moves = layout.moves_off(leaving, holders);
    const int staying = 8 - leaving.size();
    std::vector<int> pieces(8);
    for (int at = 0; at < 8; ++at) {
      std::set<RankId> places{at, holders[at], moves.only_copies[at]};
      EXPECT_GE(std::ranges::count_if(places, stays), 1);
      places.insert(moves.second_copies[at]);
      EXPECT_EQ(std::ranges::count_if(places, stays), std::min(2, staying));
      for (const RankId place : places) pieces[std::max(place, 0)] += stays(place);
    }
    EXPECT_LE(std::ranges::max(pieces), 16 / staying + 1);
  }
}

TEST(CheckpointChoice, AnotherRunsNewerLedgerDoesNotCountOnceThisRunHasOne) {
  const Ledger ours{.epoch = 5, .newest = {5, 3, 100}, .ranks = 2};
  const Ledger theirs{.epoch = 9, .newest = {9, 7, 200}, .ranks = 2};
  Evidence evidence{
      .ranks = 2, .attempt = 1, .run = 1, .memories = {{0, ours}}, .shared = {theirs}};
  EXPECT_EQ(choose(evidence).candidates, std::vector{ours.newest});
  EXPECT_EQ(choose(evidence).highest_epoch, 9U);
}

TEST(CheckpointChoice, AnEarlierRunCountsUnlessItHasFinishedOrWasDiscarded) {
  const Ledger saved{.epoch = 5, .newest = {5, 3, 100}, .ranks = 2};
  Ledger empty{.epoch = 9, .newest = {.lineage = 200}, .ranks = 2};
  Evidence evidence{.ranks = 2, .run = 1, .local = {saved, empty}};
  EXPECT_EQ(choose(evidence).candidates, std::vector{saved.newest});
  evidence.finished = {{100, 4}};  // and it has gone on since
  EXPECT_EQ(choose(evidence).candidates, std::vector{saved.newest});
  evidence.finished = {{100, 5}};
  EXPECT_TRUE(choose(evidence).candidates.empty());
  empty.fresh_since = 9;
  EXPECT_TRUE(choose({.ranks = 2, .run = 1, .local = {saved, empty}}).candidates.empty());
}

TEST(CheckpointChoice, ASecondRunBetweenTwoAttemptsDoesNotSetTheFirstBack) {
  const Ledger ours{.epoch = 5, .newest = {5, 8, 100}, .ranks = 2, .run = 1};
  const Ledger theirs{.epoch = 9, .newest = {9, 2, 100}, .ranks = 2, .run = 2};
  const Evidence evidence{
      .ranks = 2, .attempt = 1, .run = 1, .memories = {{0, ours}}, .shared = {theirs}};
  EXPECT_EQ(choose(evidence).candidates, (std::vector{ours.newest, theirs.newest}));
}

TEST(CheckpointChoice, TwoRunsWithClocksThatAreBehindGetDifferentEpochs) {
  const std::uint64_t highest = epoch_above(0, 1'800'000'000'000, 777);
  EXPECT_GT(epoch_above(highest, 1000, 0), highest);
  EXPECT_NE(epoch_above(highest, 1000, 1), epoch_above(highest, 1000, 2));
  EXPECT_GT(epoch_above(0, 0, 0), kLastEpochOfFormat1);
}

TEST(CheckpointChoice, OnlyTheUsersWordResumesAnEarlierRun) {
  const Ledger saved{.epoch = 5, .newest = {5, 3, 100}, .ranks = 2, .run = 7};
  for (const std::int32_t attempt : {0, 1}) {
    Evidence evidence{.ranks = 2, .attempt = attempt, .run = 1, .shared = {saved}};
    EXPECT_NE(choose(evidence).refusal, "");
    evidence.wants_to_resume = true;
    EXPECT_EQ(choose(evidence).refusal, "");
  }
  EXPECT_EQ(choose({.ranks = 2, .attempt = 1, .run = 7, .shared = {saved}}).refusal, "");
}

TEST(CheckpointSchedule, EightLossesIn30HoursCostLittleAtTheBestInterval) {
  EXPECT_NEAR(in_seconds(best_interval(1s, 512)), 164, 1);
  EXPECT_NEAR(in_seconds(best_interval(1s, 2048)), 82, 1);
}

TEST(CheckpointSchedule, QuickStepsVoteSeldomAndSlowOnesGetTheirAnswerAtOnce) {
  for (const auto& [step, votes] : {std::pair<Duration, int>{10us, 10}, {5ms, 64}, {2s, 640}}) {
    VotingPace pace;
    Time now{};
    int counted = 0;
    for (int call = -640; call < 640; ++call) {
      now += step;
      if (!pace.is_vote_next()) continue;
      pace.on_result(pace.begin_vote(now));
      counted += call >= 0;
    }
    EXPECT_EQ(counted, votes);
    EXPECT_EQ(pace.waits_for_result(), step == 2s);
  }
}

}  // namespace
}  // namespace sluice::checkpoint
