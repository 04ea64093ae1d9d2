#include "test_cluster.h"

namespace sluice::testing {

TestCluster::TestCluster(const JobSettings& job, const CreditLimits& credit) : shape_(job.shape) {
  for (NodeId node = 0; node < shape_.nodes; ++node) {
    hosts_.emplace_back(*this, MachineConfig{.job = job, .self = node, .credit = credit});
  }
  for (RankId rank = 0; rank < shape_.ranks; ++rank) {
    hosts_[shape_.node_of(rank)].machine.on_rank_joined(rank);
  }
  run(300ms);
}

void TestCluster::send(RankId from, RankId to, int messages, std::size_t bytes) {
  for (int i = 0; i < messages; ++i)
    send({.kind = PacketKind::kMessage, .source = from, .destination = to, .amount = bytes}, bytes);
}

void TestCluster::send(PacketHeader header, std::size_t payload_bytes) {
  header.tag = sent_[{header.source, header.destination}]++;
  hosts_[shape_.node_of(header.source)].outboxes_[header.source].emplace_back(header,
                                                                              payload_bytes);
}

void TestCluster::empty_inbox(RankId rank) {
  full_inboxes.erase(rank);
  hosts_[shape_.node_of(rank)].machine.advance(now);
}

void TestCluster::run(Duration length) {
  for (const Time end = now + length; now < end; now += 250us) {
    for (Host& host : hosts_) {
      if (!host.is_frozen) host.turn();
    }
  }
}

void TestCluster::post(ConnectionId to, std::function<void(LinkSet&)> event) {
  if (dead_paths.contains(std::minmax(owners_[to], owners_[to ^ 1]))) lost_.insert(to);
  if (lost_.contains(to)) return;
  hosts_[owners_[to]].arrivals_.emplace_back(now + delay, std::move(event));
}

// Like a real agent, it sleeps until an event or its deadline.
void TestCluster::Host::turn() {
  static const std::vector<std::byte> payload(kMaxPayload);
  const Time now = cluster_.now;
  bool is_awake = machine.deadline() <= now;
  for (; !arrivals_.empty() && arrivals_.front().first <= now; arrivals_.pop_front()) {
    arrivals_.front().second(machine.links());
    is_awake = true;
  }
  for (auto& [rank, outbox] : outboxes_) {
    for (; !outbox.empty() && machine.accepts_from(rank); outbox.pop_front()) {
      machine.submit(outbox.front().first, ConstBytes(payload).first(outbox.front().second));
      is_awake = true;
    }
  }
  if (is_awake) machine.advance(now);
}

bool TestCluster::Host::deliver(const PacketHeader& header, ConstBytes) {
  if (cluster_.full_inboxes.contains(header.destination)) return false;
  if (header.has(kTrimmed)) cluster_.had_payload_trimmed.insert(header.destination);
  EXPECT_EQ(header.tag, (cluster_.delivered_[{header.source, header.destination}]++));
  cluster_.on_delivered(header);
  return true;
}

ConnectionId TestCluster::Host::dial(NodeId peer) {
  const ConnectionId ours = cluster_.owners_.size();
  cluster_.owners_.insert(cluster_.owners_.end(), {self_, peer});
  connections.insert(ours);
  cluster_[peer].connections.insert(ours ^ 1);
  cluster_.post(ours ^ 1, [=, this](LinkSet& links) { links.on_accepted(ours ^ 1, cluster_.now); });
  cluster_.post(ours, [=, this](LinkSet& links) { links.on_connected(ours, cluster_.now); });
  return ours;
}

std::size_t TestCluster::Host::write(ConnectionId connection, std::span<const ConstBytes> pieces) {
  std::vector<std::byte> bytes;
  for (const ConstBytes piece : pieces) bytes.insert(bytes.end(), piece.begin(), piece.end());
  const std::size_t size = bytes.size();
  if (size > 600 && cluster_.black_holes.contains({self_, cluster_.owners_[connection ^ 1]}))
    cluster_.lost_.insert(connection ^ 1);
  ++writes;
  on_write(cluster_.owners_[connection ^ 1]);
  bytes_written += size;
  cluster_.post(connection ^ 1, [connection, this, bytes = std::move(bytes)](LinkSet& links) {
    links.on_bytes(connection ^ 1, bytes, cluster_.now);
  });
  return size;
}

void TestCluster::Host::close(ConnectionId connection) {
  connections.erase(connection);
  cluster_[cluster_.owners_[connection ^ 1]].connections.erase(connection ^ 1);
  cluster_.post(connection ^ 1,
                [=, this](LinkSet& links) { links.on_closed(connection ^ 1, cluster_.now); });
}

void TestCluster::Host::fill_random(Bytes out) {
  for (std::byte& byte : out) byte = std::byte(cluster_.random_());
}

}  // namespace sluice::testing
