// UDP between agents. Datagrams are dropped by cuts, by full queues and by a firewall, and in some
// runs they are also lost, doubled, late, altered, or recorded and played back.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "program/user_memory.h"
#include "scenario.h"

namespace sluice::sim {

struct World;

class AgentDatagrams {
 public:
  explicit AgentDatagrams(World& world);

  void send(NodeId from, NodeId to, ConstBytes bytes);

  // An agent's turn has so many events of connections left. Each call gives the next datagram, if
  // it is to be read ahead of them. With none left, it gives all that are waiting.
  std::optional<ByteString> read_ahead_of(NodeId node, std::size_t events_left);

 private:
  bool has_mishap() { return random_.percent(scenario_.mishap_percent); }
  void launch(NodeId from, NodeId to, const ByteString& bytes);
  void receive(NodeId node, const ByteString& bytes);
  void play_back_later(NodeId node, const ByteString& bytes);

  World& world_;
  const Scenario::AgentDatagrams& scenario_;
  Random random_;
  std::vector<std::deque<ByteString>> sockets_;  // by machine
};

}  // namespace sluice::sim
