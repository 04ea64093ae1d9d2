#include "protocol/agent/link/health/health.h"

#include "base/mark.h"

namespace sluice::link {

void Health::await(Awaits what, LinkWatch watch, Time now) {
  if (is_idle() && what != Awaits::kKeepAlives) waiting_since_ = last_bytes_ = now;
  awaits_ = what;
  watch_ = watch;
  silence_.expect(!is_idle(), now);
  stall_.expect(!is_idle(), now);
  if (now >= doubt_from()) return;
  // Only a word from the peer ends that, since a question that was put off cannot be asked sooner.
  is_congested_ = context_.congestion.is_present(now) || (is_congested_ && !is_idle());
  if (now - last_answer_ > kRoundTripLifetime) round_trip_ = {};
}

void Health::on_new_connection(Time now) {
  waiting_since_ = last_bytes_ = now;
  are_unproven_ = false;
  frame_began_ = kNever;
}

void Health::on_bytes(bool end_a_frame, bool are_evidence, Time now) {
  if (now - last_bytes_ > kLongestWait) frame_began_ = kNever;  // more likely a cut that has healed
  // A slow path that spoils every frame must not be its own excuse.
  if (frame_began_ <= now - kMoment && !is_spoilt_) {
    SLUICE_MARK("link: a frame crawled in");
    context_.congestion.on_crawl(now);
  }
  last_bytes_ = now;
  are_unproven_ = !are_evidence;
  frame_began_ = end_a_frame ? kNever : std::min(frame_began_, now);
}

void Health::on_moved(Time now) {
  waiting_since_ = now;
  if (stall_.is_counting()) stall_.restart(now);
}

void Health::on_own_pause(Duration length) {
  silence_.excuse(length);
  stall_.excuse(length);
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

void Health::on_answer(Duration round_trip, Time now) {
  on_heard(now);
  last_answer_ = now;
  round_trip_ = std::min(round_trip, kCongestedMoment);
}

// A long silence is for the first rule to judge, so it is not held against the path as well.
void Health::on_heard(Time now) {
  if (is_idle()) return;
  stall_.excuse(now - std::min(now, silence_.reaches(kCongestedMoment)));
  silence_.restart(now);
  is_congested_ = context_.congestion.is_present(now);
  was_last_heard_by_hello_ = false;
}

Duration Health::handshake_time(Time now) const {
  const Duration least = context_.congestion.is_present(now) ? 2 * kMoment : Duration{};
  return std::clamp(2 * round_trip_, least, kCongestedMoment);
}

Time Health::doubt_from() const {
  if (is_idle()) return waiting_since_ + kMissedKeepAlive;
  // The links of the tree decide between 9.5 and 11.5 s, so they ask promptly on any path.
  const Duration wait = watch_ == LinkWatch::kAlways ? kMoment : moment();
  const Time since = std::max(std::min(silence_.since(), waiting_since_), last_answer_);
  if (!are_unproven_) return since + wait;
  // What the link awaits may be behind those bytes. But they prove nothing, so they put the
  // question off only for a while.
  return std::min(std::max(since, last_bytes_) + wait, since + kLongestWait);
}

// Both directions count, since the first answer after a cut tells of bytes that arrived just before
// it. Those say nothing for the connection now.
bool Health::is_stuck() const {
  const bool is_no_short_fault = last_answer_ >= stall_.reaches(kDefaultSilenceLimit);
  const Duration patience =
      2 * moment() + round_trip_ + (is_congested_ || is_no_short_fault ? kLeftAlone : Duration{});
  return last_answer_ >= std::min(waiting_since_, last_bytes_) + patience;
}

// A link that puts its question off gives the peer as long to answer as any other. A frame that is
// still coming in counts until that answer can be back.
Time Health::too_silent_at() const {
  if (is_idle()) return kNever;
  Duration put_off = std::max(doubt_from() - kMoment - silence_.since(), Duration{});
  if (are_unproven_) {
    put_off = std::max(put_off, std::min(last_bytes_ - silence_.since(), kLongestWait + kMoment));
  }
  const Duration limit = context_.silence_limit() + put_off;
  return std::max(context_.patient_until, silence_.reaches(limit));
}

Time Health::too_stalled_at() const {
  if (is_idle()) return kNever;
  const Time usual = stall_.reaches(context_.silence_limit() + kLeftAlone);
  const Time limit = std::clamp(context_.congestion.last_sign() + kAfterCongestion, usual,
                                usual + kLongestStarvation);
  // If the peer has fallen silent well before then, its next word or the first rule decides.
  if (silence_.since() + kLongestWait < limit) return kNever;
  return std::max(context_.patient_until, limit);
}

}  // namespace sluice::link
