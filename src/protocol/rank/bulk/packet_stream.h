// The packets on one connection, in both directions.
//
// A reset loses what is in the sockets, so a packet is kept until a frame of the peer's says that
// it has been read. Every frame says that. A peer that has nothing to write answers after a delay,
// or at once if the writer is running short of room. If no answer comes, the packets are given
// back, and the connection takes none until it has answered after all. So a silent path or a paused
// peer costs one such wait.
#pragma once

#include "protocol/rank/bulk/frames.h"
#include "protocol/rank/bulk/packet_log.h"
#include "protocol/rank/bulk/shared.h"

namespace sluice::bulk {

class PacketStream {
 public:
  PacketStream(Shared& shared, RankId peer, Duration round_trip);

  // As in PacketPath.
  PacketPath::Room reserve(std::size_t payload_bytes);
  void commit(std::uint32_t number, const PacketHeader& header);
  void make_way(Time now);
  void set_invited(bool is_invited);
  bool is_silent() const { return is_silent_; }
  bool is_full() const { return log_.is_full() && !is_given_back_; }
  bool is_short_of_room() const { return log_.is_filling() && !is_given_back_; }

  // Whether something should be written now. What nobody waits for rides on the next write.
  bool has_due_packets() const { return has_due_packets_; }
  bool owes_answer() const { return owes_answer_; }
  std::uint64_t unsent_bytes() const { return log_.unsent_bytes(); }
  // Completes a header of any kind, which answers the peer.
  void stamp(FrameHeader& header);
  ConstBytes take_unsent(FrameHeader& header);  // returns the payload of that frame

  void on_header(const FrameHeader& header, Time now);
  void on_packets(ConstBytes row, Time now);
  // The connection is not read while some wait for their turn. True if any were delivered.
  bool deliver(Time now);
  bool is_out_of_turn() const { return !undelivered_.empty(); }
  // Lately a packet has needed this rank's attention, as the next may.
  bool peer_may_wait(Time now) const { return now < peer_may_wait_until_; }

  void advance(Time now);
  void start_timers(Time now);  // after each round of writing
  Time deadline() const { return std::min({write_by_, give_back_at_, look_for_turn_at_}); }

 private:
  void give_back();

  Shared& shared_;
  const RankId peer_;
  const Duration longest_wait_;
  PacketLog log_;
  bool is_invited_ = false;
  bool is_given_back_ = false;  // whatever the log has
  bool is_silent_ = false;
  bool has_due_packets_ = false;
  Time makes_way_until_{};
  std::uint64_t answer_wanted_for_ = 0;  // a position in the log
  Time give_back_at_ = kNever;

  ConstBytes undelivered_;
  Time undelivered_since_{};
  Time look_for_turn_at_ = kNever;
  std::uint32_t bytes_arrived_ = 0;
  std::uint32_t bytes_read_ = 0;
  std::uint32_t bytes_answered_ = 0;
  bool answer_is_wanted_ = false;  // once the packets that are arriving have been read
  bool owes_answer_ = false;
  Time write_by_ = kNever;
  Time peer_may_wait_until_{};
};

}  // namespace sluice::bulk
