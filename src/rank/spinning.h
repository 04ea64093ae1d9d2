// How a rank that has a core of its own begins a wait.
#pragma once

#include "base/function_ref.h"
#include "os/spin.h"
#include "rank/datagram_socket.h"

namespace sluice {

enum class SpinEnd : std::uint8_t { kNews, kDatagram, kTimeToSleep };

// The spin for the calling thread's next wait, which must outlast any sleep in that wait.
os::Spin next_spin(shm::CoreSupply cores);

// Polls for a short while. `socket` may be null.
//
// With a rank on every core the agent has none, and needs that of a rank that is waiting. Such a
// rank therefore offers its core after every few looks, and shows on its board which core that is.
SpinEnd spin_until(os::Spin& spin, FunctionRef<bool()> has_news, const DatagramSocket* socket,
                   shm::CoreSupply cores, shm::RankBoard& board);

// Once the wait is over, whether or not the rank slept.
void reclaim_core(shm::RankBoard& board);

}  // namespace sluice
