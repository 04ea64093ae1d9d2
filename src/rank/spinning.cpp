#include "rank/spinning.h"

#include "os/clock.h"

namespace sluice {
namespace {

// The agent polls this word, so it is written only when it changes.
void show_core(shm::RankBoard& board, std::int32_t value) {
  if (board.waits_on.load(std::memory_order_relaxed) == value) return;
  board.waits_on.store(value, std::memory_order_relaxed);
}

}  // namespace

os::Spin next_spin(shm::CoreSupply cores) {
  thread_local os::WaitHistory history;
  return cores == shm::CoreSupply::kForRanks ? os::Spin(history, {}) : os::Spin(history);
}

SpinEnd spin_until(os::Spin& spin, FunctionRef<bool()> has_news, const DatagramSocket* socket,
                   shm::CoreSupply cores, shm::RankBoard& board) {
  const bool lends_core = cores == shm::CoreSupply::kForRanks;
  const int looks_per_clock_reading = lends_core || socket ? 8 : 64;
  while (true) {
    for (int look = 0; look < looks_per_clock_reading; ++look) {
      if (has_news()) return SpinEnd::kNews;
      os::pause_in_spin();
    }
    if (socket && socket->has_datagram()) return SpinEnd::kDatagram;
    if (lends_core) show_core(board, sched_getcpu() + 1);
    if (!spin.goes_on(os::now())) return SpinEnd::kTimeToSleep;
  }
}

void reclaim_core(shm::RankBoard& board) { show_core(board, 0); }

}  // namespace sluice
