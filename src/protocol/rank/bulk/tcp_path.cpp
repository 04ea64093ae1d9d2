#include "protocol/rank/bulk/tcp_path.h"

#include "base/mark.h"

namespace sluice {
namespace {

using End = bulk::Connection::End;

// Dials that cross, or that come while a rank's own are under way, may exceed its limit by so many.
constexpr std::size_t kSpareConnections = 6;

}  // namespace

bool TcpPath::is_for(const SendRequest& send) {
  return send.data.bytes >= shared_.limits.least_bytes &&
         !shared_.port.is_local(send.destination) && shared_.sockets.listen();
}

std::optional<std::uint64_t> TcpPath::expose(SendRequest& send) {
  if (!is_for(send)) return std::nullopt;
  ++exposed_sends_;
  must_flush_ = true;
  return kKey;
}

void TcpPath::conceal(SendRequest& send) {
  --exposed_sends_;
  must_flush_ = true;
  if (!send.serving.linked) return;
  for (const auto& connection : connections_) connection->stop_serving(send);
}

// A firewall may leave a dial unanswered, so no message waits for one. It sets out in chunks, and
// is offered again if the connection is ready before it has all arrived.
bool TcpPath::fetch(ReceiveRequest& receive, std::uint64_t key) {
  const RankId peer = receive.matched.source;
  // A matched probe loses the key. Of a message that could have been eager, the sender may then
  // have only a copy, which is not exposed.
  const bool is_exposed =
      key == kKey || key == kPushedKey || receive.matched.bytes > shared_.eager_bytes;
  if (!is_exposed || receive.pulled_bytes < shared_.limits.least_bytes ||
      shared_.port.is_local(peer)) {
    return false;
  }
  const Time now = shared_.port.now();
  if (Connection* const connection = chosen_for(peer)) {
    must_flush_ = true;
    return connection->receiver().fetch(receive, now);
  }
  if (!bulk::take_early_data(shared_, receive, now)) {
    note_unconnected(peer, receive.pulled_bytes, now);
    return false;
  }
  shared_.owner.on_fetch_ended(receive);
  return true;
}

std::size_t TcpPath::room_for(const SendRequest& send) {
  Connection* const connection = is_for(send) ? chosen_for(send.destination) : nullptr;
  return connection ? connection->room_for(send) : 0;
}

ConstBytes TcpPath::push(const SendRequest& send) {
  must_flush_ = true;
  return chosen_for(send.destination)->push(send, shared_.port.now());
}

void TcpPath::on_eager_message(const Envelope& envelope) {
  const RankId peer = envelope.source;
  if (shared_.port.is_local(peer) || chosen_for(peer) || !has_room_for_short_messages()) return;
  note_unconnected(peer, envelope.bytes, shared_.port.now());
}

// Both ranks notice it at about the same time, so one of them dials.
void TcpPath::on_conversation(RankId peer) {
  if (peer < self_ && has_room_for_short_messages() && !is_connecting_to(peer) &&
      shared_.health.may_try(peer, shared_.port.now())) {
    SLUICE_MARK("stream: a conversation was worth a dial");
    dial(peer);
  }
}

PacketPath::Room TcpPath::reserve(RankId peer, std::size_t payload_bytes) {
  must_flush_ = true;
  reserved_in_ = chosen_for(peer);
  return reserved_in_->packets().reserve(payload_bytes);
}

void TcpPath::commit(std::uint32_t number, const PacketHeader& header) {
  reserved_in_->packets().commit(number, header);
  if (header.kind == PacketKind::kMessage) shared_.sockets.on_packet_for(header.destination);
}

void TcpPath::make_way(RankId peer) { chosen_for(peer)->packets().make_way(shared_.port.now()); }

TcpPath::Connection* TcpPath::chosen_for(RankId peer) const {
  for (const auto& connection : connections_) {
    if (connection->peer() == peer && connection->is_chosen()) return connection.get();
  }
  return nullptr;
}

bool TcpPath::is_connecting_to(RankId peer) const {
  return std::ranges::find(dialled_, peer) != dialled_.end() ||
         std::ranges::find(connections_, peer, &Connection::peer) != connections_.end();
}

// On a distant network only the connections with large messages count against the lower limit.
bool TcpPath::is_full() const {
  const BulkLimits& limits = shared_.limits;
  if (count() >= limits.most_connections) return true;
  if (is_near_ || count() < limits.most_distant_connections) return false;
  const auto is_light = [](const auto& each) { return each->is_light(); };
  return count() - std::ranges::count_if(connections_, is_light) >= limits.most_distant_connections;
}

// Those manage well enough without, so they leave a third of the connections to longer ones.
bool TcpPath::has_room_for_short_messages() const {
  return 3 * count() < 2 * shared_.limits.most_connections && !is_full();
}

void TcpPath::note_unconnected(RankId peer, std::uint64_t bytes, Time now) {
  if (is_connecting_to(peer)) {
    SLUICE_MARK("bulk: a message did not wait for a dial");
    return;
  }
  if (!shared_.owner.is_worth_a_dial()) return;
  std::uint64_t& unconnected = bytes_unconnected_[peer];
  unconnected += bytes;
  if (unconnected < shared_.limits.bytes_worth_a_dial || !shared_.health.may_try(peer, now)) return;
  if (is_full()) {
    SLUICE_MARK("bulk: no room for another connection");
    return;
  }
  bytes_unconnected_.erase(peer);
  dial(peer);
}

void TcpPath::dial(RankId peer) {
  if (shared_.sockets.dial(peer)) dialled_.push_back(peer);
}

void TcpPath::on_news(const RankConnection& socket, Time now) {
  if (socket.is_dialer) SLUICE_CHECK(std::erase(dialled_, socket.peer) == 1);
  if (socket.id == 0) {
    SLUICE_MARK("bulk: a dial failed");
    return shared_.health.on_error(socket.peer, now);
  }
  if (!is_wanted(socket, now)) {
    SLUICE_MARK("bulk: a connection was not wanted");
    return shared_.sockets.close(socket.id);
  }
  Connection& made = *connections_.emplace_back(std::make_unique<Connection>(shared_, socket, now));
  is_near_ |= made.flight().is_near();
  share_least_flights();
  if (socket.peer < self_) choose(made, now);
}

// A peer dials again only when it has given up its last connection, whose reset may never come. But
// a call soon after this rank's own dial has only crossed that.
bool TcpPath::is_wanted(const RankConnection& socket, Time now) const {
  if (connections_.size() >= shared_.limits.most_connections + kSpareConnections) return false;
  const Connection* const present = chosen_for(socket.peer);
  if (!present || present->end() != End::kNotYet || socket.peer > self_) return true;
  if (socket.is_dialer) return false;
  return present->is_dialer() ? now - present->made_at() > shared_.limits.timeout
                              : present->id() < socket.id;
}

void TcpPath::choose(Connection& connection, Time now) {
  if (Connection* const present = chosen_for(connection.peer())) {
    SLUICE_MARK("bulk: a connection replaced another");
    present->give_up(End::kGivenUp);
    present->close();
  }
  connection.choose(now);
}

// A connection that had been working is dialled again at once. Each such try brings at least one
// frame, so this cannot go on for ever.
void TcpPath::close(Connection& connection, Time now) {
  const RankId peer = connection.peer();
  const bulk::TcpReceiver& receiver = connection.receiver();
  const bool was_chosen = connection.is_chosen();
  const bool is_lost = connection.end() == End::kLost;
  const bool dials_again = is_lost && receiver.is_busy() && receiver.has_delivered();
  if (connection.end() == End::kOverdue && receiver.has_messages()) {
    SLUICE_MARK("bulk: a connection fell silent");
    shared_.health.on_silent_message(peer, now);
  } else if (connection.end() == End::kOverdue && was_chosen) {
    shared_.health.on_silent_trial(peer, now);
  } else if (!dials_again && connection.has_disappointed() && (was_chosen || !chosen_for(peer))) {
    shared_.health.on_error(peer, now);
  }
  connection.close();
  if (!dials_again || std::ranges::find(dialled_, peer) != dialled_.end()) return;
  SLUICE_MARK("bulk: dialled again after a reset");
  dial(peer);
}

// One near connection speaks for all, since the later ones are dialled through its queue.
void TcpPath::share_least_flights() {
  if (!is_near_) return;
  for (const auto& connection : connections_) connection->flight().share_among(connections_.size());
}

bool TcpPath::receive() {
  const bool has_news = shared_.sockets.take_stir() || must_read_;
  if (!has_news && (deadline_ == kNever || shared_.port.now() < deadline_)) return false;
  must_flush_ = true;
  const Time now = shared_.port.now();
  bool progressed = false;
  for (; const std::optional<RankConnection> news = shared_.sockets.take_news();
       progressed = true) {
    on_news(*news, now);
  }
  shared_.early.expire(now);
  const bool are_in_the_way = is_full();
  for (const auto& connection : connections_) {
    if (connection->is_closed()) continue;
    if (!connection->is_chosen() && connection->was_chosen_by_peer(now)) choose(*connection, now);
    if (connection->is_chosen()) progressed |= connection->read(now);
    connection->check_timers(are_in_the_way, now);
    if (connection->end() != End::kNotYet) close(*connection, now);
  }
  if (std::erase_if(connections_, [](const auto& each) { return each->is_closed(); }) == 0)
    return progressed;
  share_least_flights();
  return true;
}

bool TcpPath::flush() {
  if (!std::exchange(must_flush_, false)) return false;
  const Time now = shared_.port.now();
  const bool are_in_the_way = is_full();
  RankConnections::Outlook outlook{.is_waiting = exposed_sends_ > 0,
                                   .wake_at = shared_.early.deadline()};
  const bool may_hold = shared_.sockets.may_hold_packets();
  bool progressed = false;
  for (const auto& connection : connections_) {
    progressed |= may_hold ? connection->hold_or_write(now) : connection->write(now);
    connection->add_to(outlook, are_in_the_way, now);
  }
  deadline_ = std::min(outlook.wake_at, outlook.spins_until);
  must_read_ = outlook.is_waiting || outlook.can_go_on;
  shared_.sockets.expect(outlook);
  return progressed;
}

}  // namespace sluice
