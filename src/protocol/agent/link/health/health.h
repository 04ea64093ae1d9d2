// Tells a slow link from a dead one. It answers two questions, with one rule for each.
//
// Is the peer alive? It is, if it has been heard within the silence limit: by a whole frame, or by
// its answer to a ping. The link pings whenever it has waited in vain for a moment, so the evidence
// never queues behind data.
//
// Would a new connection do better? Only if the peer answers, and the connection has stood still
// for two such moments, in either direction. If new connections stand still too, the path cannot
// carry data. But while either machine sees data crawl, the network is congested: a moment is
// longer, and standing still is no failure.
#pragma once

#include "protocol/agent/link/context.h"
#include "protocol/agent/link/health/silence.h"
#include "protocol/agent/link/timers.h"

namespace sluice::link {

// What a link is waiting for, and so what counts as movement on its connection.
enum class Awaits : std::uint8_t {
  kKeepAlives,  // any bytes; but the link is idle, and its peer owes it nothing
  kHeartbeats,  // any bytes
  kReceipts,    // that more of its own bytes have arrived
};

class Health {
 public:
  explicit Health(Context& context) : context_(context) {}

  void await(Awaits what, LinkWatch watch, Time now);
  void on_new_connection(Time now);
  void on_bytes(bool end_a_frame, bool are_evidence, Time now);
  void on_moved(Time now);
  // Whether the last frame with records was corrupt.
  void set_spoilt(bool is_spoilt) { is_spoilt_ = is_spoilt; }
  void on_own_pause(Duration length);
  // The ways in which a peer is heard.
  void on_frame(Time now);
  void on_hello(bool shows_movement, Time now);
  void on_answer(Duration round_trip, Time now);
  void on_heard(Time now);

  bool is_idle() const { return awaits_ == Awaits::kKeepAlives; }
  bool is_congested() const { return is_congested_; }
  Duration round_trip() const { return round_trip_; }
  // A guess.
  Duration handshake_time(Time now) const;
  // From then on the link should ask its peer.
  Time doubt_from() const;
  bool is_stuck() const;

  const Silence& silence() const { return silence_; }
  const Silence& stall() const { return stall_; }
  Time too_silent_at() const;
  Time too_stalled_at() const;

 private:
  Duration moment() const { return is_congested_ ? kCongestedMoment : kMoment; }

  Context& context_;
  Awaits awaits_ = Awaits::kKeepAlives;
  LinkWatch watch_ = LinkWatch::kWhileInUse;
  bool is_congested_ = false;

  // The peer. An idle link does not count its silence.
  Silence silence_{kDefaultSilenceLimit};
  Time last_answer_{};
  Duration round_trip_{};  // of that answer, while it is recent
  bool was_last_heard_by_hello_ = false;

  // The connection. A stall goes on from one connection to the next.
  Silence stall_{kMostExcusedStall};
  Time waiting_since_{};  // for this one to move
  Time last_bytes_{};
  bool are_unproven_ = false;  // those bytes: they may be old, or anybody's
  bool is_spoilt_ = false;
  Time frame_began_ = kNever;  // the one that those bytes left unfinished
};

}  // namespace sluice::link
