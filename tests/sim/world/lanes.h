// A model of what a machine's processes share for their lanes: the memory and the sockets. The
// code that uses them is the shipped one.
#pragma once

#include <vector>

#include "engine/random.h"
#include "protocol/agent/lane/lane_sockets.h"
#include "protocol/lane/lane_memory.h"

namespace sluice::sim {

struct World;
class HostLanes;

// The part of a LaneWire that is the same for the agent and for a rank.
class ModelWire : public LaneWire {
 public:
  ModelWire(World& world, NodeId node) : world_(world), node_(node) {}

  std::optional<std::size_t> write(int slot, ConstBytes credit, ConstBytes records) override;
  std::optional<std::size_t> read(int slot, Bytes room) override;
  TcpState tcp_state(int slot) override;
  Time now() const override;
  Intake reserve_in_inbox(int slot, const PacketHeader& header, std::size_t bytes) override;
  bool commit_to_inbox(const PacketHeader& header, ConstBytes payload) override;
  void withdraw_from_inbox(const PacketHeader& /*header*/) override {}
  std::uint32_t delivered_by_agent(RankId source) const override;
  PoolPressure pool_pressure() const override;
  bool job_is_stopped() const override;
  void wake_senders() override;
  void wake_agent() override;

 protected:
  World& world() const { return world_; }
  class Host& host() const;

 private:
  World& world_;
  NodeId node_;
  int delivering_from_ = 0;
};

class HostLanes final : public ModelWire, public LaneSockets {
 public:
  HostLanes(World& world, NodeId node);

  const LaneMemory& memory() const { return memory_; }
  ConnectionId connection_in(int slot) const { return connections_[slot]; }
  std::uint32_t& count_from_agent(RankId source) { return delivered_by_agent_[source]; }
  std::uint64_t readable(std::uint64_t lanes) const;

  // Of the pump's commit and the agent's revocation, only the first to ask gets true.
  void begin_delivery(int slot) { undecided_ |= SharedSet::bit(slot); }
  bool decide_delivery(int slot) {
    return (std::exchange(undecided_, undecided_ & ~SharedSet::bit(slot)) & SharedSet::bit(slot)) !=
           0;
  }

  void on_socket_event(ConnectionId connection);
  // Real ranks that spin see new work by themselves.
  void stir_spinners();

 private:
  std::uint64_t poll(std::uint64_t lanes) override { return std::exchange(own_events_, 0) & lanes; }
  void show(LaneVisit /*visit*/) override {}

  bool adopt(ConnectionId connection, std::vector<LaneTicket> tickets) override;
  void reset(int slot) override;
  void announce_changes() override;
  bool has_bytes_in_flight(int slot) override;
  bool is_shown_by_a_rank(LaneVisit visit) const override;
  std::optional<bool> revoke_commit(int slot) override { return decide_delivery(slot); }
  void withdraw_for_pump(int /*slot*/) override {}
  void on_deserted(int /*slot*/) override {}
  void watch(bool is_watching) override { is_watching_ = is_watching; }
  bool has_rank_with_tasks() const override { return false; }
  void call_for_help() override {}

  struct alignas(kApart) Block {
    std::array<std::byte, kApart> bytes;
  };

  Random random_;
  LaneLimits limits_;
  std::vector<Block> blocks_;
  LaneMemory memory_;
  std::vector<ConnectionId> connections_;  // by slot
  std::vector<std::uint32_t> delivered_by_agent_;
  std::uint64_t own_events_ = 0;
  std::uint64_t undecided_ = 0;
  bool is_watching_ = true;
};

}  // namespace sluice::sim
