#include "protocol/bulk/tcp_receiver.h"

#include "base/mark.h"

namespace sluice::bulk {
namespace {

using Kind = FrameHeader::Kind;

// No frame can come during a stop, so the wait for one begins again each time that it is looked at.
// This keeps those looks apart, however short the wait is and however long the stop.
constexpr Duration kAllowanceForStop = std::chrono::milliseconds(10);

constexpr int kRetriesSkippedAfterSilence = 16;  // so the next comes after 32 s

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

TcpReceiver::Source* TcpReceiver::find(RankId peer) {
  const auto found = std::ranges::find(sources_, peer, &Source::peer);
  return found == sources_.end() ? nullptr : &*found;
}

bool TcpReceiver::fetch(ReceiveRequest& receive, Time now) {
  Source* source = find(receive.matched.source);
  if (!source) source = dial(receive, now);
  if (!source) return false;
  if (!source->stream && now >= source->last_progress + limits_.patience) return false;
  if (source->stream && !source->is_busy()) source->last_progress = now;
  source->unpulled.push_back(receive);
  return true;
}

TcpReceiver::Source* TcpReceiver::dial(const ReceiveRequest& receive, Time now) {
  const RankId peer = receive.matched.source;
  Record& record = records_[peer];
  record.bytes_unconnected += receive.pulled_bytes;
  if (record.bytes_unconnected < limits_.bytes_worth_a_dial || now < record.retry_at)
    return nullptr;
  if (sources_.size() == limits_.most_connections) {
    SLUICE_MARK("bulk: no room for another connection");
    return nullptr;
  }
  if (!connections_.dial(peer)) return nullptr;
  record.bytes_unconnected = 0;
  Source& source = sources_.emplace_back();
  source.peer = peer;
  source.last_progress = now;
  return &source;
}

void TcpReceiver::on_dial_ended(const RankConnection& connection, Time now) {
  Source* source = find(connection.peer);
  SLUICE_CHECK(source && !source->stream);
  if (connection.id == 0) {
    SLUICE_MARK("bulk: a dial failed");
    give_up(*source, now);
    sources_.remove_if([&](const Source& each) { return &each == source; });
    return;
  }
  source->stream.emplace(connections_, connection);
  source->last_progress = now;
}

bool TcpReceiver::advance(Time now, RankConnections::Outlook& outlook) {
  bool progressed = false;
  for (auto next = sources_.begin(); next != sources_.end();) {
    Source& source = *next;
    const Turn turn = source.stream ? take_turn(source, now) : Turn::kNothing;
    if (source.stream && source.is_busy() && connections_.job_is_stopped()) {
      source.last_progress = now + kAllowanceForStop;
    }
    const bool is_overdue = now >= deadline_of(source);
    progressed |= turn != Turn::kNothing || is_overdue;
    if (turn == Turn::kLost ? !on_lost(source, now) : is_overdue && !on_deadline(source, now)) {
      next = sources_.erase(next);
      continue;
    }
    outlook.can_go_on |= turn == Turn::kCanGoOn;
    outlook.is_waiting |= source.is_busy() || (source.stream && !source.stream->writer.is_idle());
    ++next;
  }
  return progressed;
}

TcpReceiver::Turn TcpReceiver::take_turn(Source& source, Time now) {
  const Turn before = write_pulls(source);
  if (before == Turn::kLost) return before;
  Turn reading = read_frame(source, now);
  if (reading != Turn::kCanGoOn) return std::max(before, reading);
  if (write_pulls(source) == Turn::kLost) return Turn::kLost;
  // With nothing left to pull, this finds the socket empty, and nobody has to come back for it.
  if (!source.is_busy()) reading = std::max(Turn::kMoved, read_frame(source, now));
  return reading;
}

TcpReceiver::Turn TcpReceiver::write_pulls(Source& source) {
  FrameWriter& writer = source.stream->writer;
  Turn turn = Turn::kNothing;
  while (true) {
    while (!source.unpulled.empty() && writer.has_room()) {
      ReceiveRequest& receive = source.unpulled.pop_front();
      writer.add({Kind::kPull, receive.id, receive.arrived_bytes,
                  receive.pulled_bytes - receive.arrived_bytes});
      source.pulled.push_back(receive);
    }
    const std::optional<std::size_t> written = writer.write();
    if (!written) return Turn::kLost;
    if (*written == 0) return turn;
    turn = Turn::kMoved;
  }
}

TcpReceiver::Turn TcpReceiver::read_frame(Source& source, Time now) {
  while (true) {
    switch (source.stream->reader.next()) {
      case FrameReader::Event::kNone:
        return Turn::kNothing;
      case FrameReader::Event::kLost:
        return Turn::kLost;
      case FrameReader::Event::kHeader:
        on_header(source);
        break;
      case FrameReader::Event::kPayload:
        on_payload(source, now);
        return Turn::kCanGoOn;
    }
  }
}

void TcpReceiver::on_header(Source& source) {
  const FrameHeader& header = source.stream->reader.header();
  const ReceiveRequest* receive = source.pulled.front();
  require_of_peer(
      header.kind == Kind::kData && receive && header.id == receive->id &&
          header.offset == receive->arrived_bytes && header.bytes > 0 &&
          header.bytes <=
              std::min<std::uint64_t>(limits_.frame_bytes, receive->pulled_bytes - header.offset),
      "frame that was not pulled");
  if (receive->buffer.layout) source.scratch.resize(limits_.frame_bytes);
  const Bytes place{
      receive->buffer.layout ? source.scratch.data() : receive->buffer.base + header.offset,
      header.bytes};
  touch_pages(place);
  source.stream->reader.expect_payload(place);
}

void TcpReceiver::on_payload(Source& source, Time now) {
  Stream& stream = *source.stream;
  const std::uint64_t bytes = stream.reader.header().bytes;
  ReceiveRequest& receive = *source.pulled.front();
  if (receive.buffer.layout) {
    receive.buffer.write(receive.arrived_bytes, ConstBytes(source.scratch).first(bytes));
  }
  receive.arrived_bytes += bytes;
  counters_.bulk_bytes_by_tcp += bytes;
  source.last_progress = now;
  if (!std::exchange(stream.has_delivered, true)) records_[source.peer] = {};
  if (receive.arrived_bytes < receive.pulled_bytes) return;
  // This only saves the sender the wait for its release. While it has more to send, the release has
  // time to arrive, and a write for each message would slow the stream down.
  if (source.pulled.size() == 1 && stream.writer.has_room()) {
    stream.writer.add({Kind::kFetched, receive.id});
  }
  owner_.on_fetch_ended(source.pulled.pop_front());
}

// A connection that had been working is dialled again at once. Each such try brings at least one
// frame, so this cannot go on for ever.
bool TcpReceiver::on_lost(Source& source, Time now) {
  const bool had_worked = source.stream->has_delivered;
  disconnect(source);
  if (!source.is_busy()) return false;
  if (!had_worked || !connections_.dial(source.peer)) {
    give_up(source, now);
    return false;
  }
  SLUICE_MARK("bulk: dialled again after a reset");
  source.last_progress = now;
  return true;
}

Time TcpReceiver::deadline() const {
  Time earliest = kNever;
  for (const Source& source : sources_) earliest = std::min(earliest, deadline_of(source));
  return earliest;
}

Time TcpReceiver::deadline_of(const Source& source) const {
  if (source.is_busy()) return source.last_progress + limits_.patience;
  const bool is_in_the_way = source.stream && sources_.size() == limits_.most_connections;
  return is_in_the_way ? source.last_progress + limits_.idle_lifetime : kNever;
}

bool TcpReceiver::on_deadline(Source& source, Time now) {
  if (source.is_busy()) {
    // Unlike a refusal, silence has held the program up. If a firewall causes it, every retry will.
    Duration& retry_after = records_[source.peer].retry_after;
    retry_after = std::max(retry_after, kRetriesSkippedAfterSilence * limits_.first_retry);
  }
  if (!source.stream) {
    SLUICE_MARK("bulk: a dial took too long");
    give_up(source, now);
    return true;  // the agent will still answer
  }
  disconnect(source);
  if (source.is_busy()) {
    SLUICE_MARK("bulk: a connection fell silent");
    give_up(source, now);
  } else {
    SLUICE_MARK("bulk: an idle connection made room");
  }
  return false;
}

// What was pulled must be pulled again, from the end of its last authentic frame.
void TcpReceiver::disconnect(Source& source) {
  if (source.is_busy()) ++counters_.bulk_connections_lost;
  connections_.close(source.stream->id);
  source.stream.reset();
  while (!source.pulled.empty()) {
    ReceiveRequest& newest = *source.pulled.back();
    source.pulled.erase(newest);
    source.unpulled.push_front(newest);
  }
}

void TcpReceiver::give_up(Source& source, Time now) {
  Record& record = records_[source.peer];
  record.retry_after =
      std::clamp(2 * record.retry_after, limits_.first_retry, limits_.longest_retry);
  record.retry_at = now + record.retry_after;
  while (!source.unpulled.empty()) owner_.on_fetch_ended(source.unpulled.pop_front());
}

}  // namespace sluice::bulk
