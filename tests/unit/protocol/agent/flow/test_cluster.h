// Whole machines on a perfect network, under a virtual clock. The test plays their ranks.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "protocol/agent/machine.h"

namespace sluice::testing {

using namespace std::chrono_literals;

class TestCluster {
 public:
  class Host final : private Wire, private LocalRanks {
   public:
    Host(TestCluster& cluster, const MachineConfig& config)
        : cluster_(cluster), self_(config.self), machine(config, *this, *this, cluster.now) {}

   private:
    friend TestCluster;
    ConnectionId dial(NodeId peer) override;
    std::size_t write(ConnectionId connection, std::span<const ConstBytes> pieces) override;
    void close(ConnectionId connection) override;
    void fill_random(Bytes out) override;

    bool deliver(const PacketHeader& header, ConstBytes payload) override;
    std::vector<RankId> closed_ranks() const override { return closed; }
    PoolPressure pool_pressure() const override { return pressure; }
    Walk walk_of(RankId) const override { return walk; }
    void set_stopped(bool is_stopped) override { on_stop_or_resume(is_stopped); }
    void on_recovered(RankId) override {}
    Time read_clock() const override { return cluster_.now; }
    void on_job_started() override {}
    void on_job_finalized() override {}
    void on_job_failed(const JobFailure& failure) override { ADD_FAILURE() << failure.cause; }
    Time last_heartbeat(RankId) const override { return cluster_.now; }
    JobTotals totals() const override { return {}; }

    void turn();

    TestCluster& cluster_;
    NodeId self_;
    std::deque<std::pair<Time, std::function<void(LinkSet&)>>> arrivals_;
    std::map<RankId, std::deque<std::pair<PacketHeader, std::size_t>>> outboxes_;

   public:
    Machine machine;
    bool is_frozen = false;
    std::function<void(bool is_stopped)> on_stop_or_resume = [](bool) {};
    std::function<void(NodeId peer)> on_write = [](NodeId) {};
    PoolPressure pressure = PoolPressure::kLow;
    Walk walk;
    std::vector<RankId> closed;
    std::uint64_t writes = 0;
    std::uint64_t bytes_written = 0;
    std::set<ConnectionId> connections;
  };

  // Returns once the links are up.
  explicit TestCluster(const JobSettings& job, const CreditLimits& credit = {});

  Host& operator[](NodeId node) { return hosts_[node]; }
  // Every message's number is checked when it is delivered.
  void send(RankId from, RankId to, int messages, std::size_t bytes = 8 * kKiB);
  void send(PacketHeader header, std::size_t payload_bytes);
  int delivered(RankId from, RankId to) { return delivered_[{from, to}]; }
  void empty_inbox(RankId rank);
  void run(Duration length);

  Time now = Time{} + 1h;
  Duration delay = 500us;                           // of each hop
  std::set<std::pair<NodeId, NodeId>> dead_paths;   // the lower machine first
  std::set<std::pair<NodeId, NodeId>> black_holes;  // from and to; they pass only short writes
  std::set<RankId> full_inboxes;
  std::set<RankId> had_payload_trimmed;
  std::function<void(const PacketHeader&)> on_delivered = [](const PacketHeader&) {};

 private:
  void post(ConnectionId to, std::function<void(LinkSet&)> event);

  JobShape shape_;
  std::deque<Host> hosts_;
  std::vector<NodeId> owners_;   // of connections, whose two ends differ in the lowest bit
  std::set<ConnectionId> lost_;  // something on its way to these ends, so nothing more arrives
  std::map<std::pair<RankId, RankId>, int> sent_, delivered_;
  std::mt19937 random_;
};

}  // namespace sluice::testing
