#include "protocol/agent/link/health.h"

namespace sluice::link {

void Health::await(Awaits what, LinkWatch watch, Time now) {
  if (is_idle() && what != Awaits::kKeepAlives) waiting_since_ = last_bytes_ = now;
  awaits_ = what;
  watch_ = watch;
  silence_.expect(!is_idle(), now);
  stall_.expect(!is_idle(), now);
  if (now - last_answer_ > kRoundTripLifetime && now < doubt_from()) round_trip_ = {};
}

// While the peer is silent the first rule applies, so that time is not held against the path too.
void Health::on_heard(Time now) {
  if (is_idle()) return;
  stall_.excuse(now - std::min(now, silence_.reaches(kLongestMoment)));
  silence_.restart(now);
  was_last_heard_by_hello_ = false;
}

// A frame may have waited in the network since before its sender died. So it cannot end a silence
// that only the job's start has forgiven; that takes an answer.
void Health::on_frame(Time now) {
  if (now < silence_.reaches(context_.silence_limit() + kLongestWait)) on_heard(now);
}

// Where datagrams are dropped, one dial thus serves both ends. But hellos can be held back and
// played later, so of several in a row only those count that tell something new.
void Health::on_hello(bool shows_movement, Time now) {
  if (shows_movement || !was_last_heard_by_hello_) on_heard(now);
  if (shows_movement) on_moved(now);
  was_last_heard_by_hello_ = true;
}

void Health::on_bytes(bool end_a_frame, Time now) {
  last_bytes_ = now;
  is_in_a_frame_ = !end_a_frame;
}

void Health::on_moved(Time now) {
  waiting_since_ = now;
  if (stall_.is_counting()) stall_.restart(now);
}

// A congested path gets fewer new connections, so its stall counts for less: 25 s instead of 17.
void Health::on_answer(Duration round_trip, Time now) {
  on_heard(now);
  round_trip_ = round_trip;
  if (moment() > kShortestMoment && !is_idle()) {
    stall_.excuse((now - std::max(last_answer_, stall_.since())) / 3);
  }
  last_answer_ = now;
}

void Health::on_own_pause(Duration length) {
  silence_.excuse(length);
  stall_.excuse(length);
}

Duration Health::moment() const {
  return std::clamp(kRoundTripsInAMoment * round_trip_, kShortestMoment, kLongestMoment);
}

// The links of the tree decide between 9.5 and 11.5 s, so they ask promptly on any path. What a
// link awaits may be behind a frame that is still coming in. But until that frame's tag has come,
// its bytes may be anybody's, so they put the question off only for a while.
Time Health::doubt_from() const {
  if (is_idle()) return waiting_since_ + kMissedKeepAlive;
  const Time since = std::max(std::min(silence_.since(), waiting_since_), last_answer_);
  const Duration wait = watch_ == LinkWatch::kAlways ? kShortestMoment : moment();
  return std::min(std::max(since, is_in_a_frame_ ? last_bytes_ : since) + wait,
                  since + kLongestWait);
}

// A connection must move both ways. The first answer after a cut tells of bytes that arrived just
// before it, and those say nothing for the connection now.
bool Health::is_stuck() const {
  const bool is_no_short_fault = last_answer_ >= stall_.reaches(kDefaultSilenceLimit);
  const Duration patience = 2 * moment() + (is_no_short_fault ? kLastChance : Duration{});
  return last_answer_ >= std::min(waiting_since_, last_bytes_) + patience;
}

// A link that asks later gives its peer as long to answer.
Time Health::too_silent_at() const {
  if (is_idle()) return kNever;
  const Duration asks_later =
      std::max(doubt_from() - kShortestMoment - silence_.since(), Duration{});
  const Duration limit = context_.silence_limit() + asks_later;
  return std::max(context_.patient_until, silence_.reaches(limit));
}

// If the peer has fallen silent well before that, its next word or the first rule decides.
Time Health::too_stalled_at() const {
  const Time limit = stall_.reaches(context_.silence_limit() + kLastChance);
  if (is_idle() || silence_.since() + kLongestWait < limit) return kNever;
  return std::max(context_.patient_until, limit);
}

}  // namespace sluice::link
