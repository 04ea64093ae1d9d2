// One link's attempts at a new connection: when the next is due, and which to give up.
#pragma once

#include <vector>

#include "protocol/agent/link/connecting/connection_table.h"

namespace sluice::link {

// Shares out the trial dials of one machine's links, so that a partition causes no storm.
class TrialDialBudget {
 public:
  // The time of the caller's next trial dial, or kNever if there is none to be had before `latest`.
  Time reserve(Time now, Time latest);

 private:
  Time next_free_{};
};

// Dials are few and are given time, for the sake of slow paths. While they go unanswered, trial
// dials fill the time between them. Each lasts only until the next, to catch the end of a cut.
class Dialer {
 public:
  Dialer(ConnectionTable& connections, TrialDialBudget& budget, NodeId self, NodeId peer)
      : connections_(connections), budget_(budget), peer_(peer), gives_way_(self > peer) {}

  // When to dial, if a connection is wanted. `urgent_from` is when the link nears its limit.
  Time next_dial(Time urgent_from) const;
  // The same for a link that can wait: one dial at a time, which the kernel repeats by itself.
  Time next_unhurried_dial() const;
  Connection& dial(Time now);

  // Both ends are likely to want a connection now. One of them waits a moment.
  void give_way(Time now);
  // True unless this hello, or a later one, was seen before.
  bool on_hello(const Greeting& hello, bool is_first_contact, Time now);
  void on_handshake(Duration length);
  // The link has a working connection.
  void stop(Time now);
  void forget(Connection& attempt);
  bool is_dialing() const { return !attempts_.empty(); }

 private:
  bool is_unanswered() const;
  void give_up(Connection& attempt);

  ConnectionTable& connections_;
  TrialDialBudget& budget_;
  NodeId peer_;
  bool gives_way_;
  std::vector<Connection*> attempts_;  // oldest first
  Connection* trial_ = nullptr;        // the last of them, if it is a trial dial
  Time not_before_ = Time::min();
  Time rested_at_ = Time::min();  // for unhurried dials
  Time next_trial_ = kNever;
  Time dialing_since_{};
  bool path_is_quick_ = false;    // some handshake has shown it
  std::uint64_t generation_ = 0;  // the highest that either end is known to have used
  std::uint64_t peer_generation_ = 0;
};

}  // namespace sluice::link
