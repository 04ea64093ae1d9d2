#include "protocol/agent/link/health/pinger.h"

namespace sluice::link {

void Pinger::set_active(bool is_active) {
  context_.links_pinging += is_active - std::exchange(is_active_, is_active);
  SLUICE_CHECK(context_.links_pinging >= is_active && (!is_active || peers_incarnation_));
}

bool Pinger::has_asked_long() const {
  return last_turn_ >= health_.doubt_from() + kCongestedMoment;
}

// Two for each round trip at first, and then as many as the machine allows.
Duration Pinger::interval() const {
  const Duration share = context_.links_pinging * kPingIntervalForEachLink;
  const Duration pace = has_asked_long() ? Duration{} : std::min(health_.round_trip() / 2, kMoment);
  return std::max({kShortestPingInterval, share, pace});
}

void Pinger::ping(Time now) {
  last_turn_ = now;
  send({.kind = Ping::kPing, .sent = now});
}

void Pinger::pong(Receipt receipt) {
  send({.kind = Ping::kPong, .sent = peers_last_ping_, .receipt = receipt});
}

void Pinger::send(Ping datagram) {
  datagram.from = context_.config.self;
  datagram.sign({context_.config.key, context_.incarnation, peers_incarnation_.value()});
  context_.wire.send_datagram(peer_, std::as_bytes(std::span(&datagram, 1)));
}

bool Pinger::on_datagram(const Ping& datagram, Time now) {
  if (!peers_incarnation_) return false;
  const Ping::Ends ends{context_.config.key, *peers_incarnation_, context_.incarnation};
  if (!datagram.is_signed_by(ends)) return false;
  context_.has_had_a_datagram = true;
  if (datagram.kind == Ping::kPing) {
    owes_pong_ |= datagram.sent > peers_last_ping_;
    peers_last_ping_ = std::max(peers_last_ping_, datagram.sent);
    return false;
  }
  // One pong voids all earlier pings, so nobody can save pongs up to hide a death.
  const Time oldest = std::max(last_pong_, now - kRoundTripLifetime);
  if (datagram.sent <= oldest || datagram.sent > now) return false;
  last_pong_ = now;
  return true;
}

}  // namespace sluice::link
