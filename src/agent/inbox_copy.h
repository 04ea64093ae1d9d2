// A packet that has its room in an inbox, and so its place in the order. Any thread of the agent
// may finish it. Until then the rank reads nothing that lies behind it.
#pragma once

#include <cstring>

#include "shm/segment.h"

namespace sluice {

struct InboxCopy {
  shm::PacketRing::Wakeup finish() const {
    if (!payload.empty()) std::memcpy(room.payload.data(), payload.data(), payload.size());
    return shm::PacketRing::commit(room, header);
  }

  std::int32_t index = 0;  // the rank's
  shm::PacketRing::Reservation room;
  PacketHeader header;
  ConstBytes payload;
};

}  // namespace sluice
