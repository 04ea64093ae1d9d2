#include "world/bottleneck.h"

#include "base/mark.h"

namespace sluice::sim {
namespace {

// A connection that backs off may stay silent for twice as long, which is past the silence limit.
constexpr Duration kLongestStarvation = 6s;

}  // namespace

Bottleneck::Bottleneck(Timeline& timeline, const Scenario& scenario, Random random)
    : timeline_(timeline), racks_(scenario.racks), latency_(scenario.network), random_(random) {}

bool Bottleneck::separates(NodeId one, NodeId other) const {
  return racks_.exist() && racks_.rack_of[one] != racks_.rack_of[other];
}

void Bottleneck::congest(Duration length) { congested_until_ = timeline_.now() + length; }

std::optional<Duration> Bottleneck::admit(NodeId from, std::size_t payload_bytes, bool is_spared) {
  const Instant now = timeline_.now();
  Queue& queue = queues_[racks_.rack_of[from]];
  while (!queue.packets.empty() && queue.packets.front().leaves_at <= now) {
    queue.room_taken -= queue.packets.front().room;
    queue.packets.pop_front();
  }
  if (now < congested_until_) {
    const std::size_t packet_bytes = payload_bytes + kPacketHeaderBytes;
    add_foreign_packets(queue, racks_.foreign_loss_percent[racks_.rack_of[from]]);
    if (queue.room_taken + room_for(packet_bytes) > racks_.queue_packets * kFullPacketBytes) {
      if (!is_spared) {
        SLUICE_MARK("sim: the bottleneck's queue dropped a packet");
        return std::nullopt;
      }
      SLUICE_MARK("sim: a starved path was spared a loss");
    }
    push(queue, packet_bytes);
  }
  const Instant leaves_at = queue.packets.empty() ? now : queue.packets.back().leaves_at;
  queue.last_arrival = std::max(queue.last_arrival, leaves_at + latency_.draw(random_));
  if (leaves_at > now) hold_up_until(queue.last_arrival);
  return queue.last_arrival - now;
}

// A queue that counts packets has no more room for a short one than for a full one.
std::size_t Bottleneck::room_for(std::size_t packet_bytes) const {
  if (!racks_.queue_counts_packets) return packet_bytes;
  return (packet_bytes + kFullPacketBytes - 1) / kFullPacketBytes * kFullPacketBytes;
}

void Bottleneck::push(Queue& queue, std::size_t packet_bytes) {
  const Instant turn = queue.packets.empty() ? timeline_.now() : queue.packets.back().leaves_at;
  const Duration sending(packet_bytes * Duration(1s).count() / racks_.bytes_per_second);
  queue.packets.push_back({turn + sending, room_for(packet_bytes)});
  queue.room_taken += room_for(packet_bytes);
}

// Hundreds of flows would be too dear to simulate one by one. Together they keep the queue so
// nearly full that a full packet finds no room this often, and one in a burst more often.
void Bottleneck::add_foreign_packets(Queue& queue, int loss_percent) {
  if (loss_percent == 0) return;
  const std::size_t left_free = random_.below(100 * kFullPacketBytes / loss_percent);
  const std::size_t limit = racks_.queue_packets * kFullPacketBytes;
  while (queue.room_taken + left_free < limit) {
    push(queue, std::min(kFullPacketBytes, limit - left_free - queue.room_taken));
  }
}

void Bottleneck::on_link_loss(Path path) { starved_since_.try_emplace(path, timeline_.now()); }

// A new connection needs both directions, whichever of them is starved.
bool Bottleneck::spares(Path path) const {
  const auto is_starved = [this](Path direction) {
    const auto since = starved_since_.find(direction);
    return since != starved_since_.end() && timeline_.now() >= since->second + kLongestStarvation;
  };
  return is_starved(path) || is_starved({path.second, path.first});
}

}  // namespace sluice::sim
