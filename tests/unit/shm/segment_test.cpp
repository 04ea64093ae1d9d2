#include "shm/segment.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace sluice::shm {
namespace {

class SharedSegment : public testing::Test {
 protected:
  // Whether the action wakes a progress thread that was asleep.
  bool wakes_progress_thread(const std::function<void()>& action) {
    board.progress_bell.arm();
    action();
    return !board.progress_bell.ring();
  }

  const Segment segment{Segment::create({.job = {.shape = {.ranks = 2}}}).get()};
  RankBoard& board = segment.board(0);
};

TEST(WideSegment, KeepsAllInboxesInOneStretchThatDoesNotGrowWithTheRanks) {
  for (const std::int32_t ranks : {96, 192, 700}) {
    const Segment segment{Segment::create({.job = {.shape = {.ranks = ranks}}}).get()};
    const auto place = [](const PacketRing& ring) {
      return reinterpret_cast<std::uintptr_t>(&ring);
    };
    EXPECT_LE(place(segment.inbox(ranks - 1)) - place(segment.inbox(0)), 240 * kMiB);
    const auto last = segment.outbox(ranks - 1).reserve(kMaxPayload, 0).value().payload;
    EXPECT_LE(last.data() + segment.ring_bytes(), std::to_address(segment.bytes().end()));
  }
}

TEST(WideSegment, WritersThatWaitForRoomAreTakenInTurn) {
  const Segment segment{Segment::create({.job = {.shape = {.ranks = 130}}}).get()};
  const std::vector<std::int32_t> waiters{63, 64, 100, segment.agent_index(), 2, 10};
  for (const std::int32_t writer : waiters) {
    while (segment.reserve_in_inbox(0, writer, kMaxPayload)) continue;
  }
  std::int32_t last = 10;
  for (const bool waits_again : {true, false}) {
    for (const std::int32_t writer : waiters) {
      ASSERT_EQ(segment.take_inbox_waiter(0, std::exchange(last, writer)), writer);
      if (waits_again) segment.reserve_in_inbox(0, writer, kMaxPayload);
    }
  }
  EXPECT_EQ(segment.take_inbox_waiter(0, last), std::nullopt);
}

TEST_F(SharedSegment, TheFirstCauseStands) {
  EXPECT_FALSE(segment.machine().has_failed());
  segment.declare_failure(1, "first");
  for (const std::int32_t writer : {0, 1, segment.agent_index()}) {
    segment.declare_failure(writer, "later");
  }
  EXPECT_TRUE(segment.machine().has_failed());
  EXPECT_EQ(segment.failure_cause(), "first");
}

TEST_F(SharedSegment, AWriterThatDiesWhileGivingTheCauseStopsNobodyElse) {
  const void* unreadable = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT_DEATH(segment.declare_failure(1, {static_cast<const char*>(unreadable), 100}), "");
  segment.declare_failure(segment.agent_index(), "rank 1 was killed");
  EXPECT_TRUE(segment.machine().has_failed());
  EXPECT_EQ(segment.failure_cause(), "rank 1 was killed");
}

// A thread that arms the doorbell, finds news and returns to the program leaves it so.
TEST_F(SharedSegment, AProgramBellLeftArmedDoesNotSwallowAWakeUp) {
  board.program_bell.arm();
  EXPECT_TRUE(wakes_progress_thread([&] { board.notify(Urgency::kUrgent); }));
  board.program_bell.arm();
  board.has_tasks.store(true);
  EXPECT_TRUE(wakes_progress_thread([&] { board.notify(Urgency::kNormal); }));
}

TEST_F(SharedSegment, TheProgressThreadSleepsOnUnlessItIsNeeded) {
  EXPECT_FALSE(wakes_progress_thread([&] { board.notify(Urgency::kQuiet); }));
  EXPECT_FALSE(wakes_progress_thread([&] { board.notify(Urgency::kNormal); }));
  board.is_in_call.store(true);
  EXPECT_FALSE(wakes_progress_thread([&] { board.notify(Urgency::kUrgent); }));
}

TEST_F(SharedSegment, AWriterThatFindsTheInboxFullIsNotedAndWakesTheOwner) {
  EXPECT_TRUE(wakes_progress_thread([&] {
    while (segment.reserve_in_inbox(0, 1, kMaxPayload)) {
    }
  }));
  EXPECT_TRUE(board.inbox_has_waiters.load());
  EXPECT_EQ(segment.inbox_waiters(0)[0].load(), 1u << 1);
}

// Writer 0 tries again after every packet that the reader takes, and writer 1 only when woken.
TEST_F(SharedSegment, AnEagerWriterCannotKeepABriskReadersInboxFull) {
  segment.agent().watches_inboxes.store(true);
  PacketRing& inbox = segment.inbox(0);
  const auto put = [&](std::int32_t writer, std::size_t bytes) {
    const auto room = segment.reserve_in_inbox(0, writer, bytes);
    if (room) PacketRing::commit(*room, {});
    return room.has_value();
  };
  for (const std::size_t bytes : {std::size_t{0}, std::size_t{200}, 8 * kKiB, kMaxPayload}) {
    while (put(0, bytes)) continue;
    ASSERT_FALSE(put(1, kMaxPayload));
    for (std::uint32_t read = 0; !inbox.is_half_empty(); ++read) {
      ASSERT_LT(read, PacketRing::kCells) << bytes;
      inbox.pop(inbox.front().value());
      while (put(0, bytes)) continue;
    }
    while (segment.take_inbox_waiter(0, 0)) continue;
    EXPECT_TRUE(put(1, kMaxPayload));
  }
}

TEST_F(SharedSegment, AnInboxTakesLittleWhileItsOwnerNearsOverflow) {
  const auto fill = [&] {
    int packets = 0;
    while (segment.reserve_in_inbox(0, 1, kMaxPayload)) ++packets;
    return packets;
  };
  board.nears_overflow.store(true);
  EXPECT_TRUE(wakes_progress_thread([&] { EXPECT_EQ(fill(), 4); }));
  board.nears_overflow.store(false);
  EXPECT_EQ(fill(), PacketRing::kDataBytes / kMaxPayload - 4);
}

TEST_F(SharedSegment, AnAgentThatSeemsAsleepClaimsItsCoreOnlyDuringAStop) {
  segment.machine().agent_runs_on.store(3);
  EXPECT_TRUE(segment.agent_may_wait_for(3));
  segment.machine().agent_asleep.store(true);
  EXPECT_FALSE(segment.agent_may_wait_for(3));
  ++segment.agent().recovery_phase;
  EXPECT_TRUE(segment.agent_may_wait_for(3));
  EXPECT_FALSE(segment.agent_may_wait_for(4));
}

}  // namespace
}  // namespace sluice::shm
