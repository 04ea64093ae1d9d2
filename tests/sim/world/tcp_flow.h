// One direction of a TCP connection across the bottleneck, packet by packet: Reno's window, fast
// retransmission, and a timeout that follows the round trip and doubles. It only counts bytes; the
// Network keeps them.
#pragma once

#include <deque>
#include <functional>

#include "world/bottleneck.h"

namespace sluice::sim {

struct World;

inline constexpr std::size_t kMoreThanAHandshakeBytes = 256;

class TcpFlow {
 public:
  // `on_arrival` hears of each further stretch of the stream that the receiver has in order.
  TcpFlow(World& world, Bottleneck::Path path, Duration handshake_round_trip,
          std::function<void(std::size_t bytes)> on_arrival);
  TcpFlow(const TcpFlow&) = delete;  // events refer to it

  void write(std::size_t bytes);
  // A reset: whatever has not arrived never will.
  void discard();
  // Ranks have other ways than this connection, so its luck may be as bad as it likes.
  void give_to_ranks() { is_a_links_ = false; }

  std::size_t backlog_bytes() const { return written_ - acknowledged_; }
  Duration round_trip() const { return round_trip_; }
  // When a packet last reached the receiver's kernel, and the sender's, in order or not.
  Instant last_segment() const { return last_segment_; }
  Instant last_acknowledgement() const { return last_acknowledgement_; }

 private:
  using Number = std::uint64_t;  // of a segment

  struct Segment {
    std::size_t bytes = 0;
    bool has_arrived = false;
  };

  Number end() const { return first_ + segments_.size(); }
  void fill_window();
  void send(Number number);
  void launch(NodeId from, NodeId to, std::size_t bytes, std::function<void()> on_arrival);
  void on_segment(Number number, Instant sent_at);
  void on_acknowledgement(Number expected, Instant sent_at);
  void on_duplicate_acknowledgement();
  void measure(Duration round_trip);
  void restart_timer();
  void await_timer();
  void on_timeout();
  void end_repair();

  World& world_;
  const Bottleneck::Path path_;
  const std::function<void(std::size_t)> on_arrival_;
  bool is_a_links_ = true;

  std::uint64_t written_ = 0;  // these three are bytes
  std::uint64_t segmented_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::deque<Segment> segments_;  // sent, and not acknowledged
  Number first_ = 0;
  Number next_to_send_ = 0;
  Number next_to_receive_ = 0;

  double window_ = 10;  // segments
  double slow_start_until_ = 1e9;
  int duplicates_ = 0;
  Number recovery_end_ = 0;           // of a fast retransmission
  std::optional<Number> repair_end_;  // a loss is not made good until this is acknowledged

  Duration round_trip_;
  Duration variation_;
  int timeouts_ = 0;  // in a row
  Instant timeout_at_ = kForever;
  Instant timer_event_at_ = kForever;
  Instant last_segment_{};
  Instant last_acknowledgement_{};
};

}  // namespace sluice::sim
