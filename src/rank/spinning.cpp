#include "rank/spinning.h"

#include "os/clock.h"
#include "os/spin.h"
#include "rank/loose_binding.h"

namespace sluice {
namespace {

enum class SpinEnd : std::uint8_t { kNews, kDatagram, kTimeToSleep };

// The agent polls this word, so it is written only when it changes.
void show_core(shm::RankBoard& board, std::int32_t value) {
  if (board.waits_on.load(std::memory_order_relaxed) == value) return;
  board.waits_on.store(value, std::memory_order_relaxed);
}

SpinEnd spin_until(os::Spin& spin, FunctionRef<bool()> has_news, const DatagramSocket* socket,
                   bool lends_core, shm::RankBoard& board) {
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

}  // namespace

bool spin_then_sleep(const Attachment& attachment, const DatagramSocket* socket,
                     FunctionRef<bool()> has_news, FunctionRef<void()> sleep) {
  thread_local os::WaitHistory history;
  thread_local LooseBinding binding(attachment.facts().bound_to);
  const bool lends_core = attachment.facts().cores == shm::CoreSupply::kForRanks;
  binding.before_spin();
  os::Spin spin = lends_core ? os::Spin(history, {}) : os::Spin(history);
  const SpinEnd end = spin_until(spin, has_news, socket, lends_core, attachment.board());
  binding.after_spin();
  if (end == SpinEnd::kTimeToSleep) sleep();
  show_core(attachment.board(), 0);
  return end == SpinEnd::kDatagram;
}

}  // namespace sluice
