#include "fake_network.h"

#include "protocol/agent/link/connecting/handshake.h"

namespace sluice::testing {

ConnectionId FakeNetwork::Host::dial(NodeId peer) {
  ++dials;
  const ConnectionId id = std::exchange(network.next_id_, network.next_id_ + 2);
  network.ends_.emplace(id, End{self});
  if (is_cut || network.host(peer).is_cut) return id;
  const Time answered = network.now + 2 * network.delay;
  if (network.host(peer).refuses) {
    network.post(id, {Event::Kind::kRefused, answered});
    return id;
  }
  network.ends_.emplace(id ^ 1, End{peer});
  network.post(id, {Event::Kind::kConnected, answered});
  network.post(id ^ 1, {Event::Kind::kAccepted, answered + network.delay});
  return id;
}

std::size_t FakeNetwork::Host::write(ConnectionId id, std::span<const ConstBytes> pieces) {
  ++writes;
  End& end = network.ends_.at(id);
  Blob bytes;
  for (const ConstBytes piece : pieces) bytes.insert(bytes.end(), piece.begin(), piece.end());
  const std::size_t taken = std::min(bytes.size(), network.window - end.in_flight);
  if (taken < bytes.size()) end.wants_writable = true;
  if (taken == 0) return 0;
  bytes.resize(taken);
  if (network.tamper) network.tamper(self, end.written, bytes);
  end.written += taken;
  end.in_flight += taken;
  network.send_across(id, {Event::Kind::kBytes, network.now + network.delay, bytes, taken});
  return taken;
}

void FakeNetwork::Host::send_datagram(NodeId peer, ConstBytes datagram) {
  ++datagrams;
  Blob bytes(datagram.begin(), datagram.end());
  if (network.tamper_with_datagram) network.tamper_with_datagram(self, bytes);
  if (is_cut || !network.passes_datagrams) return;
  if (std::exchange(burst_at, network.now) != network.now) burst_bytes = 0;
  const bool is_full = network.now < network.full_until_ && !network.has_room_for_bursts;
  if ((burst_bytes += bytes.size()) > network.window && is_full) return;
  const Time arrival = network.now + network.datagram_delay.value_or(network.delay);
  network.datagrams_[peer].push_back({Event::Kind::kBytes, arrival, bytes});
}

void FakeNetwork::Host::close(ConnectionId id) {
  network.send_across(id, {Event::Kind::kClosed, network.now + network.delay});
  network.ends_.erase(id);
}

bool FakeNetwork::Host::has_packets_in_flight(ConnectionId id) const {
  return network.ends_.at(id).in_flight > 0;
}

void FakeNetwork::Host::fill_random(Bytes out) {
  for (std::byte& byte : out) byte = std::byte(network.random());
}

FakeNetwork::FakeNetwork(std::uint64_t counter_origin, unsigned seed)
    : random(seed),
      a(std::make_unique<Host>(*this, config_of(0, counter_origin))),
      b(std::make_unique<Host>(*this, config_of(1, counter_origin))) {}

LinkConfig FakeNetwork::config_of(NodeId self, std::uint64_t counter_origin) {
  return {.self = self, .nodes = 2, .key = {std::byte{42}}, .counter_origin = counter_origin};
}

void FakeNetwork::open_both(LinkWatch watch) {
  a->links.open(1, watch);
  b->links.open(0, watch);
}

void FakeNetwork::run(Duration length) {
  const Time until = now + length;
  while (true) {
    deliver_due_events();
    for (Host* machine : {a.get(), b.get()}) {
      if (machine->is_paused) continue;
      machine->links.advance(now);
      SLUICE_CHECK(machine->links.deadline() > now);
    }
    if (now == until) return;
    now = std::clamp(next_event(), now, until);
  }
}

void FakeNetwork::reset_connections() {
  for (auto& [id, end] : ends_) {
    end.events.clear();
    end.is_backing_off = true;
    post(id, {Event::Kind::kClosed, now});
  }
}

void FakeNetwork::restart(const LinkConfig& config) {
  std::erase_if(ends_, [&](const auto& entry) { return entry.second.host == config.self; });
  reset_connections();
  (config.self == 0 ? a : b) = std::make_unique<Host>(*this, config);
}

std::size_t FakeNetwork::open_ends(NodeId host) const {
  return std::ranges::count_if(ends_, [&](const auto& entry) { return entry.second.host == host; });
}

ConnectionId FakeNetwork::first_end_at(NodeId host) const {
  return std::ranges::find(ends_, host, [](const auto& entry) { return entry.second.host; })->first;
}

ConnectionId FakeNetwork::intrude(Host& host) {
  const ConnectionId id = std::exchange(next_id_, next_id_ + 2);
  ends_.emplace(id, End{host.self});
  host.links.on_accepted(id, now);
  return id;
}

void FakeNetwork::post(ConnectionId to, Event event) {
  if (is_open(to)) ends_.at(to).events.push_back(std::move(event));
}

void FakeNetwork::hold_back_if_long(End& from, Event& event) {
  const Host& sender = host(from.host);
  if (now < from.resends_until) return;  // it waits behind the one that was dropped
  if (event.bytes.size() <= 300 || from.written <= sender.spares_first_bytes) return;
  if (sender.spares_probes && event.bytes[0] == link::kPadding) return;
  Duration wait = std::chrono::milliseconds(200);
  for (; event.at < sender.drops_long_writes_until; wait *= 2) {
    from.resends_until = event.at += wait;
    event.is_resent = true;
  }
}

void FakeNetwork::send_across(ConnectionId from, Event event) {
  End& end = ends_.at(from);
  if (host(end.host).is_cut) end.is_backing_off = true;
  if (end.is_backing_off) return;
  hold_back_if_long(end, event);
  if (is_open(from ^ 1)) {
    for (Event& earlier : ends_.at(from ^ 1).events) {
      if (earlier.is_lost) earlier.at = std::min(earlier.at, event.at + 2 * delay);
    }
  }
  event.is_lost = std::exchange(host(end.host).loses_next_write, false);
  if (event.is_lost) event.at += std::chrono::milliseconds(200);
  post(from ^ 1, std::move(event));
}

void FakeNetwork::deliver(ConnectionId id, const Event& event) {
  LinkSet& links = host(ends_.at(id).host).links;
  switch (event.kind) {
    case Event::Kind::kAccepted:
      return links.on_accepted(id, now);
    case Event::Kind::kConnected:
      return links.on_connected(id, now);
    case Event::Kind::kWritable:
      return links.on_writable(id, now);
    case Event::Kind::kClosed:
      ends_.erase(id);
      return links.on_closed(id, now);
    case Event::Kind::kRefused:
      ends_.erase(id);
      return links.on_refused(id, now);
    case Event::Kind::kBytes:
      if (event.is_resent && host(1 - ends_.at(id).host).is_cut) {
        if (is_open(id ^ 1)) ends_.at(id ^ 1).is_backing_off = true;
        return ends_.at(id).events.clear();
      }
      if (is_open(id ^ 1)) {
        End& writer = ends_.at(id ^ 1);
        writer.in_flight -= event.window_used;
        if (std::exchange(writer.wants_writable, false)) {
          writer.events.push_front({Event::Kind::kWritable, now});
          full_until_ = now + 2 * delay;
        }
      }
      const std::size_t split = random() % (event.bytes.size() + 1);
      links.on_bytes(id, ConstBytes(event.bytes).first(split), now);
      links.on_bytes(id, ConstBytes(event.bytes).subspan(split), now);
  }
}

void FakeNetwork::deliver_due_events() {
  for (Host* machine : {a.get(), b.get()}) {
    std::deque<Event>& waiting = datagrams_[machine->self];
    for (; !machine->is_paused && !waiting.empty() && waiting.front().at <= now;
         waiting.pop_front()) {
      machine->links.on_datagram(waiting.front().bytes, now);
    }
  }
  const auto is_due = [&](const auto& entry) {
    const End& end = entry.second;
    return !host(end.host).is_paused && !end.events.empty() && end.events.front().at <= now;
  };
  for (auto due = ends_.begin(); (due = std::ranges::find_if(ends_, is_due)) != ends_.end();) {
    if (reads_newest_first)
      due = std::prev(std::find_if(ends_.rbegin(), ends_.rend(), is_due).base());
    const Event event = std::move(due->second.events.front());
    due->second.events.pop_front();
    deliver(due->first, event);
  }
}

Time FakeNetwork::next_event() {
  Time next = kNever;
  for (const auto& [id, end] : ends_) {
    if (host(end.host).is_paused || end.events.empty()) continue;
    next = std::min(next, end.events.front().at);
  }
  for (Host* machine : {a.get(), b.get()}) {
    if (machine->is_paused) continue;
    next = std::min(next, machine->links.deadline());
    const std::deque<Event>& waiting = datagrams_[machine->self];
    if (!waiting.empty()) next = std::min(next, waiting.front().at);
  }
  return next;
}

}  // namespace sluice::testing
