#include "protocol/rank/base/routes.h"

#include "base/check.h"
#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice {
namespace {

// Only the Port wakes a rank that computes at once. A path is read within milliseconds, which is
// enough where the peer's program is about to call anyway.
bool needs_service_at_once(const PacketHeader& header) {
  if (header.urgency != Urgency::kUrgent) return false;
  switch (header.kind) {
    case PacketKind::kMessage:
      return is_for_window_server(header.context, header.tag);
    case PacketKind::kAck:
    case PacketKind::kAckRequest:
    case PacketKind::kClearToSend:
    case PacketKind::kChunk:
    case PacketKind::kRecall:
    case PacketKind::kFetch:
    case PacketKind::kFetched:
      return false;
    default:
      return true;
  }
}

std::int32_t distance(std::uint32_t from, std::uint32_t to) {
  return static_cast<std::int32_t>(to - from);
}

}  // namespace

std::optional<Bytes> Routes::choose_and_reserve(const PacketHeader& header,
                                                std::size_t payload_bytes) {
  const RankId peer = header.destination;
  Route& route = routes_[peer];
  if (route.is_offered && needs_service_at_once(header)) path_->make_way(peer);
  // While any packets wait for the Port, no more may join them but those that the path has now.
  if (route.is_on_path || (route.is_offered && returned_.empty())) {
    const PacketPath::Room room = path_->reserve(peer, payload_bytes);
    SLUICE_CHECK(!room.is_declined || !route.is_on_path);
    route.is_on_path = route.is_on_path || room.payload;
    if (!room.is_declined) return room.payload;
  }
  if (route.is_returning) send_some_returned();
  return route.is_returning ? std::nullopt : port_.reserve(peer, payload_bytes);
}

bool Routes::pass_over(Route& route, const PacketHeader& header) {
  if (header.kind == PacketKind::kReroute) {
    require_of_peer(distance(header.sequence, route.received) >= 0, "reroute that leaves a gap");
    route.next_in_port = header.sequence;
  } else {
    SLUICE_MARK("route: the port repeated a packet");
    ++route.next_in_port;
  }
  return false;
}

void Routes::count_turn(Route& route, const PacketHeader& header) {
  if (header.kind != PacketKind::kMessage || header.context == kWindowContext) return;
  route.has_spoken = false;
  const bool has_begun = ++route.turns == (turns_of_a_conversation_ + 3) / 4;
  const bool is_steady = route.turns == turns_of_a_conversation_;
  if (is_steady) route.turns = 0;
  if (!(has_begun || is_steady) || route.is_offered || port_.is_local(header.source)) return;
  if (has_begun) path_->expect_conversation();
  if (is_steady) path_->on_conversation(header.source);
}

void Routes::take_back(RankId peer, std::vector<std::byte> row) {
  Route& route = routes_[peer];
  SLUICE_CHECK(route.is_on_path || row.empty());
  if (!route.is_on_path) return;
  route.is_on_path = false;
  route.is_returning = true;
  NumberedPacket first{.number = route.sent};
  if (ConstBytes rest = row; !rest.empty()) first.take_from(rest);
  returned_.push_back({.peer = peer, .row = std::move(row), .reroute_due = first.number});
}

bool Routes::send_some_returned() {
  bool has_sent = false;
  for (auto each = returned_.begin(); each != returned_.end();) {
    const bool has_left = send(*each, has_sent);
    routes_[each->peer].is_returning = !has_left;
    each = has_left ? returned_.erase(each) : each + 1;
  }
  return has_sent;
}

// Returns whether all of it has left.
bool Routes::send(Returned& returned, bool& has_sent) {
  if (returned.reroute_due) {
    if (!port_.reserve(returned.peer, 0)) return false;
    port_.commit({.kind = PacketKind::kReroute,
                  .urgency = Urgency::kQuiet,
                  .source = self_,
                  .destination = returned.peer,
                  .sequence = *std::exchange(returned.reroute_due, std::nullopt)});
    has_sent = true;
  }
  for (ConstBytes row = ConstBytes(returned.row).subspan(returned.bytes_sent); !row.empty();) {
    NumberedPacket packet;
    const ConstBytes payload = packet.take_from(row);
    const std::optional<Bytes> room = port_.reserve(returned.peer, payload.size());
    if (!room) return false;
    std::copy_n(payload.data(), payload.size(), room->data());
    port_.commit(packet.header);
    returned.bytes_sent = returned.row.size() - row.size();
    has_sent = true;
  }
  return true;
}

void Routes::deliver(RankId peer, ConstBytes& row) {
  Route& route = routes_[peer];
  for (ConstBytes rest = row; !rest.empty(); row = rest) {
    NumberedPacket packet;
    const ConstBytes payload = packet.take_from(rest);
    require_of_peer(packet.header.source == peer && packet.header.kind != PacketKind::kReroute,
                    "packet that does not belong on its path");
    const std::int32_t missing = distance(route.received, packet.number);
    if (missing > 0) {
      SLUICE_MARK("route: a packet waited for those in the port");
      return;
    }
    if (missing < 0) {
      SLUICE_MARK("route: a path repeated a packet");
      continue;
    }
    ++route.received;
    ++packets_delivered_;
    is_delivering_ = true;
    reader_.on_packet(packet.header, payload);
    is_delivering_ = false;
  }
}

}  // namespace sluice
