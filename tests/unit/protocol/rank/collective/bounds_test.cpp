// What collectives may cost in messages and memory, and what they do when ranks disagree.
#include <gtest/gtest.h>

#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

// A zeroed buffer for each rank.
class Buffers {
 public:
  Buffers(int ranks, std::size_t bytes) : storage_(ranks, std::vector<std::byte>(bytes)) {}

  Buffer of(int rank) { return {storage_[rank].data(), storage_[rank].size()}; }
  Buffer of(const Operation& op) { return of(op.self()); }
  std::vector<Blocks> as_blocks() {
    std::vector<Blocks> blocks;
    const int ranks = static_cast<int>(storage_.size());
    blocks.reserve(ranks);
    for (int rank = 0; rank < ranks; ++rank) blocks.emplace_back(of(rank), ranks);
    return blocks;
  }

 private:
  std::vector<std::vector<std::byte>> storage_;
};

TEST(CollectiveBounds, NobodyLeavesABarrierBeforeAllHaveEntered) {
  for (const JobShape& shape : {JobShape{2, 1}, {11, 1}, {23, 1}, {23, 4}, {23, 23}}) {
    for (int late = 0; late < shape.ranks; ++late) {
      TestJob job({shape});
      job.hold_back(late);
      EXPECT_FALSE(job.run(barrier));
      for (int rank = 0; rank < shape.ranks; ++rank) EXPECT_EQ(job.operations_finished(rank), 0);
    }
  }
}

// The rows' first ranks each tell all others, where a root would take two more crossings.
TEST(CollectiveBounds, AShortAllreduceTakesTwoMessagesForEachRankAndOneForEachPairOfRows) {
  for (const auto& [shape, rows] : {std::pair{JobShape{512, 64}, 8U}, {{4096, 1000}, 32U}}) {
    TestJob job({shape});
    Buffers data(shape.ranks, kWord);
    Mixing mixing;
    ASSERT_TRUE(
        job.run([&](Operation& op) { return allreduce(op, data.of(op), data.of(op), mixing); }));
    EXPECT_EQ(job.traffic().messages, 2 * (shape.ranks - rows) + rows * (rows - 1));
    EXPECT_EQ(job.traffic().messages_between_machines,
              2 * (shape.nodes - rows) + rows * (rows - 1));
  }
}

TEST(CollectiveBounds, SmallBlocksOfAnAlltoallAreBundledEvenIfTheyExceedASegment) {
  constexpr int kRanks = 128;
  constexpr std::size_t kSegment = 4 * kKiB;
  TestJob job({{kRanks, 8}, {.segment_bytes = kSegment}});
  Buffers data(kRanks, 3 * kSegment);
  const std::vector<Blocks> blocks = data.as_blocks();
  ASSERT_TRUE(
      job.run([&](Operation& op) { return alltoall(op, blocks[op.self()], blocks[op.self()]); }));
  EXPECT_EQ(job.traffic().messages, 3U * 7 * kRanks);
  EXPECT_LE(job.peak_scratch_bytes(), 4 * kSegment);
}

TEST(CollectiveBounds, MediumBlocksOfAnAlltoallCrossBetweenMachinesOnceAndInBundles) {
  constexpr JobShape kShape{256, 16};
  constexpr std::size_t kBlock = 512;
  constexpr std::size_t kSegment = 64 * kKiB;
  TestJob job({kShape, {.segment_bytes = kSegment}});
  Buffers data(kShape.ranks, kShape.ranks * kBlock);
  const std::vector<Blocks> blocks = data.as_blocks();
  ASSERT_TRUE(
      job.run([&](Operation& op) { return alltoall(op, blocks[op.self()], blocks[op.self()]); }));
  constexpr std::size_t kComparingLengths = 2 * kShape.nodes + 4;
  EXPECT_LE(job.traffic().messages_between_machines, 256 * 15 + kComparingLengths);
  EXPECT_LE(std::ranges::max(job.traffic().bytes_into_machine), 16 * 240 * kBlock + kKiB);
  EXPECT_LE(job.peak_scratch_bytes(), 2 * kSegment);
}

TEST(CollectiveBounds, AShortAllreduceOnFourMachinesSendsOneMessageFromEachToEach) {
  for (const JobShape& shape : {JobShape{32, 4}, {13, 4}, {9, 3}}) {
    TestJob job({shape});
    Buffers data(shape.ranks, kWord);
    Mixing mixing;
    ASSERT_TRUE(
        job.run([&](Operation& op) { return allreduce(op, data.of(op), data.of(op), mixing); }));
    EXPECT_EQ(job.traffic().messages_between_machines, shape.nodes * (shape.nodes - 1U));
  }
}

TEST(CollectiveBounds, AShortReduceScatterAmongWideSitesTakesAsFewMessagesAsABarrier) {
  TestJob job({.shape = {30, 5}});
  ASSERT_TRUE(job.run(barrier));
  const std::uint64_t messages = job.traffic().messages;
  Buffers data(30, 30 * kWord);
  const Partition shares(kWord);
  Mixing mixing;
  ASSERT_TRUE(job.run([&](Operation& op) {
    return reduce_scatter(op, data.of(op), View(data.of(op)).part(0, kWord), shares, mixing);
  }));
  EXPECT_EQ(job.traffic().messages, messages);
}

TEST(CollectiveBounds, LongMessagesEnterEachMachineAsSeldomAsPossible) {
  TestJob job({.shape = {32, 4}});
  Buffers data(32, kMiB);
  const std::vector<Blocks> blocks = data.as_blocks();
  const auto most_into_a_machine = [&](const TestJob::Program& program) {
    EXPECT_TRUE(job.run(program));
    return std::ranges::max(job.traffic().bytes_into_machine);
  };
  Mixing mixing;
  EXPECT_EQ(most_into_a_machine([&](Operation& op) { return broadcast(op, data.of(op), 13); }),
            kMiB);
  EXPECT_EQ(most_into_a_machine([&](Operation& op) {
              return allgather(op, blocks[op.self()].block(op.self()), blocks[op.self()]);
            }),
            kMiB * 3 / 4);
  EXPECT_EQ(most_into_a_machine(
                [&](Operation& op) { return allreduce(op, data.of(op), data.of(op), mixing); }),
            2 * kMiB * 3 / 4);
}

TEST(CollectiveBounds, ScratchSpaceDoesNotGrowWithTheData) {
  TestJob job({.shape = {3, 2}});
  Buffers data(3, 12 * kMiB);
  const std::vector<Blocks> blocks = data.as_blocks();
  Mixing mixing;
  ASSERT_TRUE(
      job.run([&](Operation& op) { return reduce(op, data.of(op), data.of(op), mixing, 1); }));
  ASSERT_TRUE(job.run([&](Operation& op) { return scan(op, data.of(op), data.of(op), mixing); }));
  ASSERT_TRUE(
      job.run([&](Operation& op) { return alltoall(op, blocks[op.self()], blocks[op.self()]); }));
  EXPECT_LE(job.peak_scratch_bytes(), 2 * kMiB);
}

TEST(CollectiveBounds, ALargeGatherNeitherFloodsItsRootNorKeepsARequestForEachRank) {
  constexpr int kRanks = 1024;
  TestJob job({.shape = {kRanks, 128}});
  Buffers own(kRanks, 4 * kKiB);
  Buffers all(1, kRanks * 4 * kKiB);
  const Blocks blocks(all.of(0), kRanks);
  ASSERT_TRUE(job.run([&](Operation& op) { return gather(op, own.of(op), blocks, 0, true); }));
  EXPECT_LT(job.peak_pool_bytes(), 4 * kKiB);
  EXPECT_LE(job.peak_scratch_bytes(), 128 * kKiB);
}

TEST(CollectiveBounds, NobodyRunsFarAheadOfASlowRank) {
  TestJob job({.shape = {6, 2}, .pool_bytes = 4 * kMiB});
  Buffers data(6, kWord);
  job.hold_back(5);
  EXPECT_FALSE(job.run([&](Operation& op) { return broadcast(op, data.of(op), 0); }, 1000));
  EXPECT_GT(job.operations_finished(0), 0);
  EXPECT_LE(job.operations_finished(0), static_cast<int>(Tuning().run_ahead));
}

TEST(CollectiveMismatch, ReachesEveryRankWhoseDataCameThroughTheWrongOne) {
  for (const std::size_t bytes_at_rank_4 : {8, 24}) {
    TestJob job({.shape = {8, 2}});
    Buffers data(8, 24);
    ASSERT_TRUE(job.run([&](Operation& op) {
      return broadcast(op, View(data.of(op)).part(0, op.self() >= 4 ? bytes_at_rank_4 : 16), 0);
    }));
    EXPECT_EQ(job.mismatch(3), Mismatch::kNone);
    EXPECT_EQ(job.mismatch(4), bytes_at_rank_4 < 16 ? Mismatch::kTooLong : Mismatch::kTooShort);
    EXPECT_EQ(job.mismatch(7), Mismatch::kTooShort);
    ASSERT_TRUE(job.run(barrier));
    EXPECT_EQ(job.mismatch(4), Mismatch::kNone);
  }
}

TEST(CollectiveMismatch, IsSeenWhenLengthsDifferByWholePieces) {
  const std::size_t piece = Tuning().fan_out_bytes;
  TestJob job({.shape = {2, 1}});
  Buffers data(2, 2 * piece);
  static_cast<void>(job.run([&](Operation& op) {
    return broadcast(op, View(data.of(op)).part(0, op.self() == 0 ? 2 * piece : piece), 0);
  }));
  EXPECT_EQ(job.mismatch(1), Mismatch::kTooLong);
}

}  // namespace
}  // namespace sluice::collective
