#include "protocol/rank/onesided/server.h"

#include "../channel/scripted_endpoint.h"

namespace sluice::onesided {
namespace {

// Its window is the middle third of `memory`.
class WindowServer : public testing::ScriptedEndpoint {
 protected:
  WindowServer() {
    EXPECT_TRUE(
        server_.open(kWindow, reinterpret_cast<std::uintptr_t>(&memory[4]), lock_).add(0, 4));
    server_.advance();
  }

  void put(const Runs& runs, std::string_view data, WindowId window = kWindow) {
    std::array<std::byte, 100> room{};
    Cursor batch(room);
    batch.write(BatchHeader{window, 0});
    batch.write(Command{.runs = 1, .action = {Change::kReplace}, .bytes = runs.bytes * runs.count});
    batch.write(runs);
    for (const char letter : data) batch.write(letter);
    const std::size_t bytes = batch.used().bytes;
    endpoint.on_packet({.kind = PacketKind::kMessage,
                        .flags = kCollectiveLane,
                        .source = kPeer,
                        .context = kWindowContext,
                        .sequence = sequence_,
                        .ack = sequence_,
                        .amount = bytes},
                       {room.data(), bytes});
    ++sequence_;
    server_.advance();
  }

  static constexpr WindowId kWindow = 4;
  std::string memory = "............";

 private:
  LockWord lock_;
  Server server_{endpoint, {}, nullptr, nullptr};
  std::uint32_t sequence_ = kFirst;
};

TEST_F(WindowServer, RefusesAllOfACommandThatLeavesTheWindow) {
  put({3, 2, 1, 0}, "ab");
  put({0, 1, 2, 4}, "ab");
  put({0, 1, 2, -1}, "ab");
  put({UINT64_MAX, 2, 1, 0}, "ab");
  put({0, 2, 2, -1}, "abcd");
  EXPECT_EQ(memory, "............");
  put({3, 1, 2, -3}, "ab");
  EXPECT_EQ(memory, "....b..a....");
}

TEST_F(WindowServer, ABatchThatLacksItsDataIsAViolation) {
  EXPECT_THROW(put({0, 4, 1, 0}, "ab"), ProtocolViolation);
}

TEST_F(WindowServer, RunsWhoseSizeWrapsAroundAreAViolation) {
  EXPECT_THROW(put({0, 2, (std::uint64_t{1} << 63) + 1, 0}, "ab"), ProtocolViolation);
}

TEST_F(WindowServer, ABatchForAnotherWindowIsAViolation) {
  EXPECT_THROW(put({0, 2, 1, 0}, "ab", kWindow + 2), ProtocolViolation);
}

TEST(ReadersPauses, GrowWithTheWritersWaitAndTakeUnderAQuarterOfIt) {
  constexpr Duration kStep = std::chrono::milliseconds(1);
  Duration paused{}, pause{}, longest{};
  for (Duration wait = kStep; wait < std::chrono::minutes(10); wait += kStep) {
    pause = readers_must_pause(wait) ? pause + kStep : Duration{};
    paused += std::min(pause, kStep);
    longest = std::max(longest, pause);
    if (wait < 100 * kStep) continue;
    ASSERT_LE(paused, wait / 4);
    ASSERT_GE(longest + kStep, wait / 17);
  }
}

TEST(LockWord, NewReadersJoinTheQueueAndTheLastHolderPassesTheLockOn) {
  LockWord lock;
  ASSERT_TRUE(lock.try_lock(LockKind::kShared));
  lock.show_queue(true);
  EXPECT_FALSE(lock.try_lock_for_queue(LockKind::kExclusive));
  EXPECT_FALSE(lock.try_lock(LockKind::kShared));
  EXPECT_TRUE(lock.try_lock_for_queue(LockKind::kShared));
  EXPECT_FALSE(lock.unlock(LockKind::kShared));
  EXPECT_TRUE(lock.unlock(LockKind::kShared));
  EXPECT_TRUE(lock.try_lock_for_queue(LockKind::kExclusive));
  EXPECT_FALSE(lock.try_lock_for_queue(LockKind::kShared));
}

}  // namespace
}  // namespace sluice::onesided
