// One link's pings, pongs and trains: how fast it may ask, and which datagrams it believes.
#pragma once

#include <optional>

#include "protocol/agent/link/health/health.h"
#include "protocol/agent/link/health/ping.h"
#include "protocol/agent/link/health/train.h"

namespace sluice::link {

class Pinger {
 public:
  Pinger(Context& context, const Health& health, NodeId peer)
      : context_(context), health_(health), peer_(peer) {}

  // Datagrams are good only between the two agents that made the link's first handshake.
  void meet(std::uint64_t peers_incarnation) { peers_incarnation_ = peers_incarnation; }
  std::optional<std::uint64_t> peers_incarnation() const { return peers_incarnation_; }

  // Asking. The links that are active share the machine's rate.
  void set_active(bool is_active);
  // An idle link whose deadline is near. Those share a rate of their own.
  void set_idle_haste(bool is_in_haste);
  Duration interval() const;
  Time next_turn() const { return last_turn_ + interval(); }
  bool has_asked_long() const;
  // Datagrams pass, behind a deep queue.
  bool is_late_but_answered() const;
  Time last_ping() const { return last_ping_; }
  Time last_pong() const { return last_pong_; }
  void ping(Time now, Receipt receipt = {});
  // A ping that only shows whether datagrams pass. Its pong is no answer.
  void try_datagrams(Time now);
  void skip_turn(Time now) { last_turn_ = now; }

  void send_train(std::size_t packet_bytes, Time now);
  void on_train_report(bool had_room);
  Time report_due() const { return trains_.report_due(); }
  void report_on_train(Time now);

  void call(NodeId suspect, Time now);
  void testify(Hearsay hearsay, Time called);
  // Whether a call or a testimony is authentic and fresh.
  bool believes(const Ping& datagram, Time now);

  // True for a ping, a pong or a report that is authentic and fresh. Such a ping is owed a pong.
  bool on_datagram(const Ping& datagram, Time now);
  // Whether one was owed. The caller may send it, or decide not to.
  bool take_debt() { return std::exchange(owes_pong_, false); }
  void pong(Receipt receipt);

 private:
  void send(Ping datagram, std::size_t padded_bytes = sizeof(Ping));
  bool is_authentic(const Ping& datagram) const;

  Context& context_;
  const Health& health_;
  const NodeId peer_;
  std::optional<std::uint64_t> peers_incarnation_;
  bool is_active_ = false;
  bool is_in_haste_ = false;
  Time last_turn_{};
  Time last_ping_{};
  Time last_answered_{};  // the latest ping that has had a pong
  Time last_pong_{};
  bool owes_pong_ = false;
  Time peers_last_ping_ = Time::min();  // on its own clock
  Time peers_last_call_ = Time::min();  // likewise
  Time last_testified_{};               // the latest of our calls that it has answered
  TrainMaker train_maker_;
  TrainCounter trains_;
  Time last_reported_{};  // the latest of our trains that the peer has reported on
};

}  // namespace sluice::link
