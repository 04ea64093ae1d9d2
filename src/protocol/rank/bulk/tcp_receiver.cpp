#include "protocol/rank/bulk/tcp_receiver.h"

#include "base/mark.h"
#include "protocol/rank/base/window_traffic.h"

namespace sluice::bulk {
namespace {

using Kind = FrameHeader::Kind;

// No frame can come during a stop, so the wait for one begins again each time that it is looked at.
// This keeps those looks apart, however short the wait is and however long the stop.
constexpr Duration kAllowanceForStop = std::chrono::milliseconds(10);

// A page fault inside a read would hold the socket's lock, and the kernel acknowledges nothing
// while that is held, so a recovery would wait for it. Nor could the program's handler see such a
// fault.
void touch_pages(Bytes place) {
  constexpr std::size_t kSmallestPage = 4 * kKiB;
  volatile std::byte* const bytes = place.data();
  for (std::size_t at = 0; at < place.size(); at += kSmallestPage) bytes[at] = std::byte{};
  bytes[place.size() - 1] = std::byte{};
}

}  // namespace

// A firewall may leave a dial unanswered, so no message waits for one, or for a trial. It sets out
// in chunks, and is offered again if the connection is ready before it has all arrived.
bool TcpReceiver::fetch(ReceiveRequest& receive, Time now) {
  const RankId peer = receive.matched.source;
  Source* const source = source_of(peer);
  if (fetch_from_push(receive, source, now)) return true;
  if (!source) {
    note_unconnected(peer, receive.pulled_bytes, now);
    return false;
  }
  if (!source->is_busy() && health_.needs_trial(peer)) start_trial(*source, now);
  if (source->is_on_trial) {
    if (source->push && source->push->receive == &receive) source->push->receive = nullptr;
    return false;
  }
  if (!source->is_busy()) source->last_progress = now;
  source->unpulled.push_back(receive);
  return true;
}

TcpReceiver::Source* TcpReceiver::source_of(RankId peer) {
  const auto found = std::ranges::find(sources_, peer, &Source::peer);
  return found == sources_.end() ? nullptr : &*found;
}

void TcpReceiver::note_unconnected(RankId peer, std::uint64_t bytes, Time now) {
  if (std::ranges::find(dialled_, peer) != dialled_.end()) {
    SLUICE_MARK("bulk: a message did not wait for a dial");
    return;
  }
  if (!owner_.is_worth_a_dial()) return;
  std::uint64_t& unconnected = bytes_unconnected_[peer];
  unconnected += bytes;
  if (unconnected < limits_.bytes_worth_a_dial || !health_.may_try(peer, now)) return;
  if (is_full()) {
    SLUICE_MARK("bulk: no room for another connection");
    return;
  }
  unconnected = 0;
  dial(peer);
}

void TcpReceiver::dial(RankId peer) {
  if (connections_.dial(peer)) dialled_.push_back(peer);
}

void TcpReceiver::on_dial_ended(const RankConnection& connection, Time now) {
  const std::size_t dials = std::erase(dialled_, connection.peer);
  SLUICE_CHECK(dials == 1);
  if (connection.id == 0) {
    SLUICE_MARK("bulk: a dial failed");
    return health_.on_error(connection.peer, now);
  }
  if (connections_.least_round_trip(connection.id) <= limits_.near_round_trip) {
    most_connections_ = limits_.most_connections;
  }
  Source& source = sources_.emplace_back(limits_, connections_, connection, now);
  health_.needs_trial(source.peer) ? start_trial(source, now) : open(source);
}

void TcpReceiver::open(Source& source) {
  source.invitation_is_due = limits_.push_window_bytes > 0;
  owner_.on_path_opened(source.peer);
}

// If the writer is full, the connection has not been taking anything, and the trial times out.
void TcpReceiver::start_trial(Source& source, Time now) {
  source.is_on_trial = true;
  source.invitation_is_due = false;
  source.last_progress = now;
  if (source.writer.has_room()) source.writer.add(trial_header());
}

FrameHeader TcpReceiver::trial_header() const {
  return {.kind = Kind::kTrial, .bytes = trial_filler(limits_.frame_bytes).size()};
}

bool TcpReceiver::advance(Time now, RankConnections::Outlook& outlook, NudgeBudget& nudges) {
  bool progressed = false;
  early_.expire(now);
  for (auto next = sources_.begin(); next != sources_.end();) {
    Source& source = *next;
    if (now >= source.receipts.deadline()) source.receipts.clear();
    progressed |= offer_envelopes_again(source);
    source.writer.nudge_if_due(nudges, now);
    const std::uint64_t bytes_read = source.reader.bytes_read();
    const Turn turn = take_turn(source, now);
    if (source.reader.bytes_read() != bytes_read)
      source.writer.on_read(source.reader.is_within_payload());
    source.writer.watch_tail(nudges, now);
    if ((source.is_busy() || now >= deadline_of(source)) && connections_.job_is_stopped()) {
      source.last_progress = now + kAllowanceForStop;
    }
    const bool is_overdue = now >= deadline_of(source);
    progressed |= turn != Turn::kNothing || is_overdue;
    if (turn == Turn::kLost || is_overdue) {
      turn == Turn::kLost ? on_lost(source, now) : on_deadline(source, now);
      next = sources_.erase(next);
      continue;
    }
    outlook.can_go_on |= turn == Turn::kCanGoOn;
    outlook.is_waiting |=
        source.is_busy() || !source.writer.is_idle() || !source.out_of_turn.empty();
    outlook.senders_wait |= source.last_sender_waited;
    ++next;
  }
  outlook.can_go_on |= std::exchange(has_rejected_, false);
  return progressed;
}

// Reading comes first, since the frame that is there may be a push of what would be asked for.
TcpReceiver::Turn TcpReceiver::take_turn(Source& source, Time now) {
  Turn reading = read_frame(source, now);
  // With nothing left to pull, this finds the socket empty, and nobody has to come back for it.
  if (reading == Turn::kCanGoOn && !source.is_busy()) {
    reading = std::max(Turn::kMoved, read_frame(source, now));
  }
  return reading == Turn::kLost ? reading : std::max(reading, write_requests(source));
}

TcpReceiver::Turn TcpReceiver::write_requests(Source& source) {
  FrameWriter& writer = source.writer;
  Turn turn = Turn::kNothing;
  while (true) {
    if (writer.has_room() && std::exchange(source.invitation_is_due, false)) {
      writer.add({Kind::kInvitation});
    }
    while (!source.unpulled.empty() && writer.has_room()) {
      ReceiveRequest& receive = source.unpulled.pop_front();
      const bool is_arriving = source.push && source.push->receive == &receive;
      const std::uint64_t offset =
          std::max(receive.arrived_bytes, is_arriving ? source.push->bytes : 0);
      writer.add({Kind::kClearToSend, receive.id, offset, receive.pulled_bytes - offset,
                  source.pushes_seen});
      source.pulled.push_back(receive);
    }
    while (source.receipts.need_a_write(!source.pulled.empty()) && writer.has_room()) {
      writer.add({.kind = Kind::kFetched, .fetched = source.receipts.take()});
    }
    const std::optional<std::size_t> written = writer.write();
    if (!written) return Turn::kLost;
    if (*written == 0) return turn;
    turn = Turn::kMoved;
  }
}

TcpReceiver::Turn TcpReceiver::read_frame(Source& source, Time now) {
  Turn turn = Turn::kNothing;
  while (true) {
    switch (source.reader.next()) {
      case FrameReader::Event::kNone:
        return turn;
      case FrameReader::Event::kDamagedPayload:
        return drop_damaged_push(source, now) ? Turn::kCanGoOn : Turn::kLost;
      case FrameReader::Event::kLost:
        return Turn::kLost;
      case FrameReader::Event::kHeader:
        source.had_farewell = source.reader.header().kind == Kind::kFarewell;
        if (source.had_farewell) return Turn::kLost;
        on_header(source, now);
        // The sender can work on these while the payload is read and checked.
        if (write_requests(source) == Turn::kLost) return Turn::kLost;
        turn = Turn::kMoved;
        break;
      case FrameReader::Event::kPayload:
        on_payload(source, now);
        return Turn::kCanGoOn;
    }
  }
}

void TcpReceiver::on_header(Source& source, Time now) {
  const FrameHeader& header = source.reader.header();
  for (const std::uint32_t id : header.fetched) {
    if (id != 0) owner_.on_fetched(source.peer, id);
  }
  if (header.kind == Kind::kPush) return on_push_header(source, now);
  if (header.kind == Kind::kRefusal) return on_refusal(source, header.id);
  if (source.is_on_trial) {
    require_of_peer(header == trial_header(), "frame that does not answer a trial");
    return source.reader.expect_payload(room_in(source.scratch, header.bytes));
  }
  const ReceiveRequest* receive = source.pulled.front();
  require_of_peer(
      header.kind == Kind::kData && receive && header.id == receive->id &&
          header.offset == receive->arrived_bytes && header.bytes > 0 &&
          header.bytes <=
              std::min<std::uint64_t>(limits_.frame_bytes, receive->pulled_bytes - header.offset),
      "frame that was not pulled");
  source.reader.expect_payload(place_in(*receive, source, header.bytes));
}

void TcpReceiver::on_refusal(Source& source, std::uint32_t id) {
  SLUICE_MARK("push: a copy had to be pulled in chunks");
  ReceiveRequest* receive = source.pulled.find([&](const auto& each) { return each.id == id; });
  require_of_peer(receive, "refusal of a message that was not pulled");
  source.pulled.erase(*receive);
  owner_.on_fetch_ended(*receive);
}

// For the receive's next bytes.
Bytes TcpReceiver::place_in(const ReceiveRequest& receive, Source& source, std::size_t bytes) {
  if (!receive.takes_unchecked_bytes()) return room_in(source.scratch, bytes);
  const Bytes place{receive.buffer.base + receive.arrived_bytes, bytes};
  touch_pages(place);
  return place;
}

void TcpReceiver::on_payload(Source& source, Time now) {
  source.last_progress = now;
  if (!source.push && std::exchange(source.is_on_trial, false)) {
    SLUICE_MARK("bulk: a connection passed its trial");
    health_.on_trial_passed(source.peer);
    return open(source);
  }
  health_.on_data(source.peer);
  if (!std::exchange(source.has_delivered, true)) bytes_unconnected_.erase(source.peer);
  if (source.push) return on_push_payload(source, now);
  const std::uint64_t bytes = source.reader.header().bytes;
  ReceiveRequest& receive = *source.pulled.front();
  if (!receive.takes_unchecked_bytes()) {
    receive.buffer.write(receive.arrived_bytes, room_in(source.scratch, bytes));
  }
  receive.arrived_bytes += bytes;
  counters_.bulk_bytes_by_tcp += bytes;
  if (receive.arrived_bytes == receive.pulled_bytes) {
    finish(source.pulled.pop_front(), /*sender_waits=*/true, now);
  }
  source.receipts.on_data(bytes);
}

// A receipt completes the send without the agents. So there is none if a chunk must still come.
void TcpReceiver::finish(ReceiveRequest& receive, bool sender_waits, Time now) {
  if (Source* source = source_of(receive.matched.source); source && receive.open_request == 0) {
    source->receipts.add(receive.id, sender_waits, now);
    source->last_sender_waited = sender_waits || receive.pattern.context == kWindowContext;
    // A window's server that waits for its send serves one batch less meanwhile, and its program
    // may never call. So its release must not wait, in case the receipt is lost.
    receive.sender_was_told = !sender_waits || !is_from_window_server(receive.matched);
  }
  owner_.on_fetch_ended(receive);
}

// A connection that had been working is dialled again at once. Each such try brings at least one
// frame, so this cannot go on for ever.
void TcpReceiver::on_lost(Source& source, Time now) {
  const bool was_busy = source.is_busy();
  disconnect(source);
  if (!was_busy) return;
  if (!source.has_delivered) return health_.on_error(source.peer, now);
  SLUICE_MARK("bulk: dialled again after a reset");
  dial(source.peer);
}

Time TcpReceiver::deadline(Time now) const {
  Time earliest = early_.deadline();
  for (const Source& source : sources_) {
    earliest = std::min({earliest, deadline_of(source), source.receipts.deadline(),
                         next_offer_at(source, now), source.writer.nudge_at()});
  }
  return earliest;
}

Time TcpReceiver::deadline_of(const Source& source) const {
  if (source.is_busy()) return source.last_progress + limits_.timeout;
  return is_full() ? source.last_progress + limits_.idle_lifetime : kNever;
}

void TcpReceiver::on_deadline(Source& source, Time now) {
  if (source.has_messages()) {
    SLUICE_MARK("bulk: a connection fell silent");
    health_.on_silent_message(source.peer, now);
  } else if (source.is_on_trial) {
    health_.on_silent_trial(source.peer, now);
  } else {
    SLUICE_MARK("bulk: an idle connection made room");
    source.writer.bid_farewell();
  }
  disconnect(source);
}

// Chunks bring the rest of each message, from the end of its last authentic frame.
void TcpReceiver::disconnect(Source& source) {
  if (source.has_messages() && !source.had_farewell) ++counters_.bulk_connections_lost;
  connections_.close(source.id);
  owner_.on_path_closed();
  abandon_push(source);
  while (!source.pulled.empty()) owner_.on_fetch_ended(source.pulled.pop_front());
  while (!source.unpulled.empty()) owner_.on_fetch_ended(source.unpulled.pop_front());
}

}  // namespace sluice::bulk
