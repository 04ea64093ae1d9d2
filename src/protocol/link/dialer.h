// One link's attempts at a new connection: when the next is due, and which to give up.
#pragma once

#include <vector>

#include "protocol/link/connection_table.h"

namespace sluice::link {

class Dialer {
 public:
  Dialer(ConnectionTable& connections, NodeId self, NodeId peer)
      : connections_(connections), peer_(peer), gives_way_(self > peer) {}

  // When to dial, if a connection is wanted. `urgent_from` is when the link nears its limit.
  Time next_dial(Time urgent_from) const;
  Connection& dial(Time now);

  // Both ends are likely to want a connection now. One of them waits a moment.
  void give_way(Time now);
  // True unless this hello, or a later one, was seen before.
  bool on_hello(const Greeting& hello, bool is_first_contact, Time now);
  // The link has a working connection.
  void stop(Time now);
  void forget(Connection& attempt) { std::erase(attempts_, &attempt); }
  bool is_dialing() const { return !attempts_.empty(); }

 private:
  ConnectionTable& connections_;
  NodeId peer_;
  bool gives_way_;
  std::vector<Connection*> attempts_;  // oldest first
  Time not_before_ = Time::min();
  std::uint64_t generation_ = 0;  // the highest that either end is known to have used
  std::uint64_t peer_generation_ = 0;
};

}  // namespace sluice::link
