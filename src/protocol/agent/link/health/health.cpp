#include "protocol/agent/link/health/health.h"

#include "base/mark.h"

namespace sluice::link {

void Health::await(Awaits what, LinkWatch watch, Time now) {
  if (is_idle() && what != Awaits::kKeepAlives) {
    waiting_since_ = last_bytes_ = last_proof_ = now;
    refusals_.clear();
    put_off_ = {};
    forget_stall();
    hindsight_.on_silence_begins(now);
  }
  if (watch != watch_ && watch == LinkWatch::kAlways) context_.isolation.add_neighbour(now);
  awaits_ = what;
  watch_ = watch;
  silence_.expect(!is_idle(), now);
  stall_.expect(!is_idle(), now);
  if (is_idle() && round_trip_.is_late()) round_trip_.forget();
  if (now >= waited_in_vain_from()) return;
  // Only a word from the peer ends that, since a question that was put off cannot be asked sooner.
  is_congested_ = context_.congestion.is_present(now) || (is_congested_ && !is_idle());
  round_trip_.expire(now);
}

// The connection.

void Health::on_new_connection(Time now) {
  note_question_put_off(now);
  if (now >= stall_.reaches(kLeftAlone)) retried_at_ = std::min(retried_at_, now);
  waiting_since_ = last_bytes_ = now;
  are_unproven_ = false;
  frame_began_ = kNever;
}

void Health::on_bytes(bool end_a_frame, bool may_hide_a_frame, Time now) {
  note_question_put_off(now);
  if (now - last_bytes_ > kLongestWait) frame_began_ = kNever;  // more likely a cut that has healed
  // A slow path that spoils every frame must not be its own excuse.
  if (frame_began_ <= now - kMoment && !is_spoilt_) {
    SLUICE_MARK("link: a frame crawled in");
    context_.congestion.on_crawl(now);
    // If questions go unanswered meanwhile, it may have been sent before this machine was cut off.
    const bool is_steady = frame_began_ <= now - kCongestedMoment && last_bytes_ > now - kMoment;
    if (is_steady && !is_idle() && now >= std::max(doubt_from(), woke_at_) + 2 * kMoment) {
      context_.congestion.on_deep_queue(now);
    }
  }
  if (now - last_bytes_ > kCongestedMoment) frame_began_ = kNever;  // it is not coming in steadily
  last_bytes_ = now;
  are_unproven_ = may_hide_a_frame;
  frame_began_ = end_a_frame ? kNever : std::min(frame_began_, now);
}

void Health::on_moved(Time now) {
  waiting_since_ = now;
  forget_stall();
  if (stall_.is_counting()) stall_.restart(now);
}

void Health::forget_stall() {
  retried_at_ = kNever;
  failed_probes_.clear();
  tcp_queue_.forget();
}

void Health::on_own_pause(Duration length, Time now) {
  // A machine that pauses again and again still comes to a verdict.
  if (now - length < std::min(too_silent_at(), too_stalled_at()) - kTimeToCatchUp) {
    paused_at_ = now - length;
    woke_at_ = now;
  }
  silence_.excuse(length);
  stall_.excuse(length);
}

void Health::on_lost() {
  hindsight_.close();
  round_trip_.forget();
}

// Hearing the peer.

// A full queue can lose question after question, before a cut and once it has healed. So the cut is
// only the time without a packet of any kind. Where no pings pass, a frame that TCP has held back
// would shorten a one-way cut in that way, so there its beginning is not moved.
void Health::look_back(Time now) {
  Time cut_began = cut_ended_;
  if (has_been_quiet(now)) {
    if (context_.has_had_a_datagram()) {
      cut_began = std::max(last_packet_, last_segment_);
      // Others are told only of what a queue explains. Later segments are those of a one-way cut.
      if (last_segment_ < silence_.since() + kProofHolds) segment_before_cut_ = last_segment_;
    }
    cut_ended_ = now;
  }
  last_packet_ = now;
  if (is_idle() || now < context_.patient_until || context_.closing) return;
  const Duration excess = silence_.length(now) - context_.config.silence_limit.chosen;
  if (excess > Duration{} && excess < context_.own_faults.explain(silence_.since(), now)) {
    SLUICE_MARK("link: this machine had come back during a long silence");
    excused_at_ = now;
    return;
  }
  const Time limit = silence_.reaches(context_.silence_limit());
  if (now < limit) return;
  const Duration left_out = std::max(question_put_off(), cut_began - silence_.since());
  const bool was_clear = round_trip_.was_prompt() && !context_.congestion.has_lasted();
  hindsight_.look_back(silence_.since(), now - limit - left_out, was_clear, watch_, now);
}

// Pings that never stopped coming end nothing: the cut may be one-way.
void Health::on_ping(Time now) {
  if (has_been_quiet(now)) look_back(now);
  last_packet_ = now;
}

// One that ends a cut must not pass for its beginning.
void Health::on_segment(Time at) {
  if (!has_been_quiet(at)) last_segment_ = at;
}

bool Health::has_been_quiet(Time now) const {
  return !is_idle() && now - std::max(last_packet_, silence_.since()) > kLongestWait;
}

// A frame may have waited in the network since before its sender died. So it cannot end a silence
// that only the job's start has forgiven, nor clear a suspect. And the tree takes it for proof only
// if it waited neither behind data nor in a cut: a stopped machine's kernel goes on sending both.
void Health::on_frame(bool is_fresh, bool is_outdated, Time now) {
  // The frames behind it say that the peer has not heard us since, and not for our own pause.
  if (is_outdated && woke_at_ <= silence_.since() && !is_congested_) return;
  if (is_idle() || now >= silence_.reaches(context_.config.silence_limit.deadline())) return;
  const bool is_on_time = now < std::max(silence_.since() + kCongestedMoment, woke_at_ + kMoment);
  if (is_fresh) on_proof_of_life(is_on_time ? now : silence_.since());
  if (watch_ != LinkWatch::kAlways && now < suspect_from()) last_proof_ = now;
  on_heard(now);
}

// Where datagrams are dropped, one dial thus serves both ends. But hellos can be held back and
// played later, so of several in a row only those count that tell something new.
void Health::on_hello(bool shows_movement, Time now) {
  if (shows_movement || !was_last_heard_by_hello_) {
    const bool is_on_time = is_idle() || shows_movement || now < silence_.since() + kLongestWait;
    on_proof_of_life(is_on_time ? now : silence_.since() + kLongestWait);
    on_heard(now);
    if (!is_idle()) last_answer_ = now;
  }
  if (shows_movement) on_moved(now);
  was_last_heard_by_hello_ = true;
}

void Health::on_answer(Answer answer, Time now) {
  if (is_idle() && answer.is_pong) return;  // what it asked for has come meanwhile
  if (shows_full_queue(answer, now)) {
    context_.congestion.on_full_queue(now);
    failed_probes_.clear();  // it may have dropped them all
  }
  on_heard(now);
  last_answer_ = now;
  last_asked_ = std::max(last_asked_, answer.asked);
  on_proof_of_life(answer.asked);
  time_answer(answer, now);
  if (round_trip_.unsure_from() == kNever) hindsight_.decide(answer.is_pong, round_trip(), now);
}

// A short queue that is full of the links' own questions and dials lets no frame crawl in, and
// makes no answer late. But it slows one answer after another, and drops some.
bool Health::shows_full_queue(Answer answer, Time now) const {
  const bool was_first_ping_lost = answer.asked - kCongestedPingInterval >= doubt_from();
  return answer.is_pong && was_first_ping_lost && !may_be_cold() &&
         std::min(round_trip(), now - answer.asked) > kQueuedRoundTrip;
}

// TCP may have had to repeat a packet, so pongs are the better measure where there are any. And a
// network that is still opening its paths has no deep queue for being slow.
void Health::time_answer(Answer answer, Time now) {
  const Duration length = now - answer.asked;
  const bool has_waited_in_cut = answer.asked < cut_ended_;  // and that has stopped the pongs too
  const bool has_pongs =
      has_waited_in_cut ? context_.has_had_a_datagram() : context_.has_datagrams(now);
  if (length > kMoment && (may_be_cold() || (!answer.is_pong && has_pongs))) return;
  round_trip_.measure(length, now);
}

void Health::on_handshake(Time now) {
  on_heard(now);
  last_proof_ = now;
  refusals_.clear();
}

// A long silence is for the first rule to judge, so it is not held against the path as well.
void Health::on_heard(Time now) {
  if (is_idle()) return;
  if (watch_ == LinkWatch::kAlways) {
    context_.isolation.on_contact(now);
    tell_of_outage(now);
  }
  reached_at_ = first_dial_ = kNever;
  stall_.excuse(now - std::min(now, std::max(silence_.reaches(kCongestedMoment), stall_.since())));
  silence_.restart(now);
  put_off_ = {};
  hindsight_.on_silence_begins(now);
  is_congested_ = context_.congestion.is_present(now);
  was_last_heard_by_hello_ = false;
}

// Only a fault of the network can have struck other machines too, so pauses are not told of. One of
// this machine's own does not hide a cut around it.
void Health::tell_of_outage(Time now) {
  if (now < silence_.reaches(kShortestOutage) || context_.is_starting) return;
  if (reached_at_ < now - kMoment) return;
  // It was over the limit when the first packet came. Old frames since then do not make it short.
  if (hindsight_.is_open_for(silence_.since())) return;
  // A congested link may have stopped counting its peer's frames some seconds before the fault.
  const Duration whole = silence_.length(now);
  Duration least = whole - (is_congested_ ? std::max(question_put_off(), Duration{}) : Duration{});
  if (least < kShortestOutage) return;
  // Only a silence that would pass for a long fault is shortened, so no other excuses less.
  if (least >= context_.silence_limit()) least = std::min(least, now - segment_before_cut_);
  const Duration length = std::clamp(context_.config.silence_limit.chosen, least, whole);
  if (context_.outages.note(length, now)) context_.listener.on_outage(length);
}

// The peer may be paused, but this machine is not cut off.
void Health::on_reached(Time dialed, Time now) {
  const bool ends_cut = reached_at_ == kNever && first_dial_ < now - kMoment;
  reached_at_ = std::min(reached_at_, now);
  refusals_.clear();
  if (watch_ == LinkWatch::kAlways) {
    context_.isolation.on_contact(now);
    if (ends_cut) tell_of_outage(now);  // a peer that sleeps through that cannot
  }
  if (now - dialed > kMoment) time_answer({.asked = dialed, .is_pong = false}, now);
  if (tcp_queue_.on_reached(dialed, round_trip(), now)) return;
  // A dial that has waited for a cut or a pause to end shows no queue.
  const bool had_pongs = context_.has_datagrams(now) && now < last_answer_ + kLongestWait;
  if (!had_pongs || woke_at_ > dialed || now < stall_.reaches(kStallBeforeProbing)) return;
  tcp_queue_.on_slow_dial(dialed, now);
  if (tcp_queue_.round_trip() == Duration{}) return;
  context_.congestion.on_tcp_queue(now);
  failed_probes_.clear();
}

// Neither a queue nor the peer's pause explains refusals, so they need no time beyond the limit.
void Health::on_refused(Time dialed, Time now) {
  if (is_idle()) return;
  if (now - dialed <= kMoment) round_trip_.forget();
  refusals_.add(dialed, now);
  // Nobody waits for ever for a peer that has left.
  const bool is_gone = context_.config.silence_limit.chosen == SilenceLimit::kOff &&
                       refusals_.have_lasted(SilenceLimit{}.deadline()) &&
                       silence_.length(now) >= SilenceLimit{}.deadline();
  const Duration explained = context_.closing ? Duration{} : hindsight_.explained(now);
  const bool is_too_long = refusals_.have_lasted(context_.silence_limit() + explained);
  if (is_gone || is_too_long) fatal_refusals_ = dialed - refusals_.since();
}

void Health::on_peer_failed(bool for_this_link, Time now) {
  Time& heard_at = for_this_link ? peer_lost_link_at_ : peer_failed_at_;
  heard_at = std::min(heard_at, now);
}

// Probing.

Time Health::probing_from() const {
  const Time urgent = context_.is_starting ? context_.patient_until - kDefaultSilenceLimit : Time{};
  return std::max(
      {stall_.reaches(kStallBeforeProbing), probe_passed_ + kStallBeforeProbing, urgent});
}

// If it meets no queue, or has just found room in it. One link that does so is enough for a
// verdict, and the trains of many could starve TCP by themselves.
bool Health::may_probe_out_of_turn(Time now) const {
  if (now < context_.out_of_turn_until && context_.out_of_turn_until != out_of_turn_until_)
    return false;
  return tcp_round_trip() <= kPromptRoundTrip ||
         failed_probes_.last() + kLongestWait + round_trip() > last_probe_;
}

// Probes add to a queue, so the machine's links take turns, the longest waiter first.
Time Health::probe_due() const {
  if (is_idle()) return kNever;
  const Time ready =
      std::max(probing_from(), last_probe_ + std::max(kMoment, tcp_round_trip() / 2));
  Time due = std::max(ready, last_answer_);
  if (!context_.congestion.was_lately(due) || !may_probe_out_of_turn(due)) {
    if (!context_.has_datagrams(last_answer_)) return kNever;  // so no train could show anything
    const Time turn = context_.next_probe_turn;
    due = std::max(due, turn - std::clamp((turn - ready) / 64, Duration{}, kMoment / 2));
  }
  const Time answered = std::max(last_answer_, last_train_through_);
  return due < answered + kCongestedMoment + round_trip() ? due : kNever;
}

// Without congestion a stall needs no probes to be fatal, and a train is sent only to look for
// some. The turns come faster then, and when the excuse that it gives has half run out.
bool Health::begin_probe(Time now) {
  const bool is_needed = context_.congestion.was_lately(now);
  if (is_needed && may_probe_out_of_turn(now)) {
    context_.out_of_turn_until = out_of_turn_until_ = now + 2 * kMoment + tcp_round_trip() / 2;
  } else {
    const bool is_sure = now < context_.congestion.last_sign() + kAfterCongestion / 2;
    context_.next_probe_turn = now + (is_sure ? kProbeTurn : kMoment);
  }
  last_probe_ = now;
  return is_needed;
}

// A kernel answers for a peer that is paused, and then that may be why the probe fails.
void Health::on_probe_met_no_queue(Time now) {
  if (now < last_answer_ + 3 * kMoment) count_as_failed(now);
}

void Health::on_train_had_room(Time sent) {
  last_train_through_ = sent;
  count_as_failed(sent);
}

void Health::count_as_failed(Time sent) {
  if (context_.congestion.had_tcp_queue(sent) && !tcp_queue_.was_quick_before(sent)) return;
  if (sent > std::max(stall_.since(), probe_passed_)) failed_probes_.add(sent);
}

void Health::on_probe_passed(Time now) {
  SLUICE_MARK("link: a probe showed that a starved path carries data");
  probe_passed_ = now;
  failed_probes_.clear();
}

// Asking.

Time Health::suspect_from() const {
  return is_idle() ? kNever : silence_.since() + context_.silence_limit();
}

Duration Health::handshake_time(Time now) const {
  if (context_.congestion.calls_for_thrift(now) && now < suspect_from() &&
      !failed_probes_.show_a_fault()) {
    return std::clamp(2 * round_trip(), kCongestedMoment, kLongestWait);
  }
  const Duration least = context_.congestion.is_present(now) ? 2 * kMoment : Duration{};
  return std::clamp(2 * tcp_round_trip(), least, kCongestedMoment);
}

Time Health::waited_in_vain_from() const {
  if (is_idle()) return waiting_since_ + kMissedKeepAlive;
  // The links of the tree decide between 9.5 and 11.5 s, so they ask promptly on any path. But
  // under congestion only datagrams can time a fault: see Hindsight::decide().
  const bool times_faults = watch_ == LinkWatch::kAlways &&
                            (context_.has_had_a_datagram() || !context_.congestion.has_lasted());
  const Duration wait = times_faults ? kMoment : moment();
  const Time since = std::max(std::min(silence_.since(), waiting_since_), last_answer_);
  if (!are_unproven_) return since + wait;
  // What the link awaits may be behind those bytes. But they prove nothing, so they put the
  // question off only for a while.
  return std::min(std::max(since, last_bytes_) + wait, since + kLongestWait);
}

Time Health::doubt_from() const {
  if (is_idle()) return waited_in_vain_from();
  const Duration proof_lasts = are_unproven_ || is_congested_ ? kLongestWait : kCongestedMoment;
  const Time for_probes = std::max(probing_from(), last_answer_ + kMoment);
  const bool probes_fast =
      round_trip() <= kPromptRoundTrip && context_.congestion.was_lately(for_probes);
  return std::min({waited_in_vain_from(), last_proof_ + proof_lasts, round_trip_.unsure_from(),
                   probes_fast ? for_probes : kNever, hindsight_.wants_answer_from()});
}

// Both directions count, since the first answer after a cut tells of bytes that arrived just before
// it. Those say nothing for the connection now.
bool Health::is_stuck() const {
  const bool is_no_short_fault = last_answer_ >= stall_.reaches(kDefaultSilenceLimit);
  const Duration patience = 2 * moment() + round_trip() * (round_trip_.shows_queue() ? 3 : 1) +
                            (is_congested_ || is_no_short_fault ? kLeftAlone : Duration{});
  return last_answer_ >= std::min(waiting_since_, last_bytes_) + patience;
}

// The verdict.

// A link that puts its question off gives the peer as long to answer as any other. A frame that is
// still coming in counts until that answer can be back.
Duration Health::question_put_off() const {
  const Duration put_off = std::max(waited_in_vain_from() - kMoment - silence_.since(), put_off_);
  if (!are_unproven_) return put_off;
  return std::max(put_off, std::min(last_bytes_ - silence_.since(), kLongestWait + kMoment));
}

void Health::note_question_put_off(Time now) {
  if (is_idle()) return;
  put_off_ = std::max(put_off_, std::min(now, waited_in_vain_from()) - kMoment - silence_.since());
}

// What has come during a pause is read before a deadline that fell into it is acted on.
Time Health::once_awake(Time deadline, Time own_patience) const {
  deadline = std::max(deadline, own_patience != kNever ? own_patience : context_.patient_until);
  if (deadline > paused_at_) deadline = std::max(deadline, woke_at_ + kTimeToCatchUp);
  return deadline;
}

Time Health::too_silent_at() const {
  if (is_idle()) return kNever;
  Time since = std::min(silence_.since() + question_put_off(), last_proof_ + kProofHolds);
  // Unless a fault of our own was a part of it, a peer that others hear is behind a dead path.
  if (context_.own_faults.has_come_back_since(since)) {
    since = std::max(since, std::min(last_hearsay_, unheard_since() + kMostHearsay));
  }
  return once_awake(since + context_.config.silence_limit.deadline(), patient_until_);
}

Time Health::out_of_patience_at() const {
  return has_own_patience() ? once_awake(patient_until_, patient_until_) : kNever;
}

// Its last words say why, so they get some time to come. A queue may show only meanwhile. But if
// it has given this link up, little of P6's 30 s may be left.
Time Health::given_up_by_peer_at() const {
  const auto after = [](Time heard_at, Duration wait) {
    return heard_at == kNever ? kNever : heard_at + wait;
  };
  const bool may_be_slow =
      context_.congestion.was_lately(peer_failed_at_) || round_trip() > kPromptRoundTrip;
  return std::min(after(peer_lost_link_at_, kLastWordsTake),
                  after(peer_failed_at_, may_be_slow ? kDefaultSilenceLimit : kLastWordsTake));
}

Time Health::too_stalled_at() const {
  if (is_idle()) return kNever;
  const SilenceLimit& limit = context_.config.silence_limit;
  const Duration length = limit.with_slack() + kLeftAlone;
  const Time latest = stall_.since() + length + kMostExcusedStall;
  // Until a new connection has had its chance, TCP is just silent, which may be two short faults.
  const Time deadline = std::min(stall_.reaches(limit.deadline()), latest);
  const Time had_chance = retried_at_ == kNever ? kNever : retried_at_ + 2 * kMoment;
  Time usual = std::clamp(had_chance, stall_.reaches(length), deadline);
  if (failed_probes_.outlast(limit.chosen)) return once_awake(usual);
  // If the peer has fallen silent well before then, it may be a short fault that is to blame.
  if (silence_.since() + kLongestWait < usual) usual = latest;
  Time last_excuse = context_.congestion.last_sign();
  // Machines that pause in turn need a turn for each step of a handshake.
  const bool is_out_of_excuses = stall_.reaches(length) == latest;
  if (is_out_of_excuses && woke_at_ > std::max(stall_.since(), last_asked_))
    last_excuse = std::max(last_excuse, woke_at_);
  const Time excused =
      std::clamp(last_excuse + kAfterCongestion, usual, usual + kLongestStarvation);
  // Congestion that has ended during a silence is for the first rule to judge.
  if (excused > usual && silence_.since() + kLongestWait < excused) return kNever;
  return once_awake(excused);
}

}  // namespace sluice::link
