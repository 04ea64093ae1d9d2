#include "world/lanes.h"

#include "engine/violation.h"
#include "world/lossy_tcp.h"
#include "world/world.h"

namespace sluice::sim {

Host& ModelWire::host() const { return world_.hosts[node_]; }

std::optional<std::size_t> ModelWire::write(int slot, ConstBytes credit, ConstBytes records) {
  return world_.network.write_to_lane(host().lanes().connection_in(slot), credit, records);
}

std::optional<std::size_t> ModelWire::read(int slot, Bytes room) {
  return world_.network.read_from_lane(host().lanes().connection_in(slot), room);
}

TcpState ModelWire::tcp_state(int /*slot*/) { return tcp_state_on(node_, now()); }

Time ModelWire::now() const { return host().clock(world_.timeline.now()); }

LaneWire::Intake ModelWire::reserve_in_inbox(int slot, const PacketHeader& header,
                                             std::size_t bytes) {
  Rank& rank = world_.ranks[header.destination];
  if (rank.closed() && is_worth_trimming(header, bytes)) return Intake::kUnwanted;
  if (!rank.inbox_has_room(bytes)) return Intake::kFull;
  host().lanes().begin_delivery(delivering_from_ = slot);
  return Intake::kReserved;
}

bool ModelWire::commit_to_inbox(const PacketHeader& header, ConstBytes payload) {
  if (!host().lanes().decide_delivery(delivering_from_)) return false;
  world_.ranks[header.destination].receive({header, ByteString(payload.begin(), payload.end())});
  return true;
}

std::uint32_t ModelWire::delivered_by_agent(RankId source) const {
  return host().lanes().count_from_agent(source);
}

PoolPressure ModelWire::pool_pressure() const { return host().pool_pressure(); }
bool ModelWire::job_is_stopped() const { return host().is_stopped(); }
void ModelWire::wake_agent() { host().wake(); }

void ModelWire::wake_senders() {
  for (const RankId id : host().ranks()) world_.ranks[id].on_cleared(Rank::kFullLane);
}

// A few machines have no cores to spare, and so no lanes.
HostLanes::HostLanes(World& world, NodeId node)
    : ModelWire(world, node),
      random_(mix(world.seed + 7) + node),
      limits_(random_.percent(95) ? world.scenario.lanes.limits : LaneLimits{}),
      blocks_(LaneMemory::bytes_for(limits_) / sizeof(Block) + 1),
      memory_(limits_, blocks_.front().bytes.data()),
      connections_(limits_.slots),
      delivered_by_agent_(world.scenario.job.shape.ranks) {}

void HostLanes::on_socket_event(ConnectionId connection) {
  const auto slot = std::ranges::find(connections_, connection) - connections_.begin();
  own_events_ |= SharedSet::bit(static_cast<int>(slot));
  if (is_watching_) host().wake();
  stir_spinners();
}

std::uint64_t HostLanes::readable(std::uint64_t lanes) const {
  for (std::uint64_t left = lanes; left != 0; left &= left - 1) {
    const int slot = std::countr_zero(left);
    if (!world().network.is_readable(connections_[slot])) lanes &= ~SharedSet::bit(slot);
  }
  return lanes;
}

void HostLanes::stir_spinners() {
  const LaneBoard& board = memory_.board();
  if (!board.has_work() && readable(board.open.load() & ~board.blocked.load()) == 0) return;
  for (const RankId id : host().ranks()) world().ranks[id].remote().stir();
}

bool HostLanes::adopt(ConnectionId connection, std::vector<LaneTicket> tickets) {
  const LaneTicket& ticket = tickets.front();
  if (random_.percent(world().scenario.lanes.refused_percent)) return false;
  SIM_TRACE(world().timeline, "machine {} opens lane {} with {}, in slot {}, on connection {}",
            host().node(), ticket.number, ticket.peer, ticket.slot, connection);
  connections_[ticket.slot] = connection;
  world().network.give_to_lanes(connection);
  for (const RankId id : host().ranks()) {
    world().ranks[id].remote().offer(tickets[id - *host().ranks().begin()]);
  }
  return true;
}

void HostLanes::reset(int slot) {
  SIM_TRACE(world().timeline, "machine {} closes the lane in slot {}", host().node(), slot);
  world().network.reset_as_rank(connections_[slot]);
}

void HostLanes::announce_changes() {
  for (const RankId id : host().ranks()) world().ranks[id].demand_attention();
}

bool HostLanes::has_bytes_in_flight(int slot) {
  return world().network.socket_queue(connections_[slot]).bytes_in_flight > 0;
}

bool HostLanes::is_shown_by_a_rank(LaneVisit visit) const {
  for (const RankId id : host().ranks()) {
    if (world().ranks[id].remote().visit() == visit) return true;
  }
  return false;
}

}  // namespace sluice::sim
