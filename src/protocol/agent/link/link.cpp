#include "protocol/agent/link/link.h"

#include <fmt/format.h>

#include "base/mark.h"
#include "protocol/agent/link/timers.h"
#include "protocol/common/start_timeout.h"

namespace sluice::link {

using enum Link::State;

Link::Link(Context& context, NodeId peer)
    : context_(context),
      peer_(peer),
      stream_(context, peer),
      health_(context),
      dialer_(context.connections, context.config.self, peer) {}

// The states.

Link::State Link::next_state(Time now) const {
  if (!is_up()) return may_dial() ? kCalling : kQueued;
  if (now >= rest_due()) return kResting;
  if (!stream_.connection()) return state_ == kResting ? kResting : kDisconnected;
  if (now >= last_words_due() || (health_.is_stuck() && !is_lost_)) return kStuck;
  return now >= health_.doubt_from() && !is_lost_ ? kInDoubt : kConnected;
}

void Link::enter(State next, Time now) {
  if (next == state_) return;
  const auto is_awake = [](State state) { return state != kClosed && state != kResting; };
  context_.links_awake += is_awake(next) - is_awake(state_);
  context_.counters.links = std::max(context_.counters.links, context_.links_awake);
  state_ = next;

  // A machine that has records to send dials at once. If not, its peer may have some.
  if (next == kCalling && stream_.is_delivered()) dialer_.give_way(now);
  if (next == kResting) {
    SLUICE_MARK("link: rested");
    if (stream_.connection()) drop_connection(now);
  }
  if (next == kResting || next == kConnected) dialer_.stop(now);
  if (next == kStuck) SLUICE_MARK("link: a new connection would do better");
}

void Link::check_invariants() const {
  const Connection* connection = stream_.connection();
  SLUICE_CHECK(is_up() == (state_ >= kConnected));
  SLUICE_CHECK((connection != nullptr) == (state_ >= kConnected && state_ <= kStuck));
  SLUICE_CHECK(!connection || (connection->link == this && connection->session));
  SLUICE_CHECK(!dialer_.is_dialing() || (state_ > kQueued && state_ != kConnected));
  SLUICE_CHECK(context_.links_pinging >= is_pinging_ && (!is_pinging_ || is_up()));
}

void Link::advance(Time now) {
  if (state_ == kClosed) return;
  health_.await(awaits(), stream_.watch(), now);
  judge(now);
  // A peer that asks may only have been kept waiting by us. Our frame then saves its connection.
  if (std::exchange(was_asked_, false)) stream_.hurry_acknowledgement();
  stream_.flush(now);
  enter(next_state(now), now);
  // At the end of the turn, so that the receipt covers all that the turn has read.
  if (std::exchange(owes_pong_, false)) {
    send_ping({.kind = Ping::kPong, .sent = peers_last_ping_, .receipt = stream_.receipt(now)});
  }
  const bool pings = ping_due() != kNever;
  context_.links_pinging += pings - std::exchange(is_pinging_, pings);
  if (now >= ping_due()) ping(now);
  if (now >= dial_due()) dialer_.dial(health_.round_trip(), now).link = this;
  check_invariants();
}

Time Link::deadline() const {
  if (state_ == kClosed) return kNever;
  const Time doubt = state_ == kConnected && !is_lost_ ? health_.doubt_from() : kNever;
  const Time last_words = state_ == kConnected || state_ == kInDoubt ? last_words_due() : kNever;
  return std::min(
      {doubt, last_words, rest_due(), ping_due(), dial_due(), loss_due(), stream_.deadline()});
}

Awaits Link::awaits() const {
  if (!is_up()) return Awaits::kHeartbeats;
  if (!stream_.is_delivered()) return Awaits::kReceipts;
  return stream_.watch() == LinkWatch::kAlways ? Awaits::kHeartbeats : Awaits::kKeepAlives;
}

// Opening and resting.

void Link::open(LinkWatch watch, Need need, Time now) {
  if (watch == LinkWatch::kAlways) stream_.watch_always();
  set_need(need, now);
  if (state_ != kClosed) return;
  health_.await(awaits(), watch, now);  // the machine may be paused before its first turn
  enter(kQueued, now);
}

void Link::set_need(Need need, Time now) {
  if (need_ == Need::kForGood) return;
  need_ = need;
  last_used_ = now;
}

bool Link::needs_connection() const {
  return need_ >= Need::kForNow || awaits() != Awaits::kKeepAlives;
}

Time Link::rest_due() const {
  const bool is_done = need_ == Need::kOver && !needs_connection() && stream_.is_quiet();
  return is_done && state_ != kResting ? last_used_ + context_.config.rest_after : kNever;
}

bool Link::allow_first_dial(Time now) {
  if (may_dial()) return false;
  first_dial_ = now;
  return true;
}

std::optional<Duration> Link::time_awaited(Time now) const {
  if (state_ == kClosed) return std::nullopt;
  if (!is_up()) return now - std::min(now, first_dial_);
  if (now < health_.silence().reaches(kStartNoticeInterval)) return std::nullopt;
  return health_.silence().length(now);
}

// Asking.

// Haste is worth its packets only while a silence can end the job.
Time Link::urgent_from() const {
  if (!is_up() || health_.is_idle()) return kNever;
  return context_.patient_until - kDefaultSilenceLimit;
}

Duration Link::ping_interval() const {
  const Duration share = context_.links_pinging * kPingIntervalForEachLink;
  return std::max(share, std::clamp(health_.round_trip() / 2, kShortestPingInterval, kMoment));
}

Time Link::ping_due() const {
  if (state_ == kConnected || is_lost_) return kNever;
  return std::max({urgent_from(), health_.doubt_from(), last_ping_ + ping_interval()});
}

void Link::ping(Time now) {
  last_ping_ = now;
  send_ping({.sent = now});
  // Where datagrams are dropped, dials must catch a short gap between two cuts.
  if (!context_.has_had_a_datagram && !context_.congestion.is_present(now)) {
    if (Connection* trial = dialer_.dial_in_between(now)) trial->link = this;
  }
}

void Link::send_ping(Ping ping) {
  ping.from = context_.config.self;
  ping.sign({context_.config.key, context_.incarnation, *peer_incarnation_});
  context_.wire.send_datagram(peer_, std::as_bytes(std::span(&ping, 1)));
}

void Link::on_ping(const Ping& ping, Time now) {
  if (!is_up() ||
      !ping.is_signed_by({context_.config.key, *peer_incarnation_, context_.incarnation})) {
    return;
  }
  context_.has_had_a_datagram = true;
  if (ping.kind == Ping::kPing) {
    // A machine whose job has failed does not keep its peer waiting for it.
    owes_pong_ |= ping.sent > peers_last_ping_ && last_words_.empty();
    was_asked_ |= owes_pong_;
    peers_last_ping_ = std::max(peers_last_ping_, ping.sent);
    return;
  }
  // One pong voids all earlier pings, so nobody can save pongs up to hide a death.
  if (ping.sent <= pongs_count_after_ || ping.sent > now || now - ping.sent > kRoundTripLifetime)
    return;
  pongs_count_after_ = now;
  dialer_.hurry();
  // It vouches for a connection that is slow, never for one that cannot be made.
  if (stream_.connection()) on_answer(ping.receipt, now - ping.sent, now);
}

void Link::on_answer(Receipt receipt, Duration round_trip, Time now) {
  SLUICE_MARK("link: a peer in doubt answered");
  health_.on_answer(round_trip, now);
  if (stream_.on_receipt(receipt, now)) health_.on_moved(now);
  health_.await(awaits(), stream_.watch(), now);
}

// Dialling.

Time Link::dial_due() const {
  const Time doubt = health_.doubt_from();
  Time wanted = Time::min();
  switch (state_) {
    case kClosed:
    case kQueued:
    case kConnected:
      return kNever;
    case kInDoubt:
      wanted =
          doubt + std::clamp(kPingsBeforeDialling * ping_interval(), kMoment, kCongestedMoment);
      break;
    case kDisconnected:
      if (health_.is_idle()) wanted = doubt;
      break;
    case kCalling:
    case kStuck:
    case kResting:
      break;
  }
  if (is_lost_) wanted = last_words_due();
  if (!needs_connection() || (health_.is_idle() && context_.closing)) return kNever;
  const Time hurried = std::max(urgent_from(), dialer_.next_dial());
  return std::max(wanted, std::min(hurried, dialer_.next_unhurried_dial()));
}

void Link::set_last_words(ConstBytes record, Time now) {
  last_words_.assign(record.begin(), record.end());
  last_words_said_ = now;
}

// The news of a failure must not wait behind a backlog, so it opens one new connection after
// another.
Time Link::last_words_due() const {
  if (last_words_.empty() || stream_.is_delivered()) return kNever;
  return last_words_said_ + kMoment;
}

void Link::on_dial_refused(Time now) {
  has_found_path_ = true;
  refused_since_ = std::min(refused_since_, now);
}

bool Link::recognises(const Greeting& from_peer) const {
  return !peer_incarnation_ || *peer_incarnation_ == from_peer.incarnation;
}

// If the peer dials only because this machine was slow, what is overdue reaches it ahead of the
// welcome.
bool Link::on_hello(const Greeting& hello, Time now) {
  if (!dialer_.on_hello(hello, !is_up(), now)) return false;
  has_found_path_ = true;
  if (stream_.connection()) {
    health_.on_hello(stream_.on_receipt(hello.receipt, now), now);
    was_asked_ = true;
    stream_.hurry_acknowledgement();
    stream_.flush(now);
  }
  return true;
}

bool Link::on_welcome(const Connection& connection, Time now) {
  if (!stream_.connection()) return true;
  on_answer(connection.transcript.welcome.receipt, now - connection.said_hello, now);
  return next_state(now) == kStuck;
}

bool Link::prefers(const Connection& connection) const {
  return precedence_of(connection.transcript.hello) > precedence_;
}

void Link::adopt(Connection& connection, const Greeting& from_peer, Time now) {
  if (stream_.connection()) {
    SLUICE_MARK("link: connection replaced");
    drop_connection(now);
  }
  dialer_.forget(connection);
  dialer_.stop(now);
  const bool dials_crossed = connection.transcript.hello.generation == generation_of(precedence_);
  precedence_ = precedence_of(connection.transcript.hello);
  const bool comes_up = !is_up() || state_ == kResting;
  if (state_ == kResting) SLUICE_MARK("link: woke from its rest");
  if (!comes_up && !dials_crossed) ++context_.counters.reconnects;
  if (!is_up()) stream_.expect_first(from_peer.counter_origin);

  peer_incarnation_ = from_peer.incarnation;
  has_found_path_ = true;
  refused_since_ = kNever;
  last_used_ = now;
  stream_.attach(connection, last_words_, now);
  last_words_said_ = now;
  health_.on_heard(now);
  health_.on_new_connection(now);
  enter(kConnected, now);
  if (comes_up) context_.listener.on_link_up(peer_);
}

// The connection.

void Link::on_bytes(ConstBytes bytes, Time now) {
  const bool awaits_receipts = awaits() == Awaits::kReceipts;
  const Stream::News news = stream_.on_bytes(bytes, now);
  if (news.peer_is_alive || news.ours_have_moved) {
    health_.on_frame(now);
    refused_since_ = kNever;
  }
  if (news.ours_have_moved || !awaits_receipts) health_.on_moved(now);
  if (news.lets_ours_go) health_.on_new_connection(now);
  health_.on_bytes(news.had_frame, now);
  if (news.had_records) last_used_ = now;

  if (news.breaks_protocol) {
    drop_connection(now);
    lose("broke the link protocol", now);
  } else if (news.is_corrupt) {
    SLUICE_MARK("link: corrupt frame");
    ++context_.counters.corrupt_frames;
    drop_connection(now);
  }
}

void Link::drop_connection(Time now) {
  Connection& connection = *stream_.connection();
  on_gone(connection, now);
  context_.connections.close(connection);
}

void Link::on_gone(Connection& connection, Time now) {
  if (&connection != stream_.connection()) return dialer_.forget(connection);
  stream_.detach();
  dialer_.give_way(now);
}

// Losing.

// A link that is opened after the start is only a short cut, and nothing waits for it. And a failed
// start should name a peer that was tried, not one whose turn never came.
Time Link::first_contact_due() const {
  return context_.is_starting && may_dial() ? context_.patient_until : kNever;
}

// A machine listens from before the job's start until its agent ends, so a slow network does not
// explain refusals. A firewall's may pass, and get as long as any other fault.
Time Link::refusals_due() const {
  const bool counts = context_.is_starting && refused_since_ != kNever;
  return counts ? refused_since_ + kDefaultSilenceLimit : kNever;
}

Time Link::loss_due() const {
  if (is_lost_) return kNever;
  if (!is_up()) return std::min(refusals_due(), first_contact_due());
  return std::min({refusals_due(), health_.too_silent_at(), health_.too_stalled_at()});
}

void Link::judge(Time now) {
  if (now < loss_due()) return;
  const auto lose_after = [&](std::string_view what_happened, Duration length) {
    lose(fmt::format("{} for {:.1f} s", what_happened, in_seconds(length)), now);
  };
  if (now >= refusals_due()) {
    SLUICE_MARK("link: lost to refusals at the start");
    lose_after("refused connections", now - refused_since_);
  } else if (now >= health_.too_stalled_at()) {
    SLUICE_MARK("link: lost to a path that carries no data");
    lose_after("took no data", health_.stall().length(now));
  } else {
    SLUICE_MARK("link: lost to silence");
    lose_after(is_up() ? "was silent" : "could not be reached", health_.silence().length(now));
  }
}

void Link::on_own_pause(Duration length, Time now) {
  health_.on_own_pause(length);
  // The peer has given us up, unless it was stopped as well. The outcome must not depend on that.
  if (stream_.watch() == LinkWatch::kAlways && is_up() && length >= context_.silence_limit()) {
    SLUICE_MARK("link: lost to our own pause");
    lose(fmt::format("was out of reach while this machine stood still for {:.1f} s",
                     in_seconds(length)),
         now);
  }
}

void Link::lose(std::string_view what_happened, Time now) {
  if (!std::exchange(is_lost_, true)) context_.listener.on_link_lost(peer_, what_happened, now);
}

}  // namespace sluice::link
