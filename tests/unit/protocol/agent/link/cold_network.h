// A whole job's machines on a network that sets a path up only when it is first used, as overlay
// networks do. The clock is virtual, and the ranks do nothing but call MPI_Init.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "protocol/agent/machine.h"

namespace sluice::testing {

// Packets wait for their path, which goes cold again after 30 s without any. A machine shares its
// time among the paths that it is setting up, and loses more of it the more there are: one takes
// 0.1 s, eight at once 1.6 s, and sixty at once 51 s.
class ColdNetwork {
 public:
  struct Host final : Wire, LocalRanks {
    Host(ColdNetwork& on, const MachineConfig& config);

    ConnectionId dial(NodeId peer) override;
    std::size_t write(ConnectionId id, std::span<const ConstBytes> pieces) override;
    void send_datagram(NodeId peer, ConstBytes datagram) override;
    void close(ConnectionId id) override;
    void fill_random(Bytes out) override;

    bool deliver(const PacketHeader&, ConstBytes) override { return ++packets_delivered; }
    std::vector<RankId> closed_ranks() const override { return {}; }
    PoolPressure pool_pressure() const override { return {}; }
    void set_stopped(bool) override {}
    void on_recovered(RankId) override {}
    void on_job_started() override { started_at = network.now; }
    void on_job_finalized() override {}
    Time read_clock() const override { return network.now; }
    void on_job_failed(const JobFailure&) override { failed_at = network.now; }
    Time last_heartbeat(RankId) const override { return network.now; }
    Duration waited_for_processor_since(Time then) const override {
      return std::max(starved_until - then, Duration{});
    }
    JobTotals totals() const override { return {}; }

    ColdNetwork& network;
    const NodeId self;
    Time started_at = kNever;
    Time failed_at = kNever;
    Time opens_no_path_until{};
    Time cut_until{};  // packets from it and to it wait until then, on warm paths too
    // A cut in one direction lets datagrams pass in the other. Connections need both.
    bool hears_in_a_cut = false;
    bool is_heard_in_a_cut = false;
    Time paused_until{};
    Time starved_until{};  // the end of its last pause that was a wait for a processor
    std::vector<std::function<void()>> unread;  // datagrams, and all that came in a pause
    bool is_dead = false;
    std::size_t packets_delivered = 0;
    std::size_t bytes_written = 0;
    std::size_t paths_opening = 0;
    std::size_t unanswered_dials = 0;
    Time next_turn{};
    Machine machine;
  };

  // A join leaves the paths to machine 0 open.
  ColdNetwork(std::int32_t machines, Routing routing = Routing::kAutomatic,
              bool has_joined = false);

  void call_init(NodeId node);
  void call_init_everywhere();
  void kill(NodeId node);  // its agent; its kernel goes on answering
  // Silently drops the connections between two machines, as a firewall that forgets them does.
  void forget_connections(NodeId a, NodeId b);
  void reset_connections(NodeId a, NodeId b);
  // The machines from `first` to `last` then reach only each other.
  void cut_rack(NodeId first, NodeId last, Duration length);
  void cut_path(NodeId a, NodeId b, Duration length);
  void pause(NodeId node, Duration length) { hosts[node].paused_until = now + length; }
  void starve(NodeId node, Duration length) {
    hosts[node].paused_until = hosts[node].starved_until = now + length;
  }

  void run(Duration length);
  // Until every machine has started or failed, or the time is up.
  void run_start(Duration limit);
  std::size_t count_started() const;
  std::size_t count_failed() const;
  bool was_tried(NodeId a, NodeId b) const { return paths_.contains(std::minmax(a, b)); }
  bool is_warm(NodeId a, NodeId b);

  Time now{};
  std::deque<Host> hosts;
  std::set<std::pair<NodeId, NodeId>> unopenable;  // paths, with the lower machine first
  bool passes_datagrams = false;
  std::size_t dials = 0;
  std::size_t most_unanswered_dials = 0;  // of one machine at one time
  std::size_t paths_opened = 0;

 private:
  using Packet = std::function<void()>;
  using Pair = std::pair<NodeId, NodeId>;
  struct Path {
    Time warm_until{};
    double progress = 0;  // of its set-up, from 0 to 1
    std::vector<Packet> waiting;
  };
  // Ends come in pairs, whose ids differ in the lowest bit.
  struct End {
    NodeId host;
    NodeId peer;
    bool is_dialing = false;
    bool is_forgotten = false;
  };

  struct RackCut {
    NodeId first;
    NodeId last;
    Time until;
  };

  bool is_cut(const Host& a, const Host& b) const;
  void send(NodeId from, NodeId to, Packet packet);
  void work_on_paths();
  void on_syn(ConnectionId id, NodeId from, NodeId to);
  void stop_dialing(End& end);
  // Calls `event` if that end is still open.
  void tell(ConnectionId id, const std::function<void(LinkSet&)>& event);
  void on_closed(ConnectionId id);

  std::mt19937_64 random_;
  std::vector<RackCut> rack_cuts_;
  std::map<Pair, Time> paths_cut_until_;
  std::map<Pair, Path> paths_;
  std::set<Pair> delayed_;  // the paths on which packets wait
  std::vector<Packet> arriving_;
  std::map<ConnectionId, End> ends_;
  ConnectionId next_id_ = 2;
};

struct RunningJob : ColdNetwork {
  explicit RunningJob(std::int32_t machines = 20, bool has_datagrams = false);
};

}  // namespace sluice::testing
