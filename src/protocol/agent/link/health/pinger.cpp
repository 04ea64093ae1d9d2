#include "protocol/agent/link/health/pinger.h"

namespace sluice::link {

void Pinger::set_active(bool is_active) {
  context_.links_pinging += is_active - std::exchange(is_active_, is_active);
  SLUICE_CHECK(context_.links_pinging >= is_active && (!is_active || peers_incarnation_));
}

void Pinger::set_idle_haste(bool is_in_haste) {
  context_.idle_links_in_haste += is_in_haste - std::exchange(is_in_haste_, is_in_haste);
}

bool Pinger::has_asked_long() const {
  return last_turn_ >= health_.doubt_from() + kCongestedMoment;
}

bool Pinger::is_late_but_answered() const {
  return context_.congestion.calls_for_thrift(last_turn_) &&
         last_turn_ < context_.last_datagram + kLongestWait;
}

// Two for each round trip at first, and then as many as the machine allows.
Duration Pinger::interval() const {
  if (is_in_haste_) {
    return std::clamp(context_.idle_links_in_haste * kPingIntervalForEachLink,
                      kShortestPingInterval, kIdlePingInterval);
  }
  if (health_.is_idle()) return kIdlePingInterval;
  const Duration share = context_.links_pinging * kPingIntervalForEachLink;
  const Duration pace = has_asked_long() ? Duration{} : std::min(health_.round_trip() / 2, kMoment);
  // Just before the limit, every moment counts towards a verdict in hindsight.
  const Time limit = health_.suspect_from();
  const bool is_near_limit = last_turn_ < limit && last_turn_ >= limit - kCongestedMoment;
  const bool is_gentle = context_.congestion.was_lately(last_turn_) && !is_near_limit;
  const Duration usual =
      std::max({is_gentle ? kCongestedPingInterval : kShortestPingInterval, share, pace});
  if (!context_.congestion.calls_for_thrift(last_turn_)) return usual;
  const Duration longest =
      last_turn_ >= health_.suspect_from() ? kShortestThriftyInterval : kLongestThriftyInterval;
  return std::max(usual, std::clamp(kThrift * share, kShortestThriftyInterval, longest));
}

void Pinger::ping(Time now, Receipt receipt) {
  last_turn_ = last_ping_ = now;
  send({.kind = Ping::kPing, .sent = now, .receipt = receipt});
}

// The peer may not know us yet and ignore it. If it were played back later, its pong would pass for
// a late answer.
void Pinger::try_datagrams(Time now) {
  ping(now);
  last_answered_ = now;
}

void Pinger::pong(Receipt receipt) {
  send({.kind = Ping::kPong, .sent = peers_last_ping_, .receipt = receipt});
}

void Pinger::send_train(std::size_t packet_bytes, Time now) {
  const TrainMaker::Train train = train_maker_.make(packet_bytes);
  SLUICE_CHECK(train.wagons <= kMostWagons);
  for (Wagon wagon{0, train.needed}; wagon.place < train.wagons; ++wagon.place) {
    send({.kind = Ping::kWagon, .sent = now, .receipt = {std::bit_cast<std::uint32_t>(wagon)}},
         train.datagram_bytes);
  }
}

// A slow answer shows that there is a real queue, and then longer wagons have nothing to tell.
void Pinger::on_train_report(bool had_room) {
  if (had_room) return train_maker_.keep_length();
  if (health_.tcp_round_trip() <= kPromptRoundTrip) train_maker_.try_longer_wagons();
}

void Pinger::report_on_train(Time now) {
  if (const std::optional<TrainReport> report = trains_.take_report(now)) {
    send({.kind = report->had_room ? Ping::kRoom : Ping::kNoRoom, .sent = report->train_sent});
  }
}

void Pinger::send(Ping datagram, std::size_t padded_bytes) {
  datagram.from = context_.config.self;
  datagram.sign({context_.config.key, context_.incarnation, peers_incarnation_.value()});
  std::array<std::byte, TrainMaker::kLongestWagon> bytes{};
  std::memcpy(bytes.data(), &datagram, sizeof datagram);
  context_.wire.send_datagram(peer_, ConstBytes(bytes).first(padded_bytes));
}

void Pinger::call(NodeId suspect, Time now) {
  send({.kind = Ping::kCall, .sent = now, .receipt = std::bit_cast<Receipt>(Hearsay{suspect})});
}

void Pinger::testify(Hearsay hearsay, Time called) {
  send({.kind = Ping::kTestimony, .sent = called, .receipt = std::bit_cast<Receipt>(hearsay)});
}

bool Pinger::is_authentic(const Ping& datagram) const {
  return peers_incarnation_ &&
         datagram.is_signed_by({context_.config.key, *peers_incarnation_, context_.incarnation});
}

bool Pinger::believes(const Ping& datagram, Time now) {
  const bool is_call = datagram.kind == Ping::kCall;
  Time& latest = is_call ? peers_last_call_ : last_testified_;
  if (!is_authentic(datagram) || datagram.sent <= latest || (!is_call && datagram.sent > now)) {
    return false;
  }
  latest = datagram.sent;
  return true;
}

bool Pinger::on_datagram(const Ping& datagram, Time now) {
  if (!is_authentic(datagram)) return false;
  context_.last_datagram = now;
  if (datagram.kind == Ping::kPing) {
    if (datagram.sent <= peers_last_ping_) return false;
    peers_last_ping_ = datagram.sent;
    owes_pong_ = true;
    return true;
  }
  if (datagram.kind == Ping::kWagon) {
    trains_.on_wagon(datagram.sent, std::bit_cast<Wagon>(datagram.receipt.frames), now);
    return false;
  }
  if (datagram.kind != Ping::kPong) {
    return datagram.sent > std::exchange(last_reported_, std::max(last_reported_, datagram.sent));
  }
  // A pong proves no more than that the peer was alive at its ping, so saving it up gains nothing.
  if (datagram.sent <= last_answered_ || datagram.sent > now) return false;
  last_answered_ = datagram.sent;
  last_pong_ = now;
  return true;
}

}  // namespace sluice::link
