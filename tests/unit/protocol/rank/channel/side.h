// A real endpoint whose packets wait until the test passes them on.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "protocol/rank/endpoint.h"

namespace sluice::testing {

class Side : private Port {
 public:
  explicit Side(RankId self, std::int32_t ranks = 2, std::size_t pool_bytes = kSmallestPool,
                std::size_t send_area_bytes = 0)
      : pool_(pool_bytes),
        send_area_(send_area_bytes),
        endpoint({.self = self, .ranks = ranks, .pool = pool_, .send_area = send_area_}, *this) {}

  // These are false if there was nothing to do.
  bool pass_to(Side& other) {
    return pass_on([&](RankId) -> Side& { return other; });
  }
  template <class SideOf>
  bool pass_on(SideOf side_of) {
    const bool pumped = endpoint.pump();
    auto packets = std::exchange(sent_, {});
    for (auto& [header, payload] : packets) side_of(header.destination).take(header, payload);
    return pumped || !packets.empty();
  }

 private:
  void take(const PacketHeader& header, std::vector<std::byte>& payload) {
    arrived_ = &payload;
    endpoint.on_packet(header, payload);
  }
  bool pin(ConstBytes payload) override {
    if (!may_pin()) return false;
    pinned[payload.data()] = std::move(*arrived_);
    return true;
  }
  void unpin(ConstBytes payload) override { SLUICE_CHECK(pinned.erase(payload.data()) == 1); }
  std::optional<Bytes> reserve(RankId, std::size_t bytes) override {
    payload_.resize(bytes);
    return payload_;
  }
  void commit(const PacketHeader& header) override {
    quiet_packets += header.urgency == Urgency::kQuiet;
    queries += header.kind == PacketKind::kQuery;
    sent_.emplace_back(header, payload_);
  }
  void fill(RankId destination, ConstBytes data, Bytes payload) override {
    bytes_filled_by_port += data.size();
    Port::fill(destination, data, payload);
  }
  bool has_unread_packet() const override { return has_unread; }
  bool is_local(RankId) const override { return false; }
  bool is_closed(RankId) const override { return false; }
  void set_closed(bool) override {}
  void show_walk(Walk shown) override { walk = shown; }
  void raise_alert(Time) override {}
  bool read_memory(RankId, std::uint64_t, Bytes) override { return false; }
  Time now() const override { return clock; }

  std::vector<std::byte> pool_;
  std::vector<std::byte> send_area_;
  std::vector<std::byte> payload_;
  std::vector<std::byte>* arrived_ = nullptr;
  std::vector<std::pair<PacketHeader, std::vector<std::byte>>> sent_;

 public:
  Time clock{};
  Endpoint endpoint;
  Walk walk;
  bool has_unread = false;
  int queries = 0;
  int quiet_packets = 0;
  std::function<bool()> may_pin = [] { return false; };
  std::map<const std::byte*, std::vector<std::byte>> pinned;
  std::size_t bytes_filled_by_port = 0;
};

}  // namespace sluice::testing
