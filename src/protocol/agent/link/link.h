// The stream of records to and from one peer, over whichever connection is current. It numbers and
// acknowledges frames, dials when it needs a connection, and decides when the peer has been silent
// for too long.
//
// Only the link layer calls it; link_set.h has the contract with the layers above. After any call
// that changes a Link, its advance() must be called before the machine next waits.
#pragma once

#include <optional>

#include "protocol/agent/link/connecting/dialer.h"
#include "protocol/agent/link/framing/replay_buffer.h"
#include "protocol/agent/link/link_set.h"
#include "protocol/agent/link/silence.h"

namespace sluice::link {

// Some networks forget a path that is not used for half a minute, and are slow to find it again.
inline constexpr Duration kKeepAliveInterval = std::chrono::seconds(12);

// What all links of a machine share.
struct Context {
  const LinkConfig config;
  Wire& wire;
  LinkListener& listener;
  BufferPool buffers{};
  ConnectionTable connections{wire};
  TrialDialBudget trial_dials{};
  LinkCounters counters{};
  LinkGuests* guests = nullptr;
  std::optional<Time> start_deadline{};  // only while the job is starting
  std::uint64_t links_awake = 0;
  bool closing = false;
};

// Why this machine has a link.
enum class Need : std::uint8_t {
  kPeers,    // the peer opened it, and sees to its connection
  kOver,     // it was opened for now, and has been released
  kForNow,   // LinkSet::open_for_now()
  kForGood,  // LinkSet::open()
};

class Link {
 public:
  Link(Context& context, NodeId peer);

  // From above.
  void open(LinkWatch watch);
  void set_need(Need need, Time now);
  bool is_resting() const { return is_resting_; }
  // From its opening, not from its first turn, before which the machine may be paused.
  void await_first_contact(Time since) {
    if (!is_up()) silence_.expect(true, since);
  }
  Bytes append(std::size_t record_bytes) { return outgoing_.append(record_bytes); }
  NodeId peer() const { return peer_; }
  bool is_open() const { return is_open_; }
  bool is_up() const { return peer_incarnation_.has_value(); }
  bool is_delivered() const { return outgoing_.is_delivered(); }
  bool is_written() const {
    return !connection_ || (!connection_->blocked && unacknowledged_bytes_ == 0);
  }

  // The first contact. A link does not dial until it is allowed to, or its peer has called.
  // Returns whether that sets the link looking for a path.
  bool allow_first_dial(Time now);
  bool has_found_path() const { return has_found_path_; }
  // For how long this link has held up the job's start, if it does.
  std::optional<Duration> time_awaited(Time now) const;
  void on_job_started(Time now);

  // From handshakes.
  void on_dial_answered() { has_found_path_ = true; }
  void on_dial_refused(Time now);
  bool recognises(const Greeting& from_peer) const;
  bool on_hello(const Greeting& hello, Time now);
  bool has_connection() const { return connection_ != nullptr; }
  bool has_working_connection(Time now) const;
  // The peer has answered a dial, although the link keeps the connection that it has.
  void on_needless_welcome(Time now);
  bool prefers(const Connection& connection) const;
  void adopt(Connection& connection, const Greeting& from_peer, Time now);

  // From connections.
  void on_bytes(ConstBytes bytes, Time now);
  void on_gone(Connection& connection, Time now);  // before the table forgets it

  void on_own_pause(Duration length, Time now);
  void advance(Time now);
  Time deadline() const;

 private:
  // link_traffic.cpp
  bool on_frame(const FrameHeader& header, ConstBytes records, Time now);
  void owe_acknowledgement(std::size_t bytes, Time now);
  void flush(Time now);
  bool write_some(Time now);
  void seal(Bytes frame, Time now);
  Time empty_frame_due() const;

  // link.cpp. A link that is no longer needed rests: it closes its connection, and keeps only its
  // numbering.
  bool needs_connection() const;
  Time rest_due() const;
  void rest(Time now);
  void wake();

  void on_authentic(Time now);
  void drop_connection(Time now);
  Duration silence_limit() const { return context_.config.silence_limit.with_slack(); }
  bool may_dial() const { return has_found_path_ || first_dial_ != kNever; }
  Time start_deadline_or(Time due) const;
  Time loss_due() const;
  Time refusals_end_start() const;
  Time overdue_from() const;
  bool wants_proof() const;
  Time dial_due() const;
  Time urgent_dial_due() const;
  void count_fruitless_reconnect(Time now);
  bool is_last_chance() const;
  Time hopeless_due() const;
  bool is_stuck() const;
  Time stuck_check_due() const;
  void lose(std::string_view what_happened, Time now);

  Context& context_;
  const NodeId peer_;
  bool is_open_ = false;
  bool is_lost_ = false;
  Need need_ = Need::kPeers;
  Time last_used_{};
  bool is_resting_ = false;  // until it has a connection again
  LinkWatch watch_ = LinkWatch::kWhileInUse;
  std::optional<std::uint64_t> peer_incarnation_;

  Connection* connection_ = nullptr;
  std::uint64_t precedence_ = 0;  // of the last connection adopted
  Dialer dialer_;
  Time first_dial_ = kNever;
  bool has_found_path_ = false;  // something has come from the peer's machine
  Time refused_since_ = kNever;  // in a starting job
  Silence unheard_;              // as the next, but counted on an idle link too
  Silence silence_;
  Silence unproven_;  // the silence as it would be without the bytes of an unfinished frame
  int fruitless_reconnects_ = 0;  // since the peer last gave what was awaited
  Time first_fruitless_reconnect_;
  Silence last_chance_;  // since the latest of them, or the one given the long wait
  Time next_stuck_check_ = kNever;
  bool was_stuck_ = false;  // the connection, at the last check

  ReplayBuffer outgoing_;
  Time last_sent_ = kNever;
  bool must_speak_ = false;  // a frame is due at once, even an empty one

  std::uint64_t next_expected_ = 0;
  std::size_t unacknowledged_bytes_ = 0;
  Time acknowledgement_due_ = kNever;
  bool has_reconnected_ = false;  // and no records have come since
};

}  // namespace sluice::link
