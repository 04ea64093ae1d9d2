#include "rank/remote_path.h"

#include "os/clock.h"

namespace sluice {

RemotePath::RemotePath(const Attachment& attachment)
    : attachment_(attachment),
      shortcuts_({.self = attachment.rank(),
                  .ranks = attachment.facts().job.shape.ranks,
                  .key = attachment.facts().shortcuts.key,
                  .are_allowed = attachment.facts().shortcuts.are_allowed},
                 *this),
      may_open_socket_(attachment.facts().shortcuts.are_allowed) {}

std::optional<Bytes> RemotePath::reserve_in_outbox(std::size_t payload_bytes) {
  shm::PacketRing& outbox = attachment_.outbox();
  // Once it has been full it takes nothing until it is half empty. Else short packets would take
  // each bit of room as it came free, and a long one would never fit.
  const auto try_to_reserve = [&]() -> std::optional<shm::PacketRing::Reservation> {
    if (outbox_was_full_ && !outbox.is_half_empty()) return std::nullopt;
    auto room = outbox.reserve(payload_bytes, shm::PacketRing::kDataBytes / 2);
    outbox_was_full_ = !room;
    return room;
  };
  attachment_.show_writing_to(&outbox);
  auto room = try_to_reserve();
  if (!room) {
    attachment_.board().awaits_outbox_room.store(true);
    room = try_to_reserve();
  }
  if (!room) {
    attachment_.show_writing_to(nullptr);
    return std::nullopt;
  }
  reserved_ = *room;
  return room->payload;
}

void RemotePath::commit_to_outbox(const PacketHeader& header) {
  shm::PacketRing::commit(reserved_, header);
  attachment_.show_writing_to(nullptr);
  outbox_is_fresh_ = !reserved_.is_filling;
  if (reserved_.is_filling) attachment_.wake_agent();
}

std::optional<DatagramAddress> RemotePath::datagram_address() {
  if (std::exchange(may_open_socket_, false) && link::can_make_tags()) {
    try {
      link::prepare_cryptography();
      socket_ = std::make_unique<DatagramSocket>(attachment_);
    } catch (const std::system_error&) {
      return std::nullopt;  // the agents carry everything, as they did until now
    }
  }
  if (!socket_) return std::nullopt;
  // The kernel may set aside twice a datagram's size for it.
  return DatagramAddress{socket_->port(),
                         socket_->buffer_bytes() / 2 / ShortcutLimits{}.most_active};
}

ShortcutWire::Sent RemotePath::send_datagram(RankId destination, std::uint16_t port,
                                             ConstBytes datagram) {
  if (!socket_) return Sent::kNo;
  const NodeId node = attachment_.facts().job.shape.node_of(destination);
  os::SocketAddress address = attachment_.segment().addresses()[node];
  address.set_port(port);
  return socket_->send(address, datagram);
}

bool RemotePath::read_datagrams(FunctionRef<bool()> has_enough, PacketSink sink) {
  // A stranger's flood must not keep this rank from its other work.
  constexpr int kMostAtOnce = 64;
  int datagrams = 0;
  for (; socket_ && datagrams < kMostAtOnce && !has_enough(); ++datagrams) {
    may_have_datagram_ =
        socket_->receive([&](ConstBytes datagram) { shortcuts_.on_datagram(datagram, sink); });
    if (!may_have_datagram_) break;
  }
  return datagrams > 0;
}

std::uint32_t RemotePath::recovery_phase() {
  shm::Flag& awaits_resume = attachment_.board().awaits_resume;
  if (!awaits_resume.load()) awaits_resume.store(true);
  return attachment_.segment().agent().recovery_phase.load();
}

Time RemotePath::now() const { return os::now(); }

}  // namespace sluice
