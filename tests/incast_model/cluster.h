// The machines, and a network between them that has delays and no other limit.
#pragma once

#include <deque>

#include "base/function_ref.h"
#include "host.h"

namespace sluice::model {

class Cluster {
 public:
  explicit Cluster(const Settings& job_settings);

  void run_until(FunctionRef<bool()> done);
  void run_for(Duration length);
  bool has_started() const { return machines_started_ == settings.job.shape.nodes; }
  Host& host_of(RankId rank) { return hosts[settings.job.shape.node_of(rank)]; }

  // For the hosts. A connection has two ids, one for each end.
  ConnectionId add_connection(NodeId from, NodeId to);
  static ConnectionId other_end(ConnectionId end) { return end ^ 1; }
  void deliver_at(Instant when, Arrival arrival);
  void on_machine_started() { ++machines_started_; }

  const Settings settings;
  sim::Timeline timeline{/*tracing=*/false};
  std::deque<Host> hosts;
  // Of the latest recovery, on the one true clock. The report can only bound these from above.
  Time rejected_at = kNever;
  Time all_resumed_at{};
  NodeId last_to_resume = 0;

 private:
  std::vector<NodeId> owners_{0, 0};           // by ConnectionId, which is never 0
  std::vector<Instant> last_arrival_{{}, {}};  // likewise; a connection keeps its order
  std::int32_t machines_started_ = 0;
};

}  // namespace sluice::model
