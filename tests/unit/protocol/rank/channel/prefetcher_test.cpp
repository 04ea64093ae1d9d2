// A collector's long messages, with round trips counted in place of time.
#include <gtest/gtest.h>

#include <bit>
#include <deque>
#include <map>

#include "side.h"

namespace sluice::testing {
namespace {

constexpr std::size_t kLong = 100 * kKiB;

class Collector : public ::testing::Test {
 protected:
  void start_job(RankId senders, std::size_t pool_bytes) {
    senders_ = senders;
    sides_.emplace_back(0, senders + 1, pool_bytes);
    for (RankId rank = 1; rank <= senders; ++rank)
      sides_.emplace_back(rank, senders + 1, kSmallestPool, 8 * kMiB);
    sent_.resize(senders + 1);
  }

  SendRequest& send(RankId sender, std::size_t bytes, SendMode mode = SendMode::kBlocking,
                    RankId destination = 0) {
    std::vector<std::byte>& data = sent_[sender].emplace_back(bytes);
    for (std::size_t at = 0; at < bytes; at += 61) data[at] = std::byte(at + sends_.size());
    sends_.push_back({.destination = destination, .data = {data.data(), bytes}, .mode = mode});
    sides_[sender].endpoint.start(sends_.back());
    return sends_.back();
  }
  void send_from_all(int each, std::size_t bytes, SendMode mode = SendMode::kBlocking) {
    for (RankId sender = 1; sender <= senders_; ++sender) {
      for (int i = 0; i < each; ++i) send(sender, bytes, mode);
    }
  }

  void round_trip() {
    ++round_trips;
    for (Side& side : sides_) {
      if (&side != stalled) side.pass_on([&](RankId other) -> Side& { return sides_[other]; });
    }
    sides_[0].endpoint.pump();
  }

  // It must get its sender's oldest message, or as much of that as fits.
  void receive(RankId source = kAnySource, std::size_t room = 2 * kMiB) {
    std::vector<std::byte> buffer(room);
    ReceiveRequest request{.pattern = {.source = source}, .buffer = {buffer.data(), room}};
    sides_[0].endpoint.start(request);
    sides_[0].endpoint.pump();
    for (int tries = 0; !request.done && tries < 10; ++tries) round_trip();
    SLUICE_CHECK(request.done);
    const std::vector<std::byte>& data =
        sent_[request.matched.source][received_[request.matched.source]++];
    EXPECT_EQ(request.matched.bytes, data.size());
    EXPECT_EQ(std::memcmp(buffer.data(), data.data(), std::min(room, data.size())), 0);
  }
  void receive_all(int each) {
    for (int i = 0; i < each * senders_; ++i) receive();
  }

  void invite_senders() {
    send_from_all(1, kLong);
    receive_all(1);
    round_trip();
    round_trips = 0;
  }
  RankCounters counters() const { return sides_[0].endpoint.counters(); }

  int round_trips = 0;
  const Side* stalled = nullptr;
  RankId senders_ = 0;
  std::deque<Side> sides_;

 private:
  std::vector<std::deque<std::vector<std::byte>>> sent_;
  std::map<RankId, std::size_t> received_;
  std::deque<SendRequest> sends_;
};

TEST_F(Collector, ABurstOfLongMessagesSharesItsRoundTrips) {
  start_job(8, 16 * kMiB);
  send_from_all(10, kLong);
  receive_all(10);
  EXPECT_LE(round_trips, 2);
  EXPECT_EQ(counters().bytes_resent, 0);
}

TEST_F(Collector, SoDoesOneThatIsReceivedByRankAndExceedsThePool) {
  start_job(40, 4 * kMiB);
  send_from_all(4, kLong);
  for (RankId sender = 1; sender <= senders_; ++sender) {
    for (int i = 0; i < 4; ++i) receive(sender);
  }
  EXPECT_LE(round_trips, 16);
}

TEST_F(Collector, AnInvitedSenderWaitsForNothingAtAnySize) {
  start_job(4, 16 * kMiB);
  invite_senders();
  for (const std::size_t bytes :
       {kMaxPayload + 1, 2 * kMaxPayload - 8, 2 * kMaxPayload, kMiB, kMiB + 1}) {
    round_trip();  // for the release of the last copy
    EXPECT_TRUE(send(1, bytes).done);
    send(1, 8);
    round_trips = 0;
    receive();
    receive();
    EXPECT_EQ(round_trips, 1) << bytes;
  }
}

TEST_F(Collector, ASynchronousSendStillWaitsForItsReceive) {
  start_job(4, 16 * kMiB);
  invite_senders();
  const SendRequest& synchronous = send(1, kLong, SendMode::kSynchronous);
  for (int i = 0; i < 3; ++i) round_trip();
  EXPECT_FALSE(synchronous.done);
  round_trips = 0;
  receive();
  EXPECT_EQ(round_trips, 0);
  round_trip();
  EXPECT_TRUE(synchronous.done);
}

TEST_F(Collector, AShortBufferGetsTheStartOfUnaskedData) {
  start_job(4, 16 * kMiB);
  invite_senders();
  for (const std::size_t room : {std::size_t{1}, 20 * kKiB, kLong - 1}) {
    send(1, kLong);
    receive(kAnySource, room);
  }
}

TEST_F(Collector, PinnedAndCopiedPiecesMakeOneMessage) {
  start_job(4, 16 * kMiB);
  invite_senders();
  constexpr std::size_t kBytes = 4 * kMaxPayload + 100;
  for (unsigned choice = 0; choice < 32; ++choice) {
    for (const std::size_t room : {kBytes, kBytes - 200, kMaxPayload + 1, kMaxPayload}) {
      sides_[0].may_pin = [choice, piece = 0]() mutable { return (choice >> piece++ & 1) != 0; };
      send(1, kBytes);
      round_trip();
      EXPECT_EQ(sides_[0].pinned.size(), std::popcount(choice));
      receive(kAnySource, room);
      EXPECT_TRUE(sides_[0].pinned.empty());
    }
  }
}

TEST_F(Collector, OnlyASenderThatWaitsIsWokenForItsRelease) {
  start_job(4, 16 * kMiB);
  invite_senders();
  const int before = sides_[0].quiet_packets;
  send(1, kLong, SendMode::kSynchronous);
  receive();
  EXPECT_EQ(sides_[0].quiet_packets, before);
  send(1, kLong);
  receive();
  EXPECT_EQ(sides_[0].quiet_packets, before + 1);
}

TEST_F(Collector, FetchingGoesOnWhileUnaskedDataFillsMostOfThePool) {
  start_job(8, 8 * kMiB);
  for (RankId sender = 2; sender <= 8; ++sender) send(sender, kLong);
  for (RankId sender = 2; sender <= 8; ++sender) receive();
  round_trip();
  for (int i = 0; i < 15; ++i) send(1, kLong, SendMode::kNonblocking);  // it was never invited
  for (int i = 0; i < 50; ++i) send(8, kLong, SendMode::kNonblocking);
  round_trips = 0;
  for (int i = 0; i < 65; ++i) receive();
  EXPECT_LE(round_trips, 4);
}

TEST_F(Collector, DataGivesWayToMessagesThatNeedThePool) {
  start_job(4, 4 * kMiB);
  invite_senders();
  send_from_all(8, kLong);
  round_trip();
  send_from_all(100, 8 * kKiB);
  round_trip();
  EXPECT_EQ(counters().messages_rejected, 0);
  EXPECT_GT(counters().bytes_resent, 2 * kMiB);
  receive_all(108);
}

TEST_F(Collector, SendersWhoseDataFoundNoRoomAskFirstForAWhile) {
  start_job(4, 2 * kMiB);
  invite_senders();
  const auto waste_of_a_late_step = [&] {
    const std::uint64_t before = counters().bytes_resent;
    send_from_all(10, kLong);
    round_trip();
    receive_all(10);
    round_trip();
    return counters().bytes_resent - before;
  };
  EXPECT_GT(waste_of_a_late_step(), kMiB);
  EXPECT_EQ(waste_of_a_late_step(), 0);
}

TEST_F(Collector, AMessageCanBeCancelledAfterItsDataHasCome) {
  start_job(4, 16 * kMiB);
  invite_senders();
  SendRequest& cancelled = send(1, kLong);
  round_trip();
  sides_[1].endpoint.cancel(cancelled);
  for (int i = 0; i < 4; ++i) round_trip();
  EXPECT_TRUE(cancelled.done && cancelled.cancelled);
  EXPECT_FALSE(sides_[0].endpoint.probe({}));
}

// Nothing is passed on, so each send that is done has a copy.
TEST_F(Collector, AllCopiesFitTheSendLimitAndLeaveThreeQuartersToBlockingSends) {
  constexpr std::size_t kLimit = 8 * kMiB, kShort = 60'000;
  const auto room_for = [](std::size_t bytes) {
    return SlotArena::slots_for(bytes) * SlotArena::kFootprint;
  };
  start_job(4, 16 * kMiB);
  invite_senders();
  const std::array<std::size_t, 4> long_sizes{0, kMaxPayload + 1, kLong, kMiB};
  for (RankId sender = 1; sender <= 4; ++sender) {
    const std::size_t bytes = long_sizes[sender - 1];
    std::size_t of_long = 0, of_short = 0;
    while (bytes > 0 && send(sender, bytes).done) of_long += room_for(bytes);
    while (send(sender, kShort).done) of_short += room_for(kShort);
    EXPECT_EQ(of_long > 0, bytes > 0);
    EXPECT_LE(of_long, kLimit / 4);
    EXPECT_LE(of_long + of_short, kLimit) << bytes;
    EXPECT_GT(of_long + of_short + room_for(kShort), kLimit) << bytes;
    EXPECT_EQ(sides_[sender].endpoint.counters().send_copy_peak_bytes, of_long + of_short);
  }
}

TEST_F(Collector, ASendThatWaitsForTheRoomOfALongCopyLooksForItsRelease) {
  start_job(4, 16 * kMiB);
  invite_senders();
  ASSERT_TRUE(send(1, kLong).done);
  while (send(1, 60'000).done) {
  }
  sides_[1].endpoint.pump();
  EXPECT_NE(sides_[1].endpoint.deadline(), kNever);
}

TEST_F(Collector, ARankThatSendsAsMuchInvitesNobody) {
  start_job(4, 16 * kMiB);
  for (int halo = 0; halo < 4; ++halo) send(0, kLong, SendMode::kNonblocking, 1);
  invite_senders();
  EXPECT_FALSE(send(1, kLong).done);
}

TEST_F(Collector, SendersOfVeryLongMessagesAreNotInvited) {
  start_job(4, 16 * kMiB);
  send_from_all(1, 2 * kMiB);
  receive_all(1);
  EXPECT_FALSE(send(1, kLong).done);
}

TEST_F(Collector, UnlessTheyAreACrowd) {
  start_job(32, 16 * kMiB);
  for (int turn = 0; turn <= 4 * senders_; ++turn) {
    send(1 + turn % senders_, kMiB + 1);
    receive();
  }
  round_trip();
  round_trips = 0;
  send(1, kMiB + 1);
  receive();
  EXPECT_EQ(round_trips, 1);
}

TEST_F(Collector, ACrowdIsInvitedEvenIfItIsReceivedByRank) {
  start_job(32, 16 * kMiB);
  for (int step = 0; step < 3; ++step) {
    round_trip();
    round_trips = 0;
    for (RankId sender = 1; sender <= senders_; ++sender) {
      send(sender, kLong);
      receive(sender);
    }
  }
  EXPECT_EQ(round_trips, senders_);
}

// Sender 5 has never been invited. It stalls once its envelopes have arrived.
class CollectorWithAStalledSender : public Collector {
 protected:
  CollectorWithAStalledSender() {
    start_job(5, 16 * kMiB);
    senders_ = 4;
    invite_senders();
    send(5, kLong, SendMode::kNonblocking);
    send(5, 8);
    round_trip();
    stalled = &sides_[5];
  }
  RankId probed_sender() { return sides_[0].endpoint.probe({})->source; }
};

TEST_F(CollectorWithAStalledSender, AWildcardTakesDataThatHasComeAndKeepsEachSendersOrder) {
  send_from_all(2, kLong);
  round_trip();
  receive_all(2);
  stalled = nullptr;
  receive();
  receive();
}

TEST_F(CollectorWithAStalledSender, AReceiveThatNeedsNoDataOutlastsTheFetchOfIt) {
  round_trip();
  ReceiveRequest empty{.pattern = {.source = 5}};
  sides_[0].endpoint.start(empty);
  round_trip();
  EXPECT_FALSE(empty.done);
  stalled = nullptr;
  for (int i = 0; i < 2; ++i) round_trip();
  ASSERT_TRUE(empty.done);
  const std::size_t read_so_far = sides_[5].bytes_filled_by_port;
  round_trip();
  EXPECT_EQ(sides_[5].bytes_filled_by_port, read_so_far);
}

TEST_F(CollectorWithAStalledSender, WhatAProbeHasFoundIsNotPassed) {
  EXPECT_EQ(probed_sender(), 5);
  send_from_all(1, kLong);
  round_trip();
  EXPECT_EQ(probed_sender(), 5);
}

TEST_F(CollectorWithAStalledSender, ItIsNotPassedForEver) {
  send(1, 8);
  int passed = 0;
  for (; passed < 10'000; ++passed) {
    send(1, 8);
    round_trip();
    if (probed_sender() == 5) break;
    receive();
  }
  EXPECT_GT(passed, 100);
  EXPECT_LT(passed, 5'000);
}

TEST_F(Collector, NothingPassesAMessageWhoseDataHasNoRoom) {
  start_job(5, 2 * kMiB);
  senders_ = 4;
  invite_senders();
  send_from_all(50, 8 * kKiB);
  round_trip();
  send(5, 400 * kKiB, SendMode::kNonblocking);
  round_trip();
  send(1, 8);
  round_trip();
  stalled = &sides_[5];
  receive_all(50);
  EXPECT_EQ(sides_[0].endpoint.probe({}).value().source, 5);
}

TEST_F(Collector, FetchingLeavesRoomForWhatComesUnasked) {
  start_job(5, 4 * kMiB);
  senders_ = 4;
  invite_senders();
  for (int i = 0; i < 50; ++i) send(5, kLong, SendMode::kNonblocking);
  round_trip();
  stalled = &sides_[5];
  send_from_all(4, kLong);
  round_trip();
  EXPECT_EQ(counters().bytes_resent, 0);
}

TEST_F(Collector, ALittleWasteEndsNoInvitation) {
  start_job(4, 4 * kMiB);
  invite_senders();
  send_from_all(10, kLong);
  round_trip();
  receive_all(10);
  round_trip();
  ASSERT_GT(counters().bytes_resent, 0);
  round_trips = 0;
  for (RankId sender = 1; sender <= senders_; ++sender) {
    send(sender, kLong);
    receive();
  }
  EXPECT_EQ(round_trips, senders_);
}

TEST_F(Collector, AShortMessageStaysPinnedUntilItsReceive) {
  start_job(1, 16 * kMiB);
  sides_[0].may_pin = [] { return true; };
  send_from_all(2, 8 * kKiB);
  round_trip();
  EXPECT_EQ(sides_[0].pinned.size(), 2);
  receive();
  receive(kAnySource, 100);
  EXPECT_TRUE(sides_[0].pinned.empty());
}

TEST_F(Collector, AShortMessageThatIsLeftForLaterGivesUpItsPin) {
  start_job(2, 16 * kMiB);
  sides_[0].may_pin = [] { return true; };
  send(1, 8 * kKiB);
  for (int i = 0; i <= 256; ++i) {
    send(2, kMaxPayload);
    receive(2);
  }
  EXPECT_TRUE(sides_[0].pinned.empty());
  receive(1);
}

TEST_F(Collector, AWalkIsShownFromTheStartOfTheNextStep) {
  start_job(16, kMiB);  // it may get 256 KiB ahead, which is what 8 of them send
  for (int step = 0; step < 2; ++step) {
    for (const RankId neighbour : {9, 3, 12}) {
      send(neighbour, 8);
      receive(neighbour);
    }
    send_from_all(1, 32 * kKiB);
    for (RankId sender = 1; sender <= senders_; ++sender) {
      receive(sender);
      if (step == 0) continue;
      EXPECT_EQ(sides_[0].walk, (Walk{sender, 8}));
    }
  }
  send(1, 8);
  receive();
  EXPECT_EQ(sides_[0].walk, Walk{});
}

TEST_F(Collector, ShortRoundsOfTheSendersAreNoWalk) {
  start_job(16, kMiB);
  for (int round = 0; round < 20; ++round) {
    send_from_all(1, 8 * kKiB);
    for (RankId sender = 1; sender <= senders_; ++sender) {
      receive(sender);
      ASSERT_EQ(sides_[0].walk, Walk{});
    }
  }
}

TEST_F(Collector, AFewSendersAreNotInvited) {
  start_job(3, 16 * kMiB);
  invite_senders();
  EXPECT_FALSE(send(1, kLong).done);
  receive();
}

}  // namespace
}  // namespace sluice::testing
