// Who gets a hall, and what meetings do about ranks that are late, disagree or scribble.
#include <gtest/gtest.h>

#include <numeric>

#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

class Halls : public testing::Test {
 protected:
  static constexpr int kRanks = 4;
  using Members = std::vector<RankId>;

  Halls() {
    memory_.initialize();
    for (int rank = 0; rank < kRanks; ++rank) ranks_.emplace_back(memory_, [](RankId) {});
  }
  SeatHold ask(ContextId context, const Members& members, int self) {
    return ranks_[members[self]].take_seat(context, members, self).value();
  }

  os::Mapping mapping_ = os::Mapping::private_memory(BulletinMemory::bytes_for(kRanks));
  BulletinMemory memory_{mapping_.bytes().data(), 0, kRanks};
  std::deque<Bulletins> ranks_;
};

// Each member asks and leaves once, at random times. A team's two halves share a context.
TEST_F(Halls, GoToAllMembersOrToNone) {
  struct Visit {
    ContextId context;
    Members members;
    int self;
    std::optional<SeatHold> seat{};
  };
  std::mt19937 random(1);
  std::vector<Visit> visits;
  std::map<std::pair<ContextId, RankId>, bool> verdicts;
  for (ContextId context = 1; context < 4000 || !visits.empty();) {
    if (context < 4000 && visits.size() < 60 && random() % 4 == 0) {
      for (const Members& members : {Members{0, 2}, Members{3, 1}}) {
        for (const int self : {0, 1}) visits.push_back({context, members, self});
      }
      context += 2;
    }
    if (visits.empty()) continue;
    std::swap(visits[random() % visits.size()], visits.back());
    Visit& visit = visits.back();
    if (visit.seat) {
      visits.pop_back();
      continue;
    }
    const bool has_seat =
        visit.seat.emplace(ask(visit.context, visit.members, visit.self)) != nullptr;
    const auto verdict = verdicts.try_emplace({visit.context, visit.members[0]}, has_seat).first;
    ASSERT_EQ(verdict->second, has_seat) << visit.context;
  }
  const auto seated = std::ranges::count_if(verdicts, [](const auto& each) { return each.second; });
  EXPECT_GT(seated, 400);
  EXPECT_LT(seated, 3600);
  for (int hall = 0; hall < BulletinMemory::kHalls; ++hall) {
    EXPECT_EQ(memory_.tenancy(hall).load().ranks, 0);
  }
}

TEST_F(Halls, AreLeftAloneByATeamThatOutlivesItsEndpoint) {
  SeatHold seat = ask(1, {0, 1}, 0);
  ranks_.clear();
  seat.reset();
  EXPECT_EQ(memory_.bulletin(0, 0).departures.load(), 0);
}

TEST_F(Halls, AreRefusedWhenAStrayStoreHasHitTheirDoor) {
  std::memset(mapping_.bytes().data(), 0, sizeof(std::uint64_t));
  EXPECT_FALSE(ranks_[0].take_seat(1, Members{0, 1}, 0).has_value());
}

constexpr int kRanks = 5;
const JobPlan kPlan{.shape = {kRanks, 1}, .has_bulletins = true};

std::deque<Memory> vectors(std::size_t usual, int odd_rank = -1, std::size_t odd = 0) {
  std::deque<Memory> data;
  for (int rank = 0; rank < kRanks; ++rank) {
    data.emplace_back(words_from(rank, rank == odd_rank ? odd : usual), false);
  }
  return data;
}

TEST(Meetings, NeedNoMessages) {
  TestJob job(kPlan);
  std::deque<Memory> data = vectors(20'000);
  Mixing mixing;
  ASSERT_TRUE(job.run([&](Operation& op) {
    return allreduce(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
  }));
  EXPECT_EQ(data[3].words(), reference_reduction(0, kRanks, 20'000));
  EXPECT_EQ(job.traffic().messages, 0);
}

// Each broadcast has other data, which a note that was overwritten too soon would lose.
TEST(Meetings, KeepTheNotesThatALateRankHasYetToRead) {
  constexpr int kTimes = 300;
  for (const std::size_t count : {1, 13, 700, 4000, 9000}) {
    TestJob job(kPlan);
    std::vector<std::deque<Memory>> data(kRanks);
    job.hold_back(2);
    const TestJob::Program program = [&](Operation& op) {
      std::deque<Memory>& own = data[op.self()];
      own.emplace_back(words_from(op.self() == 0 ? static_cast<int>(own.size()) : 999, count),
                       false);
      return broadcast(op, own.back().buffer(), 0);
    };
    ASSERT_FALSE(job.run(program, kTimes));
    EXPECT_GT(job.operations_finished(0), 0);
    EXPECT_LE(job.operations_finished(0), Bulletin::kCells);
    ASSERT_TRUE(job.release());
    for (int turn = 0; turn < kTimes; ++turn)
      ASSERT_EQ(data[2][turn].words(), words_from(turn, count));
  }
}

TEST(Meetings, OutliveAStrayStoreIntoTheHeadsOfNotes) {
  TestJob job(kPlan);
  std::deque<Memory> data = vectors(100);
  Mixing mixing;
  job.hold_back(2);
  const TestJob::Program program = [&](Operation& op) {
    return allreduce(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
  };
  ASSERT_FALSE(job.run(program));
  for (Bulletin::Cell& cell : job.bulletin(1).cells) std::memset(static_cast<void*>(&cell), 0, 16);
  ASSERT_TRUE(job.release());
  EXPECT_EQ(job.mismatch(2), Mismatch::kNone);
  EXPECT_EQ(data[2].words(), reference_reduction(0, kRanks, 100));
}

// Whatever algorithm each length leads to, nobody waits for ever, and the team can go on.
TEST(Meetings, TellEveryRankOfDifferentLengths) {
  using Reducer = Step (*)(Operation&, View, View, Reduction&);
  const std::vector<std::size_t> counts{0, 1, 13, 500, 8192, 8193, 20'000};
  TestJob pair({.shape = {2, 1}, .has_bulletins = true});
  TestJob five(kPlan);
  Mixing mixing;
  for (const auto& [job, reducer] : {std::pair<TestJob*, Reducer>{&pair, allreduce},
                                     {&five, allreduce},
                                     {&five, scan},
                                     {&five, exclusive_scan}}) {
    for (const std::size_t usual : counts) {
      for (const std::size_t odd : counts) {
        std::deque<Memory> data = vectors(usual, static_cast<int>(odd % job->size()), odd);
        ASSERT_TRUE(job->run([&, reducer = reducer](Operation& op) {
          return reducer(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
        }));
        for (int rank = 0; rank < job->size(); ++rank) {
          ASSERT_EQ(job->mismatch(rank) == Mismatch::kNone, usual == odd) << usual << " " << odd;
        }
      }
    }
  }
}

TEST(Meetings, FailWhereTheRootPostsNothing) {
  TestJob job(kPlan);
  std::deque<Memory> data = vectors(1);
  ASSERT_TRUE(job.run([&](Operation& op) {
    return broadcast(op, data[op.self()].buffer(), op.self() == 4 ? 1 : 0);
  }));
  EXPECT_EQ(job.mismatch(1), Mismatch::kNone);
  EXPECT_NE(job.mismatch(4), Mismatch::kNone);
}

}  // namespace
}  // namespace sluice::collective
