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
  last_arrival_.resize(owners_.size());
  return owners_.size() - 2;
}

void Cluster::deliver_at(Instant when, Arrival arrival) {
  Instant& last = last_arrival_[arrival.connection];
  last = hosts[owners_[arrival.connection]].network_passes_at(std::max(when, last + 1ns));
  timeline.at(last, [this, arrival = std::move(arrival)]() mutable {
    Host& receiver = hosts[owners_[arrival.connection]];
    receiver.on_arrival(std::move(arrival));
  });
}

}  // namespace sluice::model
