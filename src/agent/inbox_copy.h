// A packet that has its room in an inbox, and so its place in the order. Any thread of the agent may
// finish it. Until then the rank reads nothing that lies behind it.
#pragma once

#include <cstring>

#include "base/x.h"
#include "shm/segment.h"

namespace sluice {

struct InboxCopy {
  shm::PacketRing::Wakeup finish() const {
    if (XENV("X_NT", 0) && payload.size() >= 1024) {
      std::size_t done = 0;
      for (; done + 16 <= payload.size(); done += 16)
        _mm_stream_si128(reinterpret_cast<__m128i*>(room.payload.data() + done), _mm_loadu_si128(reinterpret_cast<const __m128i*>(payload.data() + done)));
      _mm_sfence();
      std::memcpy(room.payload.data() + done, payload.data() + done, payload.size() - done);
    } else
    if (!payload.empty()) std::memcpy(room.payload.data(), payload.data(), payload.size());
    return shm::PacketRing::commit(room, header);
  }

  std::int32_t index = 0;  // the rank's
  shm::PacketRing::Reservation room;
  PacketHeader header;
  ConstBytes payload;
};

}  // namespace sluice
