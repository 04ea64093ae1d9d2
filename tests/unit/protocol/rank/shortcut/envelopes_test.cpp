// Which envelopes may travel as datagrams, and what becomes of a datagram that is very late.
#include <gtest/gtest.h>

#include <cstring>

#include "protocol/rank/shortcut/shortcuts.h"

namespace sluice {
namespace {

using Blob = std::vector<std::byte>;

// One of two ranks. Whatever it sends waits until deliver_to() is called.
struct End final : ShortcutWire {
  explicit End(RankId rank, std::uint32_t packets_before = 0)
      : self(rank),
        shortcuts({.self = rank, .ranks = 2, .limits = {.counter_origin = packets_before}}, *this) {
  }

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

}  // namespace
}  // namespace sluice
