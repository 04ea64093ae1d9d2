// Connects every machine to machine 0, for a job that runs on the system's MPICH.
#pragma once

#include "agent/agent.h"
#include "launch/net/door.h"

namespace sluice::launch {

// The PMI service of each machine owns one. Machines report to machine 0, which announces to all of
// them. The owner calls advance() after each turn of the loop, and no later than deadline().
// Handlers run on the same thread, from the loop or from within a call here.
//
// Unlike our own links, a connection that breaks is not made again: MPICH's would not be either.
class Star {
 public:
  struct Handlers {
    std::function<void(const Message&)> on_report;        // at machine 0, from any machine
    std::function<void(const Message&)> on_announcement;  // at every machine, from machine 0
    std::function<void(NodeId, const std::string& how)> on_lost;
  };

  Star(AgentSetup& setup, os::EventLoop& loop, Handlers handlers);

  // At machine 0 these also call its own handlers, before they return.
  void report(const Message& message);
  void announce(const Message& message);
  // Ends the exchange. A machine that connects even later is told this too.
  void announce_last(const Message& message);
  // Having heard the last announcement. The others close first, so that it is never cut off.
  void leave();
  // Whether no other machine is left to talk to.
  bool is_alone() const { return peers_.empty(); }

  // Sends heartbeats and finds silent machines.
  void advance(Time now);
  Time deadline() const { return next_heartbeat_; }

 private:
  struct Peer {
    SecureConnection* connection = nullptr;
    Time lost_at;
  };
  void on_caller_message(Door::Caller caller, const Message& message);
  void on_message(NodeId peer, const Message& message);
  void on_closed(NodeId peer);

  const NodeId self_;
  const SilenceLimit silence_limit_;
  const Handlers handlers_;
  std::map<NodeId, Peer> peers_;  // those not lost or dismissed yet
  std::map<Door::Caller, NodeId> node_of_;
  std::optional<Door> door_;
  std::optional<SecureConnection> uplink_;
  std::optional<Message> last_;
  Time next_heartbeat_;
};

}  // namespace sluice::launch
