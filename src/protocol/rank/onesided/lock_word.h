// Who holds the lock of one rank's part of a window.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>

#include "base/types.h"

namespace sluice::onesided {

enum class LockKind : std::uint8_t { kShared, kExclusive };

// Whether no reader may pass a writer that has waited for this long. Each time that the wait has
// doubled there is a pause of an eighth of it. Some pause thus outlasts the readers' epochs, and
// all pauses together take less than a quarter of the time.
inline bool readers_must_pause(Duration writers_wait) {
  const auto wait = static_cast<std::uint64_t>(writers_wait.count());
  return wait - std::bit_floor(wait) < std::bit_floor(wait) / 8;
}

// It may lie in shared memory, so that the ranks of a machine take a free lock with no message.
// Nobody spins on it: whoever finds it taken joins the queue at the target's server. While there is
// a queue newcomers join it, so a stream of readers cannot starve a writer.
//
// All zeroes is free.
class LockWord {
 public:
  bool try_lock(LockKind kind) { return take_unless(kind, obstacles_to(kind) | kHasQueue); }
  // True if the server must now be told to pass the lock on.
  [[nodiscard]] bool unlock(LockKind kind) {
    return (word_.fetch_sub(share_of(kind)) - share_of(kind)) == kHasQueue;
  }

  // For the server, which shows its queue before it tries on behalf of the first in it.
  void show_queue(bool has_queue) { has_queue ? word_ |= kHasQueue : word_ &= ~kHasQueue; }
  bool try_lock_for_queue(LockKind kind) { return take_unless(kind, obstacles_to(kind)); }

 private:
  static constexpr std::uint32_t kHasQueue = 1;
  static constexpr std::uint32_t kWriter = 2;
  static constexpr std::uint32_t kOneReader = 4;

  static std::uint32_t share_of(LockKind kind) {
    return kind == LockKind::kExclusive ? kWriter : kOneReader;
  }
  static std::uint32_t obstacles_to(LockKind kind) {
    return kind == LockKind::kExclusive ? ~kHasQueue : kWriter;
  }
  bool take_unless(LockKind kind, std::uint32_t obstacles) {
    for (std::uint32_t seen = word_.load(); (seen & obstacles) == 0;) {
      if (word_.compare_exchange_weak(seen, seen + share_of(kind))) return true;
    }
    return false;
  }

  std::atomic<std::uint32_t> word_ = 0;
};

}  // namespace sluice::onesided
