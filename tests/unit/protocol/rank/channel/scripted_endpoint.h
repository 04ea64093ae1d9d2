// An endpoint whose one peer is the test: packets are made by hand, and all replies are kept.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <vector>

#include "base/check.h"
#include "protocol/rank/endpoint.h"

namespace sluice::testing {

using Kinds = std::vector<PacketKind>;

class ScriptedEndpoint : public ::testing::Test, private Port {
 protected:
  static constexpr RankId kPeer = 1;
  // Both directions wrap around at their second message.
  static constexpr std::uint32_t kFirst = -1u;
  static constexpr std::size_t kLarge = 10'000;  // the pool holds one of these

  // The payload is `amount` bytes if the kind carries data. Returns the kinds of the replies.
  Kinds feed(PacketHeader header, std::uint32_t ack = kFirst) {
    header.source = kPeer;
    header.ack = ack;
    const bool has_data = header.kind == PacketKind::kMessage ||
                          header.kind == PacketKind::kOffer || header.kind == PacketKind::kChunk;
    std::size_t bytes = has_data && !header.has(kTrimmed) ? header.message_bytes() : 0;
    if (header.has(kRendezvous)) bytes = sizeof(std::uint64_t);
    if (header.kind == PacketKind::kChunk) bytes = kLarge / 2;
    endpoint.on_packet(header, std::vector<std::byte>(bytes));
    return pump();
  }

  Kinds pump() {
    sent.clear();
    while (endpoint.pump()) {
    }
    Kinds kinds;
    for (const PacketHeader& header : sent) kinds.push_back(header.kind);
    return kinds;
  }

  ReceiveRequest& post(Tag tag) {
    receives_.push_back({.pattern = {.source = kPeer, .tag = tag}, .buffer = buffer()});
    endpoint.start(receives_.back());
    return receives_.back();
  }
  SendRequest& send(Tag tag, SendMode mode = SendMode::kNonblocking) {
    sends_.push_back({.destination = kPeer, .tag = tag, .data = buffer(), .mode = mode});
    endpoint.start(sends_.back());
    return sends_.back();
  }

  std::vector<PacketHeader> sent;
  std::size_t room_for_packets = SIZE_MAX;
  int alerts = 0;
  Time clock = Time{} + std::chrono::hours(1);

 private:
  std::optional<Bytes> reserve(RankId, std::size_t bytes) override {
    if (room_for_packets == 0) return std::nullopt;
    --room_for_packets;
    return Bytes(payload_).first(bytes);
  }
  void commit(const PacketHeader& header) override { sent.push_back(header); }
  bool is_local(RankId) const override { return false; }
  bool is_closed(RankId) const override { return false; }
  void set_closed(bool) override {}
  void raise_alert(Time) override { ++alerts; }
  bool read_memory(RankId, std::uint64_t, Bytes) override { return false; }
  Time now() const override { return clock; }

  Buffer buffer() { return {user_memory_.data(), user_memory_.size()}; }

  std::vector<std::byte> payload_{kMaxPayload};
  std::vector<std::byte> user_memory_{kLarge};
  std::vector<std::byte> pool_{kSmallestPool};
  std::deque<ReceiveRequest> receives_;
  std::deque<SendRequest> sends_;

 protected:
  // With no room for copies, a send is done exactly when its message is let go.
  Endpoint endpoint{{.ranks = 3, .pool = pool_, .counter_origin = kFirst}, *this};
};

}  // namespace sluice::testing
