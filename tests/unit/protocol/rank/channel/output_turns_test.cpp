// An endpoint whose paths have room for only as many packets as the test allows.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <vector>

#include "protocol/rank/endpoint.h"

namespace sluice {
namespace {

using enum PacketKind;

class NarrowPaths : public ::testing::Test, private Port {
 protected:
  static constexpr RankId kLocalRanks = 20;
  static constexpr RankId kFirstRemote = kLocalRanks;
  static constexpr RankId kOutbox = -1;

  SendRequest& send(RankId to, std::size_t bytes = 1) {
    sends_.push_back({.destination = to, .data = {memory_.data(), bytes}});
    endpoint.start(sends_.back());
    return sends_.back();
  }

  // Makes room on one path, and pumps as a rank does before it sleeps.
  std::vector<PacketHeader> make_room(RankId path, int packets) {
    room_[path] = packets;
    sent_.clear();
    while (endpoint.pump()) {
    }
    return sent_;
  }

  // Starts a send of several chunks, which its receiver accepts.
  SendRequest& send_large(RankId to, bool is_matched) {
    SendRequest& large = send(to, memory_.size());
    const PacketHeader envelope = make_room(kOutbox, 1).at(0);
    endpoint.on_packet({.kind = is_matched ? kClearToSend : kAck,
                        .source = to,
                        .ack = 1,
                        .id = envelope.id,
                        .amount = memory_.size()},
                       {});
    return large;
  }

 private:
  std::optional<Bytes> reserve(RankId destination, std::size_t bytes) override {
    int& room = room_[is_local(destination) ? destination : kOutbox];
    if (room == 0) return std::nullopt;
    --room;
    return Bytes(payload_).first(bytes);
  }
  void commit(const PacketHeader& header) override { sent_.push_back(header); }
  bool is_local(RankId rank) const override { return rank < kLocalRanks; }
  bool is_closed(RankId) const override { return false; }
  void set_closed(bool) override {}
  void raise_alert(Time) override {}
  bool read_memory(RankId, std::uint64_t, Bytes) override { return false; }
  Time now() const override { return {}; }

  std::map<RankId, int> room_;
  std::vector<PacketHeader> sent_;
  std::vector<std::byte> payload_{kMaxPayload};
  std::vector<std::byte> memory_{3 * kMaxPayload};
  std::vector<std::byte> pool_{kSmallestPool};
  std::vector<std::byte> send_area_{kMiB};
  std::deque<SendRequest> sends_;

 protected:
  Endpoint endpoint{{.ranks = 2 * kLocalRanks, .pool = pool_, .send_area = send_area_}, *this};
};

TEST_F(NarrowPaths, OneInboxWithRoomIsServedBehindManyFullOnes) {
  for (RankId peer = 1; peer < kLocalRanks; ++peer) send(peer);
  EXPECT_EQ(make_room(kLocalRanks - 1, 1).size(), 1);
}

TEST_F(NarrowPaths, AnInboxIsServedWhileTheOutboxIsFull) {
  for (RankId peer = kFirstRemote; peer < 2 * kLocalRanks; ++peer) send(peer);
  send(1);
  EXPECT_EQ(make_room(1, 1).size(), 1);
}

TEST_F(NarrowPaths, TheOutboxIsServedBehindManyFullInboxes) {
  for (RankId peer = 1; peer <= kFirstRemote; ++peer) send(peer);
  EXPECT_EQ(make_room(kOutbox, 1).size(), 1);
}

class EndlessStreams : public NarrowPaths, public ::testing::WithParamInterface<int> {};

TEST_P(EndlessStreams, ShareTheOutboxEvenly) {
  constexpr int kRounds = 5;
  const int peers = GetParam();
  for (int i = 0; i < 2 * kRounds * peers; ++i) send(kFirstRemote + i % peers);
  std::map<RankId, int> packets;
  for (int turn = 0; turn < kRounds * peers; ++turn) {
    ++packets[make_room(kOutbox, 1).at(0).destination];
  }
  for (int i = 0; i < peers; ++i) EXPECT_EQ(packets[kFirstRemote + i], kRounds);
}

INSTANTIATE_TEST_SUITE_P(, EndlessStreams, ::testing::Values(2, 4, 8, 16));

TEST_F(NarrowPaths, ChunksAndMessagesTakeTurns) {
  const SendRequest& large = send_large(kFirstRemote, true);
  for (int i = 0; i < 100; ++i) send(kFirstRemote);
  for (int turn = 0; turn < 6; ++turn) {
    EXPECT_EQ(make_room(kOutbox, 1).at(0).kind, turn % 2 ? kChunk : kMessage);
  }
  EXPECT_TRUE(large.done);
}

TEST_F(NarrowPaths, ACancelDoesNotWaitForLaterMessages) {
  SendRequest& large = send_large(kFirstRemote, false);
  for (int i = 0; i < 100; ++i) send(kFirstRemote);
  endpoint.cancel(large);
  EXPECT_EQ(make_room(kOutbox, 1).at(0).kind, kCancel);
}

}  // namespace
}  // namespace sluice
