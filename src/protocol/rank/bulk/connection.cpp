#include "protocol/rank/bulk/connection.h"

#include "base/mark.h"

namespace sluice::bulk {

using Kind = FrameHeader::Kind;
using Event = FrameReader::Event;

Connection::Connection(Shared& shared, const RankConnection& socket, Time now)
    : shared_(shared),
      id_(socket.id),
      peer_(socket.peer),
      is_dialer_(socket.is_dialer != 0),
      made_at_(now),
      reader_(shared.sockets, socket, shared.longest_row_of_packets()),
      writer_(shared.sockets, socket),
      flight_(shared.limits, shared.sockets, socket.id),
      packets_(shared, socket.peer, flight_.round_trip()),
      receiver_(shared, socket.peer, now),
      sender_(shared, socket.peer),
      last_used_(now) {}

bool Connection::was_chosen_by_peer(Time now) {
  const Event event = reader_.next();
  if (event == Event::kLost) give_up(End::kLost);
  if (event == Event::kHeader) last_used_ = now;
  return has_unseen_header_ = event == Event::kHeader;
}

void Connection::choose(Time now) {
  is_chosen_ = true;
  receiver_.start(now);
}

bool Connection::read(Time now) {
  can_read_on_ = false;
  const bool has_read = read_frames(now);
  if (has_read) last_used_ = now;
  if (packets_.is_out_of_turn()) receiver_.restart_wait(now);
  if (write_has_failed_ && !can_read_on_) give_up(End::kLost);
  return has_read;
}

bool Connection::read_frames(Time now) {
  bool has_read = packets_.is_out_of_turn() && packets_.deliver(now);
  std::size_t packet_bytes = 0;
  bool has_had_data = false;
  while (end_ == End::kNotYet && !packets_.is_out_of_turn()) {
    const Event event = std::exchange(has_unseen_header_, false) ? Event::kHeader : reader_.next();
    if (event == Event::kNone) break;
    has_read = true;
    if (event == Event::kLost) {
      give_up(End::kLost);
    } else if (event == Event::kHeader) {
      on_header(now);
    } else if (reader_.header().kind == Kind::kPackets) {
      has_had_packets_ = true;
      packets_.on_packets(reader_.buffered_payload(), now);
      packets_.deliver(now);
      packet_bytes += reader_.header().bytes;
      can_read_on_ = packet_bytes > 2 * shared_.longest_row_of_packets();
    } else {
      receiver_.on_payload(reader_.header(), now);
      // With nothing left to pull, one more look finds the socket empty, and nobody must come back.
      can_read_on_ = std::exchange(has_had_data, true) || receiver_.is_busy();
    }
    if (can_read_on_) break;
  }
  return has_read;
}

void Connection::on_header(Time now) {
  const FrameHeader& header = reader_.header();
  packets_.on_header(header, now);
  shared_.sockets.acknowledge_promptly(id_, header.wants_tcp_acknowledgement != 0);
  switch (header.kind) {
    case Kind::kPackets:
      require_of_peer(header.bytes > 0 && header.bytes <= shared_.longest_row_of_packets(),
                      "frame of an impossible length");
      return reader_.expect_buffered_payload(header.bytes);
    case Kind::kData:
    case Kind::kPush:
    case Kind::kTrial:
      reader_.expect_payload(receiver_.on_header(header, now));
      // The sender can work on the next request while this payload is read and checked.
      if (receiver_.owes_frames()) write(now);
      return;
    case Kind::kAnswer:
      return;
    case Kind::kClearToSend:
      if (!sender_.on_clear_to_send(header)) give_up(End::kGivenUp);
      return;
    case Kind::kRefusal:
      return receiver_.on_refusal(header.id);
    case Kind::kTrialRequest:
      sender_.on_trial_request();
      [[fallthrough]];
    case Kind::kInvitation:
      sender_.set_invited(header.kind == Kind::kInvitation);
      return packets_.set_invited(header.kind == Kind::kInvitation &&
                                  shared_.limits.packet_blocks > 0);
    case Kind::kFarewell:
      return give_up(End::kFarewell);
  }
  throw ProtocolViolation("frame of an unknown kind");
}

bool Connection::has_frames_due() const {
  return packets_.has_due_packets() || packets_.owes_answer() || receiver_.owes_frames() ||
         sender_.owes_frames();
}

bool Connection::write(Time now) {
  can_write_on_ = false;
  if (end_ != End::kNotYet || write_has_failed_) return false;
  if (writer_.is_idle()) {
    if (!has_frames_due() || shared_.sockets.must_await_resume()) return false;
    add_requests_and_packets(now);
    if (FrameHeader header; sender_.owes_frames()) {
      const ConstBytes payload = sender_.take_frame(header);
      add(header, payload, now);
    }
    if (writer_.is_idle()) add({.kind = Kind::kAnswer}, {}, now);
  }
  return write_added(now);
}

bool Connection::hold_or_write(Time now) {
  const bool has_only_packets = writer_.is_idle() && !packets_.owes_answer() &&
                                !receiver_.owes_frames() && !sender_.owes_frames();
  if (!has_only_packets || 2 * packets_.unsent_bytes() > shared_.longest_row_of_packets())
    return write(now);
  can_write_on_ = packets_.has_due_packets();
  return false;
}

// It leaves room for a frame of data.
void Connection::add_requests_and_packets(Time now) {
  while (receiver_.owes_frames() &&
         writer_.frames() + FrameWriter::kMostPayloads < FrameWriter::kMostFrames) {
    add(receiver_.take_frame(), {}, now);
  }
  for (std::size_t rows = 1; rows < FrameWriter::kMostPayloads && packets_.unsent_bytes() > 0;
       ++rows) {
    FrameHeader header;
    const ConstBytes row = packets_.take_unsent(header);
    add(header, row, now);
  }
}

void Connection::add(FrameHeader header, ConstBytes payload, Time now) {
  packets_.stamp(header);
  header.wants_tcp_acknowledgement = flight_.needs_acknowledgement(
      writer_.unwritten_bytes() + kSealedHeaderBytes + payload.size(), now);
  writer_.add(header, payload);
}

bool Connection::write_added(Time now) {
  const std::optional<std::size_t> written =
      writer_.write(flight_.allow(writer_.unwritten_bytes(), now));
  write_has_failed_ = !written;
  if (written == 0) return false;
  flight_.on_written(written.value_or(0), now);
  tail_.on_written(
      shared_.nudges, [this] { return shared_.sockets.tcp_state(id_); }, now);
  if (writer_.is_idle()) sender_.on_all_written();
  can_write_on_ = !writer_.is_idle() || has_frames_due();
  last_used_ = now;
  return true;
}

void Connection::nudge_if_due(Time now) {
  if (!tail_.needs_nudge(
          shared_.nudges, [this] { return shared_.sockets.tcp_state(id_); }, now) ||
      end_ != End::kNotYet || write_has_failed_ || !writer_.is_idle() || has_frames_due() ||
      shared_.sockets.job_is_stopped()) {
    return;
  }
  SLUICE_MARK("stream: its last segment was nudged");
  const TailWatch before = tail_;  // a nudge needs no nudge of its own
  add({.kind = Kind::kAnswer}, {}, now);
  write_added(now);
  tail_ = before;
}

std::size_t Connection::room_for(const SendRequest& send) {
  const bool is_ready = end_ == End::kNotYet && !write_has_failed_ && writer_.is_idle() &&
                        !packets_.is_silent() && !shared_.sockets.job_is_stopped();
  return is_ready ? sender_.room_for(send) : 0;
}

ConstBytes Connection::push(const SendRequest& send, Time now) {
  add_requests_and_packets(now);
  FrameHeader header;
  const ConstBytes payload = sender_.take_push(send, header);
  add(header, payload, now);
  write_added(now);
  if (!writer_.is_idle()) {
    SLUICE_MARK("push: the connection did not take all of it at once");
    writer_.move_last_payload(sender_.scratch());
  }
  return payload;
}

void Connection::stop_serving(const SendRequest& send) {
  if (!sender_.is_serving(send)) return;
  SLUICE_MARK("bulk: a send was taken off its connection");
  give_up(End::kGivenUp);
}

// Its writer may be in the middle of a buffer, so it is never used again.
void Connection::give_up(End why) {
  if (end_ == End::kNotYet) end_ = why;
  sender_.stop_serving_all();
}

Time Connection::idle_deadline(bool is_in_the_way) const {
  // Later than its peer gives up, which would take a reset for something milder than silence.
  if (!is_chosen_) return last_used_ + 2 * shared_.limits.timeout;
  const bool is_idle = !receiver_.is_busy() && writer_.is_idle() && !has_frames_due();
  return is_in_the_way && is_idle ? last_used_ + shared_.limits.idle_lifetime : kNever;
}

void Connection::check_timers(bool is_in_the_way, Time now) {
  packets_.advance(now);
  nudge_if_due(now);
  const bool has_idled = now >= idle_deadline(is_in_the_way);
  if ((has_idled || receiver_.is_busy()) && shared_.sockets.job_is_stopped()) {
    receiver_.restart_wait(last_used_ = now + kRestInAStop);
  } else if (now >= receiver_.deadline() || (has_idled && !is_chosen_)) {
    give_up(End::kOverdue);
  } else if (has_idled && end_ == End::kNotYet) {
    SLUICE_MARK("bulk: an idle connection made room");
    add({.kind = Kind::kFarewell}, {}, now);
    writer_.write();
    give_up(End::kFarewell);
  }
}

void Connection::add_to(RankConnections::Outlook& outlook, bool is_in_the_way, Time now) {
  packets_.start_timers(now);
  outlook.can_go_on |= can_read_on_ || can_write_on_ || write_has_failed_ || end_ != End::kNotYet;
  outlook.is_waiting |= receiver_.is_busy() || !writer_.is_idle() || has_frames_due() ||
                        packets_.is_out_of_turn() || packets_.is_full();
  outlook.senders_wait |= receiver_.last_sender_waited() || packets_.peer_may_wait(now);
  outlook.next_send_needs_news |=
      !writer_.is_idle() || sender_.window_is_filling() || packets_.is_short_of_room();
  outlook.spins_until = std::min(outlook.spins_until, tail_.deadline());
  outlook.wake_at = std::min({outlook.wake_at, packets_.deadline(), receiver_.deadline(),
                              flight_.retry_at(), idle_deadline(is_in_the_way)});
}

void Connection::close() {
  if (end_ != End::kFarewell) {
    shared_.counters.bulk_connections_lost += receiver_.has_messages();
    // The receiver cannot count a push that never reached it.
    shared_.counters.push_connections_lost +=
        sender_.has_unreceived_push() && !shared_.sockets.peers_may_have_left();
  }
  is_closed_ = true;
  is_chosen_ = false;
  shared_.sockets.close(id_);
  packets_.set_invited(false);
  receiver_.give_back_receives();
}

}  // namespace sluice::bulk
