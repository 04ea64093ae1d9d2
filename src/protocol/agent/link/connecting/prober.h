// Finds out whether a path carries data at all, when congestion may be why its link stands still.
//
// A probe is a dial whose hello comes behind a packet of full size, and which is hung up once it is
// welcomed. Congestion lets some probes through. A path that drops long packets, or all of TCP,
// lets none. Nor does a queue that is too full, so a failure counts only if there was room.
#pragma once

#include <vector>

#include "protocol/agent/link/connecting/connection_table.h"

namespace sluice::link {

class Prober {
 public:
  Prober(ConnectionTable& connections, NodeId peer) : connections_(connections), peer_(peer) {}

  Connection& probe(Time now) {
    // The last few stay, so that TCP can repeat their packets, and the oldest, for a deep queue.
    while (probes_.size() >= (connections_.is_crowded() ? 2 : kMostAtOnce)) give_up(*probes_[1]);
    Connection& probe = connections_.dial(peer_, now);
    probe.is_probe = true;
    probe.transcript.hello.to = peer_;  // and its generation is 0, so it replaces nothing
    probes_.push_back(&probe);
    unanswered_since_ = std::min(unanswered_since_, now);
    return probe;
  }
  // Since when no probe has got as far as its long packet, or kNever.
  Time unanswered_since() const { return unanswered_since_; }
  void on_reached() { unanswered_since_ = kNever; }
  void stop() {
    while (!probes_.empty()) give_up(*probes_.back());
    unanswered_since_ = kNever;
  }
  void forget(Connection& probe) { std::erase(probes_, &probe); }

 private:
  static constexpr std::size_t kMostAtOnce = 6;

  void give_up(Connection& probe) {
    forget(probe);
    connections_.close(probe);
  }

  ConnectionTable& connections_;
  NodeId peer_;
  std::vector<Connection*> probes_;  // oldest first
  Time unanswered_since_ = kNever;
};

}  // namespace sluice::link
