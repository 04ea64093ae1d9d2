#include "protocol/agent/flow/outflows.h"

#include "base/mark.h"

namespace sluice {

Outflows::Outflows(const FlowConfig& config, const Grid& grid, HeavyPairs& heavy_pairs,
                   LinkSet& links, Recovery& recovery)
    : config_(config),
      grid_(grid),
      heavy_pairs_(heavy_pairs),
      links_(links),
      recovery_(recovery),
      writer_(links, config.self),
      quota_(config.credit.queued_total, config.job.shape, config.self),
      flows_(config.job.shape.nodes) {}

Outflows::Flow& Outflows::flow_to(NodeId destination) {
  std::unique_ptr<Flow>& flow = flows_[destination];
  if (!flow) [[unlikely]] {
    flow = std::make_unique<Flow>();
    flow->destination = destination;
    flow->hop = grid_.first_hop(config_.self, destination);
    flow->limit = flow->standing = standing_share(config_.credit.standing_total, config_.job.shape);
    flow->credit_serial = static_cast<std::uint32_t>(config_.counter_origin);
    steer(*flow);
  }
  return *flow;
}

void Outflows::submit(PacketHeader header, ConstBytes payload) {
  const JobShape& shape = config_.job.shape;
  SLUICE_CHECK(header.destination >= 0 && header.destination < shape.ranks);
  Flow& flow = flow_to(shape.node_of(header.destination));
  heavy_pairs_.on_sent(flow.destination, header, payload.size());
  if (trim(flow, header, payload.size())) payload = {};
  const bool is_withheld = flow.notice.is_busy(header.destination);
  if (!is_withheld && flow.queued.empty() && may_send(flow, credit_for(payload.size()))) {
    return transmit(flow, header, payload);
  }
  std::list<QueuedPacket>& queue = is_withheld ? flow.withheld : flow.queued;
  const std::uint64_t bytes = queue.emplace_back(header, payload).credit();
  quota_.add(header.source, bytes);
  if (is_withheld) quota_.set_withheld(header.source, bytes, true);
  to_serve_.include(flow);
}

// A closed receiver would reject the message. Its header alone gets it rejected just as well.
bool Outflows::trim(const Flow& flow, PacketHeader& header, std::size_t payload_bytes) {
  if (!flow.notice.is_closed(header.destination) || !is_worth_trimming(header, payload_bytes)) {
    return false;
  }
  SLUICE_MARK("flow: trimmed for a closed rank");
  header.flags |= kTrimmed;
  return true;
}

void Outflows::trim_queued(Flow& flow) {
  for (QueuedPacket& packet : flow.queued) {
    PacketHeader header = packet.header();
    if (!trim(flow, header, packet.payload().size())) continue;
    quota_.remove(header.source, packet.payload().size());
    packet = QueuedPacket(header, {});
    flow.request_is_stale = true;
  }
}

// Order matters only among the packets for one rank, and those always move together.
void Outflows::on_notice(Flow& flow, RankNotice notice) {
  const auto move_packets = [&](auto& from, auto& to, bool for_busy_ranks) {
    for (auto next = from.begin(); next != from.end();) {
      const auto packet = next++;
      if (notice.is_busy(packet->header().destination) != for_busy_ranks) continue;
      quota_.set_withheld(packet->header().source, packet->credit(), for_busy_ranks);
      to.splice(to.end(), from, packet);
      flow.request_is_stale = true;
    }
  };
  if (notice.busy != flow.notice.busy) {
    move_packets(flow.queued, flow.withheld, true);
    if (!flow.withheld.empty()) SLUICE_MARK("flow: withheld from a busy rank");
    move_packets(flow.withheld, flow.queued, false);
  }
  flow.notice = std::move(notice);
  trim_queued(flow);
}

void Outflows::on_credit(NodeId from, const CreditBody& credit, ConstBytes tail) {
  Flow& flow = flow_to(from);
  flow.limit = std::max(flow.limit, credit.limit);
  if (static_cast<std::int32_t>(credit.serial - flow.credit_serial) > 0) {
    flow.credit_serial = credit.serial;
    flow.request_is_stale |= credit.standing < flow.standing;
    flow.standing = credit.standing;
    flow.is_heavy_there = credit.heavy != 0;
    RankNotice notice = RankNotice::from_tail(tail, credit.closed_ranks);
    if (notice != flow.notice) on_notice(flow, std::move(notice));
  }
  if (credit.may_switch) take_new_route(flow);
  steer(flow);
  to_serve_.include(flow);
}

// Starts a change of route if one is due. A direct link needs both ends to count the pair as heavy,
// so that neither gets more links than it has places for heavy pairs.
void Outflows::steer(Flow& flow) {
  const NodeId peer = flow.destination;
  if (flow.route == Route::kAwaitingOldRoute || grid_.adjacent(config_.self, peer)) return;
  const bool wants_direct = config_.job.routing == Routing::kDirect ||
                            (flow.is_heavy_there && heavy_pairs_.contains(peer));
  if (flow.hop == peer) {
    if (!wants_direct) leave_old_route(flow);
  } else if (wants_direct && flow.route == Route::kSettled) {
    flow.route = Route::kAwaitingLink;
    links_.open_for_now(peer);
    if (links_.is_ready(peer)) leave_old_route(flow);
  } else if (!wants_direct && flow.route == Route::kAwaitingLink) {
    flow.route = Route::kSettled;
    links_.release(peer);
  }
}

void Outflows::on_link_up(NodeId peer) {
  Flow* flow = flows_[peer].get();
  if (flow && flow->route == Route::kAwaitingLink) leave_old_route(*flow);
}

// Nothing may take the new route until all that took the old one has arrived.
void Outflows::leave_old_route(Flow& flow) {
  flow.route = Route::kAwaitingOldRoute;
  send_request(flow, true);
}

void Outflows::take_new_route(Flow& flow) {
  require_of_peer(flow.route == Route::kAwaitingOldRoute, "answer to no change of route");
  flow.route = Route::kSettled;
  if (flow.hop != flow.destination) {
    SLUICE_MARK("flow: switched to a direct link");
    flow.hop = flow.destination;
    return;
  }
  SLUICE_MARK("flow: switched back to its relay");
  links_.release(flow.destination);
  flow.hop = grid_.first_hop(config_.self, flow.destination);
  send_request(flow, false);  // credit comes back by the route that was used last
}

bool Outflows::may_send(const Flow& flow, std::uint64_t credit) const {
  return !recovery_.is_stopped() && flow.route != Route::kAwaitingOldRoute &&
         credit <= flow.limit - flow.position;
}

void Outflows::transmit(Flow& flow, const PacketHeader& header, ConstBytes payload) {
  writer_.send_via(flow.hop, flow.destination, RecordKind::kData,
                   DataBody{flow.position, recovery_.epochs_ended(), header}, payload);
  flow.position += credit_for(payload.size());
  ++flow.packets;
  recovery_.drain().on_sent(flow.hop);
}

void Outflows::advance() {
  while (!recovery_.is_stopped() && !to_serve_.empty()) serve(to_serve_.pop_front());
}

void Outflows::serve(Flow& flow) {
  if (flow.route == Route::kAwaitingOldRoute) return;
  while (!flow.queued.empty() && may_send(flow, flow.queued.front().credit())) {
    const QueuedPacket& packet = flow.queued.front();
    transmit(flow, packet.header(), packet.payload());
    quota_.remove(packet.header().source, packet.credit());
    flow.queued.pop_front();
  }
  request_credit(flow);
}

// If a thousand flows each held credit for part of a packet, they could tie up the destination's
// whole budget, and none could send. So a request always ends on a packet's boundary, and a loan
// that cannot be used at once is given back.
void Outflows::request_credit(Flow& flow) {
  const bool is_waiting = flow.wanted > flow.limit;
  const bool is_stale = std::exchange(flow.request_is_stale, false);
  // Giving back moves the target. Doing so for each grant of an older target would never end.
  const bool gives_back = flow.limit - flow.position > flow.standing && (!is_waiting || is_stale);
  if (gives_back) {
    SLUICE_MARK("flow: unused credit given back");
    flow.position = flow.limit - flow.standing;
  }
  const bool must_revise = gives_back || (is_stale && is_waiting);
  if (!must_revise && (is_waiting || flow.queued.empty())) return;

  const std::uint64_t largest = flow.limit + config_.credit.largest_loan;
  flow.wanted = flow.position;
  for (const QueuedPacket& packet : flow.queued) {
    if (flow.wanted > flow.position && flow.wanted + packet.credit() > largest) break;
    flow.wanted += packet.credit();
  }
  // With the standing amount on top, no further credit has to follow the data.
  const std::uint64_t hoped = flow.queued.empty() ? 0 : flow.wanted + flow.standing;
  flow.spare =
      static_cast<std::uint32_t>(std::max(flow.wanted, std::min(hoped, largest)) - flow.wanted);
  send_request(flow, false);
}

void Outflows::send_request(const Flow& flow, bool is_switching) {
  writer_.send_via(flow.hop, flow.destination, RecordKind::kCreditRequest,
                   CreditRequestBody{flow.position, flow.wanted, flow.spare, is_switching});
}

}  // namespace sluice
