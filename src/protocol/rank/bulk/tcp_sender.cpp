#include "protocol/rank/bulk/tcp_sender.h"

#include "base/mark.h"
#include "protocol/rank/bulk/path_health.h"

namespace sluice::bulk {

void TcpSender::on_call(const RankConnection& connection, Time now) {
  // A peer dials again only when it has given up its last connection, whose reset may never come.
  for (Outlet& outlet : outlets_) {
    if (outlet.peer == connection.peer && outlet.id < connection.id) give_up(outlet);
  }
  outlets_.emplace_back(connections_, connection, now);
}

void TcpSender::stop_serving(SendRequest& send) {
  if (!send.serving.linked) return;
  SLUICE_MARK("bulk: a send was taken off its connection");
  const auto outlet = std::ranges::find_if(outlets_, [&](const Outlet& each) {
    return each.pulled.find([&](const SendRequest& other) { return &other == &send; }) != nullptr;
  });
  SLUICE_CHECK(outlet != outlets_.end());
  give_up(*outlet);
}

// Its writer may be in the middle of a buffer, so it is never used again.
void TcpSender::give_up(Outlet& outlet) {
  outlet.is_given_up = true;
  while (!outlet.pulled.empty()) outlet.pulled.pop_front();
}

bool TcpSender::advance(Time now, RankConnections::Outlook& outlook) {
  bool progressed = false;
  for (Outlet& outlet : outlets_) {
    const bool has_read = read_requests(outlet);
    const bool has_written = write_frame(outlet);
    if (has_read || has_written) outlet.last_used = now;
    progressed |= has_read || has_written;
    outlook.can_go_on |= has_written && !outlet.pulled.empty();
    outlook.is_waiting |= !outlet.is_given_up && !outlet.writer.is_idle();
  }
  for (auto outlet = outlets_.begin(); outlet != outlets_.end();) {
    if (outlet->is_given_up || now >= deadline_of(*outlet)) {
      connections_.close(outlet->id);
      outlet = outlets_.erase(outlet);
    } else {
      ++outlet;
    }
  }
  return progressed;
}

Time TcpSender::deadline() const {
  Time earliest = kNever;
  for (const Outlet& outlet : outlets_) earliest = std::min(earliest, deadline_of(outlet));
  return earliest;
}

Time TcpSender::deadline_of(const Outlet& outlet) const {
  const bool is_in_the_way = outlet.pulled.empty() && outlets_.size() >= limits_.most_connections;
  return is_in_the_way ? outlet.last_used + limits_.idle_lifetime : kNever;
}

bool TcpSender::read_requests(Outlet& outlet) {
  bool has_read = false;
  while (!outlet.is_given_up) {
    const FrameReader::Event event = outlet.reader.next();
    if (event == FrameReader::Event::kNone) break;
    event == FrameReader::Event::kHeader ? on_request(outlet, outlet.reader.header())
                                         : give_up(outlet);
    has_read = true;
  }
  return has_read;
}

void TcpSender::on_request(Outlet& outlet, const FrameHeader& header) {
  if (header.kind == FrameHeader::Kind::kTrial) return answer_trial(outlet, header);
  SendRequest* send = owner_.find_exposed(outlet.peer, header.id);
  if (header.kind == FrameHeader::Kind::kFetched) {
    if (send) owner_.on_fetched(*send);
    return;
  }
  require_of_peer(header.kind == FrameHeader::Kind::kClearToSend, "frame of an unknown kind");
  if (!send) {
    SLUICE_MARK("bulk: a clear-to-send came after its receiver had fallen back");
    return give_up(outlet);
  }
  require_of_peer(header.offset < send->data.bytes && header.bytes > 0 &&
                      header.bytes <= send->data.bytes - header.offset,
                  "clear-to-send beyond the end of a message");
  stop_serving(*send);
  if (outlet.is_given_up) return;
  send->streamed_bytes = header.offset;
  send->pulled_bytes = header.offset + header.bytes;
  outlet.pulled.push_back(*send);
}

// A receiver asks for a trial only when it has had all else that it asked for.
void TcpSender::answer_trial(Outlet& outlet, const FrameHeader& header) const {
  const ConstBytes filler = trial_filler(limits_.frame_bytes);
  require_of_peer(header.bytes == filler.size() && outlet.writer.is_idle(), "trial out of turn");
  outlet.writer.add(header, filler);
}

bool TcpSender::write_frame(Outlet& outlet) {
  SendRequest* send = outlet.pulled.front();
  if (outlet.is_given_up || (!send && outlet.writer.is_idle())) return false;
  if (outlet.writer.is_idle()) start_frame(outlet, *send);
  const std::optional<std::size_t> written = outlet.writer.write();
  if (!written) {
    give_up(outlet);
  } else if (send && outlet.writer.is_idle() && send->streamed_bytes == send->pulled_bytes) {
    outlet.pulled.pop_front();
  }
  return written != 0;
}

void TcpSender::start_frame(Outlet& outlet, SendRequest& send) const {
  const std::uint64_t offset = send.streamed_bytes;
  const std::size_t bytes =
      std::min<std::uint64_t>(send.pulled_bytes - offset, limits_.frame_bytes);
  if (send.data.layout) {
    outlet.scratch.resize(limits_.frame_bytes);
    send.data.read(offset, Bytes(outlet.scratch).first(bytes));
  }
  const std::byte* payload = send.data.layout ? outlet.scratch.data() : send.data.base + offset;
  outlet.writer.add({FrameHeader::Kind::kData, send.message.id, offset, bytes}, {payload, bytes});
  send.streamed_bytes += bytes;
}

}  // namespace sluice::bulk
