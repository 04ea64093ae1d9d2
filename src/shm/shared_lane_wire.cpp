#include "shm/shared_lane_wire.h"

#include <sys/socket.h>

namespace sluice::shm {

std::optional<std::size_t> SharedLaneWire::write(int slot, ConstBytes first, ConstBytes second) {
  iovec pieces[] = {{const_cast<std::byte*>(first.data()), first.size()},
                    {const_cast<std::byte*>(second.data()), second.size()}};
  // TCP ignores the address. Any other socket that a program has put in this one's place refuses
  // it.
  sockaddr_in nowhere{.sin_family = AF_INET};
  const msghdr message{.msg_name = &nowhere,
                       .msg_namelen = sizeof nowhere,
                       .msg_iov = pieces,
                       .msg_iovlen = std::size(pieces)};
  if (XV(PK,1) == 1) segment_.lanes().lane(slot).peeks.store(false, std::memory_order_relaxed);
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  const ssize_t bytes = first.empty() && XV(T,1) ? sendto(socket_of(slot), second.data(), second.size(), kFlags, (sockaddr*)&nowhere, sizeof nowhere) : sendmsg(socket_of(slot), &message, kFlags);
  if (bytes < 0 && errno != EAGAIN) return std::nullopt;
  return std::max<ssize_t>(bytes, 0);
}

std::optional<std::size_t> SharedLaneWire::read(int slot, Bytes room) {
  SharedLane& lane = segment_.lanes().lane(slot);
  std::array<std::byte, 2 * kKiB> again;
  const auto discard = [&] {
    const ssize_t bytes = std::exchange(lane.peeked_bytes, 0);
    return recv(socket_of(slot), nullptr, bytes, MSG_DONTWAIT | MSG_TRUNC) == bytes;
  };
  if (lane.peeked_bytes > again.size() && !discard()) return std::nullopt;
  const std::size_t seen = std::min<std::size_t>(lane.peeked_bytes, again.size());
  const bool peeks = lane.peeks.load() && XV(PK,1);
  iovec pieces[] = {{again.data(), seen}, {room.data(), room.size()}};
  msghdr message{.msg_iov = pieces, .msg_iovlen = 2};
  const int flags = MSG_DONTWAIT | (peeks ? MSG_PEEK : 0);
  const ssize_t bytes = seen ? recvmsg(socket_of(slot), &message, flags) : recv(socket_of(slot), room.data(), room.size(), flags);
  if (bytes == 0 || (bytes < 0 && errno != EAGAIN)) return std::nullopt;
  if (bytes < 0) return 0;
  const std::size_t fresh = bytes - seen;
  lane.peeked_bytes = peeks ? bytes : 0;
  if (fresh == 0 && peeks && !discard()) return std::nullopt;
  if (fresh > 0) lane.peeks.store(fresh < 20 * kKiB, std::memory_order_relaxed);
  return fresh;
}

LaneWire::Intake SharedLaneWire::reserve_in_inbox(int slot, const PacketHeader& header,
                                                  std::size_t bytes) {
  const std::int32_t index = header.destination - segment_.first_rank();
  if (segment_.board(index).closed.load(std::memory_order_relaxed) &&
      is_worth_trimming(header, bytes)) {
    return Intake::kUnwanted;
  }
  show_writing_to(&segment_.inbox(index));
  const auto room = segment_.reserve_for_lane(index, slot, bytes);
  if (!room) {
    show_writing_to(nullptr);
    return Intake::kFull;
  }
  reserved_ = *room;
  blank_seal_ = PacketRing::blank_seal(reserved_);
  return Intake::kReserved;
}

bool SharedLaneWire::commit_to_inbox(const PacketHeader& header, ConstBytes payload) {
  if (!payload.empty()) std::memcpy(reserved_.payload.data(), payload.data(), payload.size());
  const auto wakeup = PacketRing::commit_unless_void(reserved_, header, blank_seal_);
  show_writing_to(nullptr);
  if (!wakeup) return false;
  segment_.board(header.destination - segment_.first_rank())
      .notify(wakeup->urgency, wakeup->packets);
  return true;
}

void SharedLaneWire::withdraw_from_inbox(const PacketHeader& header) {
  segment_.make_void(
      {header.destination - segment_.first_rank(), {reserved_.end, reserved_.payload.size()}});
  show_writing_to(nullptr);
}

void SharedLaneWire::wake_senders() {
  for (std::int32_t index = 0; index < segment_.rank_count(); ++index) {
    RankBoard& board = segment_.board(index);
    if (board.awaits_lane_room.load() && board.awaits_lane_room.exchange(false)) {
      board.demand_attention();
    }
  }
}

}  // namespace sluice::shm
