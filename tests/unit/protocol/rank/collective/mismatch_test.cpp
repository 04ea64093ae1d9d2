// When one rank's lengths are wrong, no rank succeeds with missing or wrong data.
#include <gtest/gtest.h>

#include <numeric>

#include "protocol/rank/collective/inter.h"
#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

// Every rank has two words for each of its peers, but rank 0 has room for one only.
class ShortOfRoomAtRankZero {
 public:
  ShortOfRoomAtRankZero(int ranks, int peers) {
    for (int rank = 0; rank < ranks; ++rank) {
      sent_.emplace_back(Words(2UL * peers, 1), false);
      received_.emplace_back(Words(2UL * peers, 0), false);
      std::vector<Buffer> from;
      std::vector<Buffer> into;
      for (int peer = 0; peer < peers; ++peer) {
        from.push_back(sent_.back().part(2UL * peer, 2));
        into.push_back(received_.back().part(2UL * peer, rank == 0 ? 1 : 2));
      }
      inputs.emplace_back(from);
      outputs.emplace_back(into);
    }
  }

  void expect_only_rank_zero_to_suffer(const TestJob& job) {
    EXPECT_EQ(job.mismatch(0), Mismatch::kTooLong);
    for (int rank = 1; rank < job.size(); ++rank) {
      EXPECT_EQ(job.mismatch(rank), Mismatch::kNone);
      EXPECT_EQ(received_[rank].words(), sent_[rank].words());
    }
  }

  std::deque<Blocks> inputs;
  std::deque<Blocks> outputs;

 private:
  std::deque<Memory> sent_;
  std::deque<Memory> received_;
};

constexpr int kRanks = 8;
// With so narrow a window, a rank still has blocks to send when it finds the mismatch.
const Tuning kNarrow{.window = 1};

TEST(TruncatedBlock, LeavesTheOthersOfAnAlltoallWhole) {
  TestJob job({{kRanks, 2}, kNarrow});
  ShortOfRoomAtRankZero data(kRanks, kRanks);
  ASSERT_TRUE(job.run([&](Operation& op) {
    return alltoall(op, data.inputs[op.self()], data.outputs[op.self()]);
  }));
  data.expect_only_rank_zero_to_suffer(job);
}

TEST(TruncatedBlock, LeavesTheOthersOfAMeetingWhole) {
  for (const std::size_t dealt_bytes : {kWord, 2 * kWord}) {
    TestJob job(
        {.shape = {kRanks, 1}, .tuning = {.dealt_bytes = dealt_bytes}, .has_bulletins = true});
    ShortOfRoomAtRankZero data(kRanks, kRanks);
    ASSERT_TRUE(job.run([&](Operation& op) {
      return alltoall(op, data.inputs[op.self()], data.outputs[op.self()]);
    }));
    data.expect_only_rank_zero_to_suffer(job);
  }
}

TEST(TruncatedBlock, LeavesTheOtherSideWhole) {
  TestJob job({.shape = {kRanks, 2}, .tuning = kNarrow, .boundary = kRanks / 2});
  ShortOfRoomAtRankZero data(kRanks, kRanks / 2);
  ASSERT_TRUE(job.run([&](Operation& op) {
    return inter::alltoall(op, data.inputs[op.self()], data.outputs[op.self()]);
  }));
  data.expect_only_rank_zero_to_suffer(job);
}

TEST(TruncatedBlock, LeavesTheNeighboursWhole) {
  TestJob job({{kRanks, 2}, kNarrow});
  ShortOfRoomAtRankZero data(kRanks, kRanks);
  std::vector<int> ranks(kRanks);
  std::iota(ranks.begin(), ranks.end(), 0);
  const auto all = Neighbourhood::in_order(ranks);
  std::deque<Neighbourhood> around;
  for (const int rank : ranks) around.emplace_back(rank, kRanks, all, all);
  ASSERT_TRUE(job.run([&](Operation& op) {
    const int self = op.self();
    return neighbour_alltoall(op, around[self], data.inputs[self], data.outputs[self]);
  }));
  data.expect_only_rank_zero_to_suffer(job);
}

using Reducer = Step (*)(Operation&, View, View, Reduction&);

// Each rank in turn has another length than the rest.
void expect_to_notice(Reducer reducer, JobShape shape, std::size_t usual, std::size_t odd,
                      bool all_must = false) {
  const Tuning small{.short_bytes = kWord, .segment_bytes = 16 * kWord, .slice_bytes = 2 * kWord};
  for (int odd_rank = 0; odd_rank < shape.ranks; ++odd_rank) {
    SCOPED_TRACE(testing::Message() << "rank " << odd_rank << " of " << shape.ranks << " has "
                                    << odd << " words for " << usual);
    TestJob job({shape, small});
    std::deque<Memory> data;
    for (int rank = 0; rank < shape.ranks; ++rank) {
      data.emplace_back(words_from(rank, rank == odd_rank ? odd : usual), false);
    }
    Mixing mixing;
    ASSERT_TRUE(job.run([&](Operation& op) {
      return reducer(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing);
    }));
    for (int rank = 0; rank < shape.ranks; ++rank) {
      if (job.mismatch(rank) != Mismatch::kNone) continue;
      ASSERT_FALSE(all_must) << rank;
      // Only an allreduce may let a rank go, which then has all that it asked for.
      ASSERT_EQ(data[rank].words(), reference_reduction(0, shape.ranks, std::min(usual, odd)));
    }
  }
}

TEST(DifferentLengths, AreNoticedWhereverTheSegmentsEnd) {
  const Reducer reduce_to_first = [](Operation& op, View in, View out, Reduction& reduction) {
    return reduce(op, in, out, reduction, 0);
  };
  for (const Reducer reducer : {reduce_to_first, allreduce, scan, exclusive_scan}) {
    for (const JobShape& shape : {JobShape{2, 1}, {7, 3}, {8, 2}}) {
      for (const std::size_t usual : {16, 17, 32, 35, 48}) {
        for (const std::size_t odd : {16, 17, 32, 35, 48}) {
          if (usual != odd) expect_to_notice(reducer, shape, usual, odd);
        }
      }
    }
  }
}

// The others may wait, but by default the root's error ends the job.
TEST(DifferentLengths, AreNoticedByTheRootOfAReductionWhateverAlgorithmsTheyChoose) {
  constexpr JobShape kShape{10, 5};
  for (int trial = 0; trial < 2 * kShape.ranks * kShape.ranks; ++trial) {
    const int root = trial / 2 % kShape.ranks;
    const int odd_rank = trial / 2 / kShape.ranks;
    TestJob job({kShape, {.short_bytes = kWord}});
    std::deque<Memory> data;
    for (int rank = 0; rank < kShape.ranks; ++rank) {
      data.emplace_back(Words((rank == odd_rank) == (trial % 2 == 0) ? 1 : 100), false);
    }
    Mixing mixing;
    static_cast<void>(job.run([&](Operation& op) {
      return reduce(op, data[op.self()].buffer(), data[op.self()].buffer(), mixing, root);
    }));
    ASSERT_EQ(job.operations_finished(root), 1) << trial;
    EXPECT_NE(job.mismatch(root), Mismatch::kNone);
  }
}

// Up to 2 words go by sites in one round, and up to 6 in several. More go directly.
TEST(DifferentLengths, AreNoticedByEveryRankOfAnAlltoallThatMayGoBySites) {
  constexpr JobShape kShape{17, 5};
  const Tuning tuning{.segment_bytes = 96 * kWord, .bundled_alltoall_bytes = kWord, .window = 2};
  const auto expect_all_to_notice = [&](int odd_rank, std::size_t usual, std::size_t odd_input,
                                        std::size_t odd_output) {
    SCOPED_TRACE(testing::Message() << "rank " << odd_rank << " sends " << odd_input
                                    << " words and expects " << odd_output << " for " << usual);
    std::deque<Memory> memory;
    std::deque<Blocks> blocks;
    for (int rank = 0; rank < kShape.ranks; ++rank) {
      for (const std::size_t odd : {odd_input, odd_output}) {
        memory.emplace_back(Words(kShape.ranks * (rank == odd_rank ? odd : usual)), false);
        blocks.emplace_back(memory.back().buffer(), kShape.ranks);
      }
    }
    TestJob job({kShape, tuning});
    ASSERT_TRUE(job.run([&](Operation& op) {
      return alltoall(op, blocks[2UL * op.self()], blocks[2UL * op.self() + 1]);
    }));
    for (int rank = 0; rank < kShape.ranks; ++rank) EXPECT_NE(job.mismatch(rank), Mismatch::kNone);
  };
  for (int odd_rank = 0; odd_rank < kShape.ranks; ++odd_rank) {
    for (const std::size_t usual : {2, 3, 6, 7}) {
      for (const std::size_t odd : {2, 3, 6, 7}) {
        if (odd == usual) continue;
        expect_all_to_notice(odd_rank, usual, odd, odd);
        expect_all_to_notice(odd_rank, usual, odd, usual);
        expect_all_to_notice(odd_rank, usual, usual, odd);
      }
    }
  }
}

TEST(DifferentLengths, AreNoticedByEveryRankOfAReduceScatterAmongFewSites) {
  const Tuning small{.segment_bytes = 4 * kRanks * kWord};
  for (const std::size_t usual : {0, 1, 3, 4, 5, 9}) {
    for (const std::size_t odd : {0, 1, 3, 4, 5, 9}) {
      TestJob job({{kRanks, 4}, small});
      std::deque<Memory> data;
      std::deque<Partition> shares;
      for (int rank = 0; rank < kRanks; ++rank) {
        const std::size_t count = rank == 5 ? odd : usual;
        data.emplace_back(words_from(rank, kRanks * count), false);
        shares.emplace_back(count * kWord);
      }
      Mixing mixing;
      ASSERT_TRUE(job.run([&](Operation& op) {
        const View all = data[op.self()].buffer();
        return reduce_scatter(op, all, all.part(0, all.bytes() / kRanks), shares[op.self()],
                              mixing);
      }));
      for (int rank = 0; rank < kRanks; ++rank) {
        EXPECT_EQ(job.mismatch(rank) == Mismatch::kNone, usual == odd) << usual << " " << odd;
      }
    }
  }
}

// No stamp helps here. One rank moves a word between the last two shares, or adds one to the last.
TEST(DifferentShares, AreNoticedByEveryRankOfASmallTeam) {
  for (const JobShape& shape : {JobShape{3, 2}, {7, 7}, {8, 4}, {13, 5}}) {
    for (int trial = 0; trial < 2 * shape.ranks; ++trial) {
      const bool is_longer = trial % 2 == 0;
      TestJob job({shape, {.short_bytes = kWord, .segment_bytes = 4 * kWord * shape.ranks}});
      std::deque<Memory> data;
      std::deque<Partition> shares;
      for (int rank = 0; rank < shape.ranks; ++rank) {
        std::vector<std::uint64_t> offsets;
        for (int share = 0; share <= shape.ranks; ++share) offsets.push_back(9 * kWord * share);
        if (rank == trial / 2) offsets[shape.ranks - !is_longer] += kWord;
        data.emplace_back(words_from(rank, offsets.back() / kWord), false);
        shares.emplace_back(offsets);
      }
      Mixing mixing;
      ASSERT_TRUE(job.run([&](Operation& op) {
        const View all = data[op.self()].buffer();
        const Partition& own = shares[op.self()];
        return reduce_scatter(op, all, all.part(0, own.bytes(op.self())), own, mixing);
      }));
      for (int rank = 0; rank < shape.ranks; ++rank) {
        EXPECT_NE(job.mismatch(rank), Mismatch::kNone);
        EXPECT_TRUE(is_longer || job.mismatch(rank) != Mismatch::kTooLong);
      }
    }
  }
}

// With 17 ranks, the lengths are compared before the data moves.
TEST(DifferentLengths, AreNoticedByEveryRankOfAShortScan) {
  for (const Reducer reducer : {scan, exclusive_scan}) {
    for (int ranks = 2; ranks <= 18; ++ranks) {
      for (const auto& [usual, odd] : {std::pair{0, 1}, {1, 0}, {1, 2}, {3, 8}, {8, 9}, {9, 2}}) {
        expect_to_notice(reducer, {ranks, 1}, usual, odd, /*all_must=*/true);
      }
    }
  }
}

}  // namespace
}  // namespace sluice::collective
