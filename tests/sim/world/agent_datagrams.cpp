#include "world/agent_datagrams.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

// With this added, an outage that must be fatal still looks longer than the silence limit.
constexpr Duration kLongestLateness = 300ms;

}  // namespace

AgentDatagrams::AgentDatagrams(World& world)
    : world_(world),
      scenario_(world.scenario.agent_datagrams),
      random_(mix(world.seed) - 2),
      sockets_(world.scenario.job.shape.nodes) {}

void AgentDatagrams::send(NodeId from, NodeId to, ConstBytes bytes) {
  SIM_EXPECT(to >= 0 && to < std::ssize(sockets_) && to != from && !bytes.empty(),
             "machine {} sent a datagram of {} bytes to {}", from, bytes.size(), to);
  if (scenario_.are_blocked) {
    SLUICE_MARK("sim: a firewall dropped an agent's datagram");
    return;
  }
  if (has_mishap() || world_.network.drops(from, to, bytes.size())) return;
  ByteString datagram(bytes.begin(), bytes.end());
  if (has_mishap()) launch(from, to, datagram);
  if (has_mishap()) {
    SLUICE_MARK("sim: an agent's datagram was altered");
    datagram[random_.below(bytes.size())] ^= std::byte{1} << random_.below(8);
    if (random_.percent(30)) datagram.resize(random_.below(2 * bytes.size()));
  }
  launch(from, to, datagram);
}

void AgentDatagrams::launch(NodeId from, NodeId to, const ByteString& bytes) {
  const std::optional<Duration> queueing =
      world_.bottleneck.delay_of_datagram(from, to, bytes.size());
  if (!queueing) {
    SLUICE_MARK("sim: the bottleneck dropped an agent's datagram");
    return;
  }
  Duration delay = *queueing + world_.scenario.network.draw(random_);
  if (has_mishap()) delay += random_.spread(100us, kLongestLateness);
  world_.timeline.after(delay, [this, from, to, bytes] {
    if (!world_.network.drops(from, to, bytes.size())) receive(to, bytes);
  });
}

// A full socket keeps the oldest, so an agent that wakes from a long pause reads only stale ones.
void AgentDatagrams::receive(NodeId node, const ByteString& bytes) {
  if (world_.hosts[node].is_gone()) return;
  if (sockets_[node].size() == scenario_.socket_capacity) {
    SLUICE_MARK("sim: an agent's socket had no room for a datagram");
    return;
  }
  sockets_[node].push_back(bytes);
  world_.hosts[node].wake();
}

std::optional<ByteString> AgentDatagrams::read_ahead_of(NodeId node, std::size_t events_left) {
  std::deque<ByteString>& socket = sockets_[node];
  if (socket.empty() || random_.below(socket.size() + events_left) >= socket.size()) {
    return std::nullopt;
  }
  ByteString bytes = std::move(socket.front());
  socket.pop_front();
  if (has_mishap()) play_back_later(node, bytes);
  return bytes;
}

// By a stranger, whom no cut hinders, and who may outlive the sender. Only what has been read is
// played back, so it never tells its receiver anything new.
void AgentDatagrams::play_back_later(NodeId node, const ByteString& bytes) {
  const NodeId to = random_.percent(70) ? node : random_.below(world_.scenario.job.shape.nodes);
  world_.timeline.after(random_.percent(50) ? random_.spread(1us, 1s) : random_.up_to(30s),
                        [this, to, bytes] {
                          SLUICE_MARK("sim: an agent's datagram was played back");
                          receive(to, bytes);
                        });
}

}  // namespace sluice::sim
