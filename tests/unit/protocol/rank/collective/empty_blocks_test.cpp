// An uneven alltoall in which each rank has a word for the next, and nothing for the others.
#include <gtest/gtest.h>

#include "test_data.h"
#include "test_job.h"

namespace sluice::collective {
namespace {

class SparseAlltoall : public testing::Test {
 protected:
  static constexpr int kRanks = 200;
  static constexpr int kSender = 7;
  static constexpr int kReceiver = 100;

  // The arguments are the words of the block from kSender to kReceiver, as each of them has it.
  void run(std::size_t sent, std::size_t expected) {
    std::deque<Memory> memory;
    std::deque<Blocks> blocks;
    for (int rank = 0; rank < kRanks; ++rank) {
      Memory& own = memory.emplace_back(words_from(rank, 3), false);
      std::vector<Buffer> from(kRanks);
      std::vector<Buffer> into(kRanks);
      from[(rank + 1) % kRanks] = own.part(0, 1);
      into[(rank + kRanks - 1) % kRanks] = own.part(1, 1);
      if (rank == kSender) from[kReceiver] = own.part(0, sent);
      if (rank == kReceiver) into[kSender] = own.part(2, expected);
      blocks.emplace_back(from);
      blocks.emplace_back(into);
    }
    ASSERT_TRUE(job.run([&](Operation& op) {
      return alltoall(op, blocks[2UL * op.self()], blocks[2UL * op.self() + 1]);
    }));
    for (int rank = 0; rank < kRanks; ++rank) {
      EXPECT_EQ(memory[(rank + 1) % kRanks].words()[1], words_from(rank, 3)[0]);
      const bool has_lost_data = rank == kReceiver && sent > expected;
      EXPECT_EQ(job.mismatch(rank), has_lost_data ? Mismatch::kTooLong : Mismatch::kNone);
    }
  }

  TestJob job{{.shape = {kRanks, 8}}};
};

TEST_F(SparseAlltoall, TakesAFewMessagesForEachRank) {
  run(0, 0);
  EXPECT_LE(job.traffic().messages, 4U * kRanks);
}

TEST_F(SparseAlltoall, TellsARankThatHadNoRoomForABlock) { run(1, 0); }

TEST_F(SparseAlltoall, LetsARankAllowForABlockThatDoesNotCome) { run(0, 1); }

}  // namespace
}  // namespace sluice::collective
