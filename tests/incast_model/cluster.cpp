#include "cluster.h"

namespace sluice::model {

Cluster::Cluster(const Settings& job_settings) : settings(job_settings) {
  for (NodeId node = 0; node < settings.job.shape.nodes; ++node) hosts.emplace_back(*this, node);
}

void Cluster::run_until(FunctionRef<bool()> done) {
  const Instant limit = timeline.now() + 5min;
  while (!done()) {
    if (timeline.now() > limit) throw std::runtime_error("the job is stuck");
    timeline.run_next();
  }
}

void Cluster::run_for(Duration length) {
  bool is_over = false;
  timeline.after(length, [&] { is_over = true; });
  run_until([&] { return is_over; });
}

ConnectionId Cluster::add_connection(NodeId from, NodeId to) {
  owners_.insert(owners_.end(), {from, to});
  return owners_.size() - 2;
}

void Cluster::deliver_at(Instant when, Arrival arrival) {
  timeline.at(when, [this, arrival = std::move(arrival)]() mutable {
    hosts[owners_[arrival.connection]].on_arrival(std::move(arrival));
  });
}

}  // namespace sluice::model
