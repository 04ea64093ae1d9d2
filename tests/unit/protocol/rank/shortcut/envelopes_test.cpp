// Which envelopes may travel as datagrams, which peers are invited to send them, and what becomes
// of a datagram that is very late.
#include <gtest/gtest.h>

#include <cstring>

#include "protocol/rank/shortcut/shortcuts.h"

namespace sluice {
namespace {

using Blob = std::vector<std::byte>;

// One of two ranks. Whatever it sends waits until deliver_to() is called.
struct End final : ShortcutWire {
  explicit End(const ShortcutConfig& config) : self(config.self), shortcuts(config, *this) {}
  explicit End(RankId rank, std::uint32_t packets_before = 0)
      : End({.self = rank, .ranks = 2, .limits = {.counter_origin = packets_before}}) {}

  std::optional<Bytes> reserve_in_outbox(std::size_t bytes) override {
    reserved.resize(bytes);
    return reserved;
  }
  void commit_to_outbox(const PacketHeader& header) override {
    outbox.emplace_back(header, reserved);
  }
  std::optional<DatagramAddress> datagram_address() override { return DatagramAddress{1, kMiB}; }
  Sent send_datagram(RankId, std::uint16_t, ConstBytes datagram) override {
    datagrams.emplace_back(datagram.begin(), datagram.end());
    return Sent::kYes;
  }
  std::uint32_t recovery_phase() override { return 0; }
  Time now() const override { return clock; }

  void send_envelope(std::uint8_t lane_flag) {
    clock += std::chrono::milliseconds(1);
    shortcuts.reserve(1 - self, sizeof(std::uint64_t));
    shortcuts.commit({.kind = PacketKind::kMessage,
                      .flags = static_cast<std::uint8_t>(kRendezvous | lane_flag),
                      .urgency = Urgency::kUrgent,
                      .source = self,
                      .destination = 1 - self,
                      .amount = kMiB});
  }
  void deliver_to(End& peer) {
    const auto sink = [&](const PacketHeader&, ConstBytes) { ++peer.received; };
    for (const auto& [header, payload] : std::exchange(outbox, {})) {
      peer.shortcuts.on_carried(header, payload, sink);
    }
    for (const Blob& datagram : std::exchange(datagrams, {})) {
      peer.shortcuts.on_datagram(datagram, sink);
    }
  }

  RankId self;
  Shortcuts shortcuts;
  Time clock = Time{} + std::chrono::hours(1);
  Blob reserved;
  std::vector<std::pair<PacketHeader, Blob>> outbox;
  std::vector<Blob> datagrams;
  int received = 0;
};

void open_shortcut(End& first, End& second) {
  for (int round = 0; round < 50; ++round) {
    first.send_envelope(kCollectiveLane);
    second.send_envelope(kCollectiveLane);
    first.deliver_to(second);
    second.deliver_to(first);
  }
}

// A genuine datagram of rank 0's, which never arrived. Nor did any later one, so its serial is
// still new when a stranger who has kept it sends it again, billions of packets later.
Blob lost_datagram(DatagramHeader header, std::optional<PacketHeader> packet) {
  header.serial = 1000;
  Blob datagram(kEmptyDatagramBytes + (packet ? sizeof *packet : 0));
  std::memcpy(datagram.data(), &header, sizeof header);
  if (packet) std::memcpy(datagram.data() + sizeof header, &*packet, sizeof *packet);
  DatagramMac({}, 0, 1).seal(datagram);
  return datagram;
}

TEST(Shortcuts, DoNotFailTheJobOverAnAcknowledgementFromTwoBillionPacketsAgo) {
  End first(0, 1U << 31), second(1, 1U << 31);
  open_shortcut(first, second);
  first.datagrams.push_back(lost_datagram({.accepted = 0}, std::nullopt));
  EXPECT_NO_THROW(first.deliver_to(second));
}

TEST(Shortcuts, DoNotDeliverAPacketFromFourBillionPacketsAgoOnceMore) {
  constexpr std::uint32_t kBefore = -100;
  End first(0, kBefore), second(1, kBefore);
  open_shortcut(first, second);
  first.datagrams.push_back(lost_datagram({.number = 100, .accepted = kBefore},
                                          PacketHeader{.kind = PacketKind::kMessage}));
  first.deliver_to(second);
  for (int packet = 0; packet < 300; ++packet) first.send_envelope(0);
  first.deliver_to(second);
  EXPECT_EQ(second.received, 50 + 300);
}

TEST(Shortcuts, CarryTheEnvelopesOfCollectivesButNotThoseThatMustWakeAProgram) {
  End first(0), second(1);
  open_shortcut(first, second);
  EXPECT_TRUE(first.shortcuts.would_take(1, ShortcutLimits{}.longest_payload));
  EXPECT_FALSE(first.shortcuts.would_take(1, ShortcutLimits{}.longest_payload + 1));
  first.send_envelope(kCollectiveLane);
  EXPECT_TRUE(first.outbox.empty());
  first.send_envelope(0);
  ASSERT_FALSE(first.outbox.empty());
  EXPECT_FALSE(first.outbox.back().first.has(kCollectiveLane));
  first.deliver_to(second);
  EXPECT_EQ(second.received, 52);
}

TEST(Shortcuts, ACollectorInvitesItsFirstFeedersAndLeavesTheRestToItsAgent) {
  constexpr RankId kRanks = 40;
  const ShortcutLimits limits;
  End collector({.self = 0, .ranks = kRanks});
  const auto feed_and_acknowledge = [&](RankId feeder, int messages, std::size_t bytes) {
    const PacketHeader result{.kind = PacketKind::kMessage, .source = feeder, .amount = bytes};
    for (int i = 0; i < messages; ++i) {
      collector.shortcuts.on_carried(result, Blob(bytes), [](const PacketHeader&, ConstBytes) {});
    }
    collector.shortcuts.reserve(feeder, 0);
    collector.shortcuts.commit({.kind = PacketKind::kAck, .destination = feeder});
  };
  feed_and_acknowledge(1, limits.messages_to_feed - 1, limits.shortest_feed);
  feed_and_acknowledge(2, limits.messages_to_feed, limits.shortest_feed - 1);
  std::vector<RankId> first_feeders, invited;
  for (RankId feeder = 3; feeder < kRanks; ++feeder) {
    feed_and_acknowledge(feeder, limits.messages_to_feed, limits.shortest_feed);
    if (first_feeders.size() < limits.most_active) first_feeders.push_back(feeder);
  }
  for (const auto& [header, payload] : collector.outbox) {
    if (header.kind == PacketKind::kShortcutSetup) invited.push_back(header.destination);
  }
  EXPECT_EQ(invited, first_feeders);
}

}  // namespace
}  // namespace sluice
