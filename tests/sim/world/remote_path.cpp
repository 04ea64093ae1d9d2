#include "world/remote_path.h"

#include "engine/violation.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

std::uint16_t port_of(RankId rank) { return static_cast<std::uint16_t>(40'000 + rank); }

}  // namespace

RemotePath::RemotePath(World& world, RankId self, Owner& owner)
    : world_(world),
      self_(self),
      owner_(owner),
      host_(world.hosts[world.scenario.job.shape.node_of(self)]),
      scenario_(world.scenario.datagrams),
      random_(mix(world.seed) + self),
      has_socket_(world.scenario.job.shortcuts && random_.percent(95)),
      shortcuts_(config(), *this) {}

ShortcutConfig RemotePath::config() const {
  return {.self = self_,
          .ranks = world_.scenario.job.shape.ranks,
          .key = shortcut_key(host_.machine().config().key),
          .limits = scenario_.limits,
          // Of the ranks without a socket, half know that from the start and half fail to open it.
          .are_allowed = has_socket_ || self_ % 2 == 0};
}

std::optional<Bytes> RemotePath::reserve(RankId destination, std::size_t payload_bytes) {
  const std::optional<Bytes> room = shortcuts_.reserve(destination, payload_bytes);
  being_filled_ = room.value_or(Bytes());
  return room;
}

void RemotePath::commit(const PacketHeader& header) {
  world_.endpoint_paths.on_sent({header, ByteString(being_filled_.begin(), being_filled_.end())});
  shortcuts_.commit(header);
}

void RemotePath::check_arrival(const PacketHeader& header, ConstBytes payload) {
  world_.endpoint_paths.on_delivered({header, ByteString(payload.begin(), payload.end())});
}

void RemotePath::on_carried(const Packet& packet, PacketSink sink) {
  shortcuts_.on_carried(packet.header, packet.payload,
                        [&](const PacketHeader& header, ConstBytes payload) {
                          check_arrival(header, payload);
                          sink(header, payload);
                        });
}

bool RemotePath::read_datagrams(FunctionRef<bool()> has_enough, PacketSink sink) {
  bool has_read = false;
  for (; !socket_.empty() && !has_enough(); has_read = true) {
    const Datagram datagram = std::move(socket_.front());
    socket_.pop_front();
    shortcuts_.on_datagram(datagram.bytes, [&](const PacketHeader& header, ConstBytes payload) {
      SIM_TRACE(world_.timeline, "rank {} takes a datagram from rank {}", self_, header.source);
      SIM_EXPECT(datagram.phase_of_sender >= host_.recovery_phase(),
                 "P3: rank {} accepted a datagram from before a stop", self_);
      check_arrival(header, payload);
      sink(header, payload);
    });
  }
  return has_read;
}

std::optional<Bytes> RemotePath::reserve_in_outbox(std::size_t payload_bytes) {
  SIM_EXPECT(!reserved_, "rank {} reserved twice without a commit", self_);
  if (!owner_.outbox_has_room(payload_bytes)) return std::nullopt;
  return reserved_.emplace(payload_bytes);
}

void RemotePath::commit_to_outbox(const PacketHeader& header) {
  SIM_EXPECT(reserved_, "rank {} committed a packet that it had not reserved", self_);
  owner_.put_in_outbox({header, *std::exchange(reserved_, std::nullopt)});
}

std::optional<DatagramAddress> RemotePath::datagram_address() {
  if (!has_socket_) return std::nullopt;
  return DatagramAddress{port_of(self_), scenario_.window_bytes};
}

ShortcutWire::Sent RemotePath::send_datagram(RankId destination, std::uint16_t port,
                                             ConstBytes bytes) {
  SIM_EXPECT(port == port_of(destination), "rank {} sent a datagram to port {}", self_, port);
  SIM_EXPECT(!host_.is_stopped(), "P3: rank {} sent a datagram while it was stopped", self_);
  if (bytes.size() > scenario_.longest) return Sent::kTooLong;
  const auto strikes = [&] { return random_.percent(scenario_.mishap_percent); };
  if (strikes()) return Sent::kNo;
  world_.faults.on(Milestone::kPacket, host_.node());
  const NodeId node = world_.scenario.job.shape.node_of(destination);
  if (strikes() || world_.network.drops(host_.node(), node, bytes.size())) return Sent::kYes;

  Datagram datagram{{bytes.begin(), bytes.end()}, host_.recovery_phase()};
  if (strikes()) launch(destination, datagram);
  if (strikes()) launch(random_.below(world_.scenario.job.shape.ranks), datagram);
  if (strikes()) datagram.bytes[random_.below(bytes.size())] ^= std::byte{1} << random_.below(8);
  if (strikes()) datagram.bytes.resize(random_.below(bytes.size()));
  launch(destination, std::move(datagram));
  return Sent::kYes;
}

void RemotePath::launch(RankId destination, Datagram datagram) {
  const Instant now = world_.timeline.now();
  const std::optional<Duration> queueing = world_.bottleneck.delay_of_datagram(
      host_.node(), world_.scenario.job.shape.node_of(destination), datagram.bytes.size());
  if (!queueing) return;
  Instant due = std::max(last_arrival_, now + world_.scenario.network.draw(random_));
  if (random_.percent(scenario_.mishap_percent)) {
    due += random_.spread(1us, 100ms);
  } else {
    last_arrival_ = due;
  }
  world_.timeline.at(due + *queueing, [&target = world_.ranks[destination].remote(), datagram] {
    target.socket_.push_back(datagram);
    target.owner_.on_datagram();
  });
}

std::uint32_t RemotePath::recovery_phase() {
  owner_.wake_at_resume();
  return host_.recovery_phase();
}

Time RemotePath::now() const { return host_.clock(world_.timeline.now()); }

}  // namespace sluice::sim
