// Tells a slow link from a dead one. It answers three questions, with one rule for each.
//
// Is the peer alive? It is, if it has been heard by a whole frame, or by its answer to a question.
// The link asks whenever it has waited in vain for a moment, so the evidence never queues behind
// data. A silence is fatal at a deadline in real time, which leaves room for two short faults. One
// that is over the limit but ends before then is judged in hindsight.h.
//
// Would a new connection do better? Only if the peer answers, and the connection has stood still
// for two such moments, in either direction. On a congested network a moment is longer.
//
// Does the path carry data? Not if new connections stand still too. But congestion looks the same,
// so while there are signs of it, only probes that fail although they had room show that: see
// connecting/prober.h and train.h.
#pragma once

#include <optional>

#include "protocol/agent/link/context.h"
#include "protocol/agent/link/health/failed_probes.h"
#include "protocol/agent/link/health/hindsight.h"
#include "protocol/agent/link/health/refusals.h"
#include "protocol/agent/link/health/round_trip.h"
#include "protocol/agent/link/health/silence.h"
#include "protocol/agent/link/health/tcp_queue.h"
#include "protocol/agent/link/timers.h"

namespace sluice::link {

// What a link is waiting for, and so what counts as movement on its connection.
enum class Awaits : std::uint8_t {
  kKeepAlives,  // any bytes; but the link is idle, and its peer owes it nothing
  kHeartbeats,  // any bytes
  kReceipts,    // that more of its own bytes have arrived
};

// A pong or a welcome.
struct Answer {
  Time asked;
  bool is_pong;
};

class Health {
 public:
  explicit Health(Context& context)
      : context_(context),
        hindsight_(context),
        round_trip_(context.congestion),
        refusals_(context.config.silence_limit) {}

  void await(Awaits what, LinkWatch watch, Time now);
  void on_new_connection(Time now);
  // Bytes may hide a frame if they prove nothing themselves, but one that does may be behind them.
  void on_bytes(bool end_a_frame, bool may_hide_a_frame, Time now);
  void on_moved(Time now);
  // Whether the last frame with records was corrupt.
  void set_spoilt(bool is_spoilt) { is_spoilt_ = is_spoilt; }
  void on_own_pause(Duration length, Time now);
  void on_lost();
  // The start forgives this link's silence no longer than that. kNever leaves it to the start.
  void set_own_patience(Time until) { patient_until_ = until; }
  bool has_own_patience() const { return patient_until_ != kNever; }

  // Comes before anything else is made of what has come from the peer's machine.
  void look_back(Time now);
  void on_ping(Time now);
  // The kernel has had a packet of the connection, which may wait behind a lost one.
  void on_segment(Time at);
  void advance(Time now) { hindsight_.advance(now); }
  // The ways in which a peer is heard.
  void on_frame(bool is_fresh, bool is_outdated, Time now);
  void on_hello(bool shows_movement, Time now);
  void on_answer(Answer answer, Time now);
  void on_handshake(Time now);
  void on_proof_of_life(Time at) { last_proof_ = std::max(last_proof_, at); }
  // What its kernel makes of a dial.
  void on_dial(Time now) { first_dial_ = std::min(first_dial_, now); }
  void on_reached(Time dialed, Time now);
  void on_refused(Time dialed, Time now);
  // An answer or a hello says that the job has failed, or that the peer has given this link up.
  void on_peer_failed(bool for_this_link, Time now);
  // Or that the peer has waited for a processor, or come back between short faults. Only it can
  // tell that from one long fault, so it judges.
  void on_peers_excuse() { hindsight_.dismiss(); }
  bool has_own_excuse(Time now) const { return now < excused_at_ + kLongestWait; }
  // A witness has heard the peer.
  void on_hearsay(Time at) { last_hearsay_ = std::max(last_hearsay_, at); }

  Time probe_due() const;
  // False if a train alone will do.
  bool begin_probe(Time now);
  // The path had room then. So the probe has failed, or the connection has, unless it passes yet.
  void on_probe_met_no_queue(Time now);
  void on_train_had_room(Time sent);
  void on_probe_passed(Time now);
  bool is_probing() const { return last_probe_ > std::max(stall_.since(), probe_passed_); }

  bool is_idle() const { return awaits_ == Awaits::kKeepAlives; }
  bool is_congested() const { return is_congested_; }
  bool is_refused() const { return !refusals_.is_empty(); }
  bool is_judging() const { return hindsight_.is_open(); }
  Time verdict_due() const { return hindsight_.verdict_due(); }
  // When the silence passes the limit.
  Time suspect_from() const;
  Duration round_trip() const { return round_trip_.length(); }
  Duration tcp_round_trip() const { return std::max(round_trip(), tcp_queue_.round_trip()); }
  // A guess.
  Duration handshake_time(Time now) const;
  // From then on the link should ask its peer.
  Time doubt_from() const;
  bool is_stuck() const;

  const Silence& silence() const { return silence_; }
  Time unheard_since() const { return std::min(silence_.since(), last_proof_); }
  Time last_packet() const { return last_packet_; }
  const Silence& stall() const { return stall_; }
  // When the link is lost for each reason, or kNever.
  Time too_silent_at() const;
  Time out_of_patience_at() const;  // for a link that has never been up
  Time too_stalled_at() const;
  Time given_up_by_peer_at() const;
  // The length of a fault that has been found fatal.
  std::optional<Duration> fatal_silence() const { return hindsight_.fatal_silence(); }
  std::optional<Duration> fatal_refusals() const { return fatal_refusals_; }
  bool was_cut_off() const { return hindsight_.was_cut_off(); }

 private:
  Duration moment() const { return is_congested_ ? kCongestedMoment : kMoment; }
  bool may_be_cold() const { return context_.is_starting && !has_own_patience(); }
  void forget_stall();
  bool has_been_quiet(Time now) const;
  void on_heard(Time now);
  void tell_of_outage(Time now);
  bool shows_full_queue(Answer answer, Time now) const;
  void time_answer(Answer answer, Time now);
  Time waited_in_vain_from() const;
  Duration question_put_off() const;
  void note_question_put_off(Time now);
  Time probing_from() const;
  bool may_probe_out_of_turn(Time now) const;
  void count_as_failed(Time sent);
  Time once_awake(Time deadline, Time own_patience = kNever) const;

  Context& context_;
  Awaits awaits_ = Awaits::kKeepAlives;
  LinkWatch watch_ = LinkWatch::kWhileInUse;
  bool is_congested_ = false;
  Time paused_at_ = kNever;  // this machine's last pause that may matter
  Time woke_at_{};
  Time patient_until_ = kNever;

  // The peer. An idle link does not count its silence.
  Silence silence_{SilenceLimit::kOff};
  Time last_proof_{};  // it was certainly alive then, however long the evidence took to come
  Time last_answer_{};
  Time last_asked_{};  // of the questions that have been answered
  Time last_hearsay_{};
  Time excused_at_ = Time::min();  // the end of a long silence that our own short faults explain
  Time last_packet_{};             // from its machine, whatever that proved
  Time cut_ended_{};               // by the first such packet after none for long
  Time last_segment_{};            // that our kernel had from it, passed on or not
  Time segment_before_cut_{};      // the last one, if it came early in that cut's silence
  Duration put_off_ = {};     // its question, in this silence, by bytes that came before the last
  Time first_dial_ = kNever;  // in this silence
  Time reached_at_ = kNever;  // its kernel, for the first time in this silence
  bool was_last_heard_by_hello_ = false;
  Hindsight hindsight_;
  RoundTrip round_trip_;
  Refusals refusals_;
  std::optional<Duration> fatal_refusals_;
  Time peer_failed_at_ = kNever;  // when it first said so
  Time peer_lost_link_at_ = kNever;

  // The connection. A stall goes on from one connection to the next.
  Silence stall_{kMostExcusedStall};
  Time waiting_since_{};      // for this one to move
  Time retried_at_ = kNever;  // the first new connection after the stall had grown long
  Time last_bytes_{};
  bool are_unproven_ = false;  // those bytes: they may be old, or anybody's
  bool is_spoilt_ = false;
  Time frame_began_ = kNever;  // the one that those bytes left unfinished

  // The path.
  TcpQueue tcp_queue_;  // in this stall
  Time last_probe_ = Time::min();
  Time out_of_turn_until_{};  // the machine's is the same while this link has that right
  Time last_train_through_ = Time::min();
  Time probe_passed_ = Time::min();
  FailedProbes failed_probes_;  // since then, and in this stall
};

}  // namespace sluice::link
