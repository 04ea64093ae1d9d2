// A machine's lanes on which nothing arrives and no rank pumps. A test overrides what it plays.
#pragma once

#include "protocol/agent/lane/lane_sockets.h"
#include "protocol/lane/lane_memory.h"

namespace sluice {

class QuietLanes : public LaneWire, public LaneSockets {
  struct alignas(kApart) Block {
    std::array<std::byte, kApart> bytes;
  };

  static constexpr LaneLimits kLimits{.slots = 1, .window_bytes = 32 * kKiB};
  std::vector<Block> blocks_{LaneMemory::bytes_for(kLimits) / kApart + 1};

 protected:
  LaneMemory memory_{kLimits, reinterpret_cast<std::byte*>(blocks_.data())};

 private:
  std::optional<std::size_t> write(int, ConstBytes first, ConstBytes second) override {
    return first.size() + second.size();
  }
  std::optional<std::size_t> read(int, Bytes) override { return 0; }
  std::uint64_t poll(std::uint64_t) override { return 0; }
  Intake reserve_in_inbox(int, const PacketHeader&, std::size_t) override {
    return Intake::kReserved;
  }
  bool commit_to_inbox(const PacketHeader&, ConstBytes) override { return true; }
  void withdraw_from_inbox(const PacketHeader&) override {}
  std::uint32_t delivered_by_agent(RankId) const override { return 0; }
  PoolPressure pool_pressure() const override { return PoolPressure::kLow; }
  bool job_is_stopped() const override { return false; }
  void show(LaneVisit) override {}
  void wake_senders() override {}
  void wake_agent() override {}

  bool adopt(ConnectionId, std::vector<LaneTicket>) override { return true; }
  void reset(int) override {}
  void announce_changes() override {}
  bool has_bytes_in_flight(int) override { return false; }
  bool is_shown_by_a_rank(LaneVisit) const override { return false; }
  std::optional<bool> revoke_commit(int) override { return true; }
  void withdraw_for_pump(int) override {}
  void on_deserted(int) override {}
  void watch(bool) override {}
  bool has_rank_with_tasks() const override { return false; }
  void call_for_help() override {}
};

}  // namespace sluice
