// A link's life: its connections, its redials, its rests, and the judgement that its peer is lost.
#include "protocol/agent/link/link.h"

#include <fmt/format.h>

#include "base/mark.h"
#include "protocol/common/start_timeout.h"

namespace sluice::link {
namespace {

using namespace std::chrono_literals;

// From then on the connection is suspect: TCP's back-off may keep it silent long after a cut heals.
constexpr Duration kOverdueAfter = 1s;
constexpr Duration kUrgentBeforeLimit = 2s;
// An idle link has missed a keep-alive. That is never held against the peer, but a new connection
// keeps the path in use, and spares the link's next record a wait for the old one.
constexpr Duration kIdleOverdueAfter = kKeepAliveInterval + 3s;

// A machine listens from before the job's start until its agent ends, so a slow network does not
// explain refusals. A firewall's may pass, and get as long as any other fault.
constexpr Duration kRefusalLimit = kDefaultSilenceLimit;
// Near its deadline, a start dials as a running job does.
constexpr Duration kUrgentBeforeStartDeadline = 11s;

// A path that passes handshakes but no data (one that drops large packets, say) is a cut too. But a
// peer that is short of processor time looks the same, if each connection is replaced before its
// turn to use it. So after a few fruitless reconnects, one connection is left alone for long.
constexpr int kHopelessReconnects = 3;
constexpr Duration kLastChanceOverdueAfter = 10s;
constexpr Duration kHopelessAfter = 15s;  // with a pause before it, still within 30 s

// Unless it is stuck on its first bytes: then the path is at fault, no progress is lost with it,
// and TCP's back-off would outlast the fault by seconds. Once any short fault must be over it is
// left alone after all, because some kernels try shorter packets after 3 to 5 s.
constexpr Duration kStuckCheckInterval = 500ms;
constexpr Duration kStuckChecksLast = 9500ms;
constexpr std::size_t kProgressBytes = kKiB;

// On a slow path one frame takes long, and until its tag has come, its bytes may be anybody's. So
// the peer must meanwhile prove that it is there, by answering a dial. The bytes alone put the
// failure off only for as long as it takes to ask and be answered.
constexpr Duration kProofWantedAfter = 2s;
constexpr Duration kBenefitOfTheDoubt = 5s;

}  // namespace

Link::Link(Context& context, NodeId peer)
    : context_(context),
      peer_(peer),
      dialer_(context.connections, context.trial_dials, context.config.self, peer),
      outgoing_(context.buffers, context.config.counter_origin) {}

void Link::open(LinkWatch watch) {
  if (!std::exchange(is_open_, true)) wake();
  if (watch == LinkWatch::kAlways && watch_ != watch) {
    watch_ = watch;
    must_speak_ = true;  // the peer learns it from the frame's flags
  }
}

bool Link::allow_first_dial(Time now) {
  if (may_dial()) return false;
  first_dial_ = now;
  return true;
}

std::optional<Duration> Link::time_awaited(Time now) const {
  if (!is_open_) return std::nullopt;
  if (!is_up()) return now - std::min(now, first_dial_);
  if (now < silence_.reaches(kStartNoticeInterval)) return std::nullopt;
  return silence_.length(now);
}

// What the peer was forgiven during the start does not count against it afterwards.
void Link::on_job_started(Time now) {
  if (silence_.is_counting()) silence_.restart(now);
  unproven_ = {};
  fruitless_reconnects_ = 0;
}

void Link::on_dial_refused(Time now) {
  has_found_path_ = true;
  refused_since_ = std::min(refused_since_, now);
}

bool Link::recognises(const Greeting& from_peer) const {
  return !peer_incarnation_ || *peer_incarnation_ == from_peer.incarnation;
}

// If the peer dials only because this machine was slow, what is overdue reaches it ahead of the
// welcome, and the old connection stays.
bool Link::on_hello(const Greeting& hello, Time now) {
  if (!dialer_.on_hello(hello, !is_up(), now)) return false;
  has_found_path_ = true;
  if (unheard_.is_counting()) unheard_.restart(now);  // the peer is seeing to the connection
  if (connection_) {
    if (acknowledgement_due_ != kNever) must_speak_ = true;
    flush(now);
  }
  return true;
}

bool Link::has_working_connection(Time now) const {
  return connection_ && now < overdue_from() && !(was_stuck_ && is_stuck());
}

void Link::on_needless_welcome(Time now) {
  if (unproven_.is_counting()) unproven_.restart(now);
}

void Link::on_authentic(Time now) {
  silence_.restart(now);
  unheard_.restart(now);
  unproven_ = {};
  refused_since_ = kNever;
}

bool Link::prefers(const Connection& connection) const {
  return precedence_of(connection.transcript.hello) > precedence_;
}

void Link::adopt(Connection& connection, const Greeting& from_peer, Time now) {
  if (connection_) {
    SLUICE_MARK("link: connection replaced");
    drop_connection(now);
  }
  dialer_.on_handshake(now - (connection.expires - kHandshakeLimit));
  dialer_.forget(connection);
  dialer_.stop(now);
  has_found_path_ = true;
  connection_ = &connection;
  const bool dials_crossed = connection.transcript.hello.generation == generation_of(precedence_);
  precedence_ = precedence_of(connection.transcript.hello);
  on_authentic(now);
  was_stuck_ = false;
  next_stuck_check_ = now + kStuckCheckInterval;
  must_speak_ = true;  // the last acknowledgement may have gone down with the old connection

  last_used_ = now;
  const bool was_resting = is_resting_;
  if (was_resting) wake();
  if (is_up()) {
    if (was_resting) {
      SLUICE_MARK("link: woke from its rest");
      return context_.listener.on_link_up(peer_);
    }
    if (!dials_crossed) ++context_.counters.reconnects;
    has_reconnected_ = true;
    count_fruitless_reconnect(now);
    return;
  }
  open(LinkWatch::kWhileInUse);
  peer_incarnation_ = from_peer.incarnation;
  next_expected_ = from_peer.counter_origin;
  context_.listener.on_link_up(peer_);
}

// The end that only waits for heartbeats gives the link up too, since word of a failure cannot
// cross such a path.
void Link::count_fruitless_reconnect(Time now) {
  if (is_delivered() && watch_ != LinkWatch::kAlways) return;
  if (is_last_chance()) return;
  if (fruitless_reconnects_++ == 0) {
    first_fruitless_reconnect_ = now;
  } else if (now >= last_chance_.reaches(kLastChanceOverdueAfter - kHeartbeatInterval)) {
    // The peer has counted more of them, and has given the last chance already.
    fruitless_reconnects_ = kHopelessReconnects;
    return;
  }
  last_chance_.restart(now);
}

bool Link::is_last_chance() const { return fruitless_reconnects_ >= kHopelessReconnects; }

// A deadline of its own: once the other end has given up, no further reconnect will come.
Time Link::hopeless_due() const {
  if (is_lost_ || !is_last_chance()) return kNever;
  return start_deadline_or(
      std::max(first_fruitless_reconnect_ + kHopelessAfter, last_chance_.reaches(silence_limit())));
}

bool Link::is_stuck() const {
  if (!connection_ || !is_last_chance()) return false;
  if (connection_->session->reader.unfinished_bytes() >= kProgressBytes) return false;
  const SendProgress send_progress = context_.wire.send_progress(connection_->id);
  return send_progress.is_resending && send_progress.bytes_across < kProgressBytes;
}

Time Link::stuck_check_due() const {
  if (is_lost_ || !connection_ || !is_last_chance()) return kNever;
  const bool is_over = next_stuck_check_ > first_fruitless_reconnect_ + kStuckChecksLast;
  return is_over ? kNever : next_stuck_check_;
}

void Link::drop_connection(Time now) {
  Connection& connection = *connection_;
  on_gone(connection, now);
  context_.connections.close(connection);
}

void Link::on_gone(Connection& connection, Time now) {
  if (&connection != connection_) return dialer_.forget(connection);
  connection_ = nullptr;
  outgoing_.rewind();
  dialer_.give_way(now);
}

void Link::on_own_pause(Duration length, Time now) {
  silence_.excuse(length);
  unheard_.excuse(length);
  unproven_.excuse(length);
  last_chance_.excuse(length);
  // The peer has given us up, unless it was stopped as well. The outcome must not depend on that.
  if (watch_ == LinkWatch::kAlways && is_up() &&
      length >= context_.config.silence_limit.with_slack()) {
    SLUICE_MARK("link: lost to our own pause");
    lose(fmt::format("was out of reach while this machine stood still for {:.1f} s",
                     in_seconds(length)),
         now);
  }
}

void Link::advance(Time now) {
  if (!is_open_) return;
  if (last_sent_ == kNever) {
    last_sent_ = now;
    if (is_delivered()) dialer_.give_way(now);  // but never keep records waiting
  }
  silence_.expect(watch_ == LinkWatch::kAlways || !is_up() || !is_delivered(), now);
  if (!silence_.is_counting()) unproven_ = {};
  if (now >= hopeless_due()) {
    SLUICE_MARK("link: lost to hopeless reconnects");
    lose(fmt::format("accepted connections but no data for {:.1f} s",
                     in_seconds(now - first_fruitless_reconnect_)),
         now);
  }
  if (now >= refusals_end_start()) {
    SLUICE_MARK("link: lost to refusals at the start");
    lose(fmt::format("refused connections for {:.1f} s", in_seconds(now - refused_since_)), now);
  }
  if (now >= loss_due()) {
    SLUICE_MARK("link: lost to silence");
    lose(fmt::format("{} for {:.1f} s", is_up() ? "was silent" : "could not be reached",
                     in_seconds((unproven_.is_counting() ? unproven_ : silence_).length(now))),
         now);
  }
  if (was_stuck_ || now >= stuck_check_due()) {
    was_stuck_ = is_stuck();
    if (was_stuck_) SLUICE_MARK("link: last chance stuck on its first bytes");
    next_stuck_check_ = now + kStuckCheckInterval;
  }
  if (now >= rest_due()) rest(now);
  if (now >= dial_due()) {
    dialer_.dial(now).link = this;
  } else if (dialer_.is_dialing() && has_working_connection(now) && !wants_proof()) {
    SLUICE_MARK("link: overdue connection spoke again");
    dialer_.stop(now);
  }
  flush(now);
}

Time Link::deadline() const {
  if (!is_open_) return kNever;
  return std::min({loss_due(), refusals_end_start(), hopeless_due(), stuck_check_due(), dial_due(),
                   rest_due(), empty_frame_due()});
}

// Whichever is later.
Time Link::start_deadline_or(Time due) const {
  return std::max(due, context_.start_deadline.value_or(due));
}

Time Link::loss_due() const {
  if (is_lost_) return kNever;
  // A link that is opened after the start is only a short cut, and nothing waits for it. And a
  // failed start should name a peer that was tried, not one whose turn never came.
  if (!is_up()) return may_dial() ? context_.start_deadline.value_or(kNever) : kNever;
  const Duration limit = silence_limit();
  return start_deadline_or(
      std::min(silence_.reaches(limit), unproven_.reaches(limit + kBenefitOfTheDoubt)));
}

Time Link::refusals_end_start() const {
  const bool counts = context_.start_deadline && refused_since_ != kNever && !is_lost_;
  return counts ? refused_since_ + kRefusalLimit : kNever;
}

bool Link::wants_proof() const {
  return unproven_.is_counting() && silence_.reaches({}) >= unproven_.reaches(kProofWantedAfter);
}

Time Link::overdue_from() const {
  return std::min(silence_.reaches(is_last_chance() ? kLastChanceOverdueAfter : kOverdueAfter),
                  unheard_.reaches(kIdleOverdueAfter));
}

Time Link::dial_due() const {
  if (is_lost_ || !may_dial() || !needs_connection()) return kNever;
  const bool is_idle = !silence_.is_counting();
  if (is_idle && context_.closing) return kNever;
  const bool wants_one_now = (!is_idle || is_resting_) && (!connection_ || was_stuck_);
  const Time wanted = wants_one_now ? Time::min() : overdue_from();
  const Time unhurried = dialer_.next_unhurried_dial();
  const Time due = std::max(wanted, std::min(unhurried, urgent_dial_due()));
  return wants_proof() ? std::min(due, unhurried) : due;
}

// Many dials are worth their cost only if the silence is about to end the job.
Time Link::urgent_dial_due() const {
  if (!is_up() || !silence_.is_counting()) return kNever;
  const Time due = dialer_.next_dial(loss_due() - kUrgentBeforeLimit);
  if (!context_.start_deadline) return due;
  return std::max(due, *context_.start_deadline - kUrgentBeforeStartDeadline);
}

// The link stops dialling but goes on working, so that a peer that comes back is told of the
// failure.
void Link::lose(std::string_view what_happened, Time now) {
  if (!std::exchange(is_lost_, true)) context_.listener.on_link_lost(peer_, what_happened, now);
}

void Link::set_need(Need need, Time now) {
  if (need_ == Need::kForGood) return;
  need_ = need;
  last_used_ = now;
}

bool Link::needs_connection() const {
  return need_ >= Need::kForNow || watch_ == LinkWatch::kAlways || !is_delivered();
}

Time Link::rest_due() const {
  // The peer would send that frame again from its start, and on a slow path never get further.
  if (connection_ && connection_->session->reader.unfinished_bytes() > 0) return kNever;
  const bool is_done = need_ == Need::kOver && !needs_connection() && unacknowledged_bytes_ == 0;
  return is_done && !is_resting_ ? last_used_ + context_.config.rest_after : kNever;
}

void Link::rest(Time now) {
  SLUICE_MARK("link: rested");
  if (connection_) drop_connection(now);
  dialer_.stop(now);
  is_resting_ = true;
  --context_.links_awake;
}

void Link::wake() {
  is_resting_ = false;
  context_.counters.links = std::max(context_.counters.links, ++context_.links_awake);
}

}  // namespace sluice::link
