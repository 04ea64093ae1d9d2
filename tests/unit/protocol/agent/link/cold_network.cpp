#include "cold_network.h"

namespace sluice::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 10ms;  // also the time that a packet takes on a warm path
constexpr Duration kColdAfter = 30s;

double seconds_to_open(std::size_t at_once) {
  const auto paths = static_cast<double>(at_once);
  return 0.1 * paths * (1 + paths / 8);
}

}  // namespace

ColdNetwork::Host::Host(ColdNetwork& on, const MachineConfig& config)
    : network(on), self(config.self), machine(config, *this, *this, on.now) {}

ConnectionId ColdNetwork::Host::dial(NodeId peer) {
  const ConnectionId id = std::exchange(network.next_id_, network.next_id_ + 2);
  network.ends_.emplace(id, End{self, peer, true});
  ++network.dials;
  network.most_unanswered_dials = std::max(network.most_unanswered_dials, ++unanswered_dials);
  network.send(self, peer, [this, id, peer] { network.on_syn(id, self, peer); });
  return id;
}

std::size_t ColdNetwork::Host::write(ConnectionId id, std::span<const ConstBytes> pieces) {
  std::vector<std::byte> bytes;
  for (const ConstBytes piece : pieces) bytes.insert(bytes.end(), piece.begin(), piece.end());
  if (const End& end = network.ends_.at(id); !end.is_forgotten) {
    network.send(self, end.peer, [this, id, bytes] {
      network.tell(id ^ 1, [this, id, bytes](LinkSet& links) {
        links.on_bytes(id ^ 1, bytes, network.now);
      });
    });
  }
  bytes_written += bytes.size();
  return bytes.size();
}

void ColdNetwork::Host::send_datagram(NodeId peer, ConstBytes datagram) {
  Host& to = network.hosts[peer];
  const bool is_dropped = network.is_cut(*this, to) && !is_heard_in_a_cut && !to.hears_in_a_cut;
  if (!network.passes_datagrams || is_dropped) return;
  to.unread.emplace_back([&to, bytes = std::vector(datagram.begin(), datagram.end())] {
    to.next_turn = to.network.now;
    to.machine.links().on_datagram(bytes, to.network.now);
  });
}

void ColdNetwork::Host::close(ConnectionId id) {
  End end = network.ends_.extract(id).mapped();
  if (!end.is_forgotten && network.ends_.contains(id ^ 1)) {
    network.send(self, end.peer, [this, id] { network.on_closed(id ^ 1); });
  }
  network.stop_dialing(end);
}

void ColdNetwork::Host::fill_random(Bytes out) {
  for (std::byte& byte : out) byte = std::byte(network.random_());
}

ColdNetwork::ColdNetwork(std::int32_t machines, Routing routing, bool has_joined) {
  const JobSettings job{.shape = {.ranks = machines, .nodes = machines}, .routing = routing};
  for (NodeId node = 0; node < machines; ++node) {
    hosts.emplace_back(*this,
                       MachineConfig{.job = job, .self = node, .has_path_to_root = has_joined});
    if (has_joined) paths_[{0, node}] = {.warm_until = now + kColdAfter, .progress = 1};
  }
}

void ColdNetwork::call_init(NodeId node) {
  hosts[node].machine.on_rank_joined(node);
  hosts[node].next_turn = now;
}

void ColdNetwork::call_init_everywhere() {
  for (const Host& host : hosts) call_init(host.self);
}

void ColdNetwork::kill(NodeId node) {
  hosts[node].is_dead = true;
  for (auto entry = ends_.begin(); entry != ends_.end();) {
    const auto [id, end] = *entry++;
    if (end.host == node) hosts[node].close(id);
  }
}

void ColdNetwork::forget_connections(NodeId a, NodeId b) {
  for (auto& [id, end] : ends_) {
    end.is_forgotten |= std::minmax(end.host, end.peer) == std::minmax(a, b);
  }
}

void ColdNetwork::reset_connections(NodeId a, NodeId b) {
  for (const auto& [id, end] : std::map(ends_)) {
    if (std::minmax(end.host, end.peer) == std::minmax(a, b)) on_closed(id);
  }
}

void ColdNetwork::cut_rack(NodeId first, NodeId last, Duration length) {
  rack_cuts_.push_back({first, last, now + length});
}

void ColdNetwork::cut_path(NodeId a, NodeId b, Duration length) {
  paths_cut_until_[std::minmax(a, b)] = now + length;
}

bool ColdNetwork::is_cut(const Host& a, const Host& b) const {
  const auto path = paths_cut_until_.find(std::minmax(a.self, b.self));
  if (path != paths_cut_until_.end() && now < path->second) return true;
  const auto separates = [&](const RackCut& cut) {
    const auto holds = [&](const Host& host) {
      return host.self >= cut.first && host.self <= cut.last;
    };
    return now < cut.until && holds(a) != holds(b);
  };
  return now < std::max(a.cut_until, b.cut_until) || std::ranges::any_of(rack_cuts_, separates);
}

void ColdNetwork::run(Duration length) {
  for (const Time until = now + length; now < until; now += kTick) {
    for (const Packet& packet : std::exchange(arriving_, {})) packet();
    for (Host& host : hosts) {
      if (host.is_dead || now < host.paused_until) continue;
      for (const Packet& packet : std::exchange(host.unread, {})) packet();
      if (host.next_turn > now) continue;
      host.machine.advance(now);
      host.next_turn = host.machine.deadline();
      if (host.machine.exit_code()) kill(host.self);
    }
    work_on_paths();
  }
}

void ColdNetwork::run_start(Duration limit) {
  const auto is_starting = [](const Host& host) {
    return !host.is_dead && std::min(host.started_at, host.failed_at) == kNever;
  };
  for (const Time until = now + limit; now < until && std::ranges::any_of(hosts, is_starting);) {
    run(kTick);
  }
}

std::size_t ColdNetwork::count_started() const {
  return std::ranges::count_if(hosts, [](const Host& host) { return host.started_at != kNever; });
}

std::size_t ColdNetwork::count_failed() const {
  return std::ranges::count_if(hosts, [](const Host& host) { return host.failed_at != kNever; });
}

bool ColdNetwork::is_warm(NodeId a, NodeId b) { return now < paths_[std::minmax(a, b)].warm_until; }

void ColdNetwork::send(NodeId from, NodeId to, Packet packet) {
  Path& path = paths_[std::minmax(from, to)];
  path.waiting.push_back(std::move(packet));
  if (!delayed_.insert(std::minmax(from, to)).second || now < path.warm_until) return;
  path.progress = 0;
  ++hosts[from].paths_opening;
  ++hosts[to].paths_opening;
}

void ColdNetwork::work_on_paths() {
  std::erase_if(delayed_, [&](const Pair& pair) {
    Path& path = paths_[pair];
    Host& a = hosts[pair.first];
    Host& b = hosts[pair.second];
    if (path.progress < 1) {
      if (now < std::max(a.opens_no_path_until, b.opens_no_path_until)) return false;
      if (unopenable.contains(pair)) return false;
      path.progress +=
          in_seconds(kTick) / seconds_to_open(std::max(a.paths_opening, b.paths_opening));
      if (path.progress < 1) return false;
      --a.paths_opening;
      --b.paths_opening;
      ++paths_opened;
    }
    path.warm_until = now + kColdAfter;
    if (is_cut(a, b)) return false;
    std::ranges::move(std::exchange(path.waiting, {}), std::back_inserter(arriving_));
    return true;
  });
}

void ColdNetwork::on_syn(ConnectionId id, NodeId from, NodeId to) {
  if (!ends_.contains(id)) return;
  if (hosts[to].is_dead) return send(to, from, [this, id] { on_closed(id); });
  ends_.emplace(id ^ 1, End{to, from});
  tell(id ^ 1, [this, id](LinkSet& links) { links.on_accepted(id ^ 1, now); });
  send(to, from, [this, id] {
    tell(id, [this, id](LinkSet& links) {
      stop_dialing(ends_.at(id));
      links.on_connected(id, now);
    });
  });
}

void ColdNetwork::stop_dialing(End& end) {
  if (std::exchange(end.is_dialing, false)) --hosts[end.host].unanswered_dials;
}

void ColdNetwork::tell(ConnectionId id, const std::function<void(LinkSet&)>& event) {
  const auto end = ends_.find(id);
  if (end == ends_.end()) return;
  Host& host = hosts[end->second.host];
  if (now < host.paused_until) {
    host.unread.emplace_back([=, this] { tell(id, event); });
    return;
  }
  host.next_turn = now;
  event(host.machine.links());
}

void ColdNetwork::on_closed(ConnectionId id) {
  tell(id, [this, id](LinkSet& links) {
    End end = ends_.extract(id).mapped();
    end.is_dialing ? links.on_refused(id, now) : links.on_closed(id, now);
    stop_dialing(end);
  });
}

RunningJob::RunningJob(std::int32_t machines, bool has_datagrams) : ColdNetwork(machines) {
  passes_datagrams = has_datagrams;
  call_init_everywhere();
  run(25s);
  SLUICE_CHECK(count_started() == hosts.size());
}

}  // namespace sluice::testing
