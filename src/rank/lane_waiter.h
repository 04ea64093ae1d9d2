// A thread that spins in a call pumps its machine's lanes meanwhile. It does not hold the engine's
// mutex then, and takes it only for each piece of work.
#pragma once

#include <mutex>

#include "os/call_lock.h"
#include "rank/remote_path.h"

namespace sluice {

class LaneWaiter {
 public:
  LaneWaiter(RemotePath& remote, os::CallLock& mutex) : remote_(remote), mutex_(mutex) {}

  // Returns whether there was so much to do that the thread should stay awake for more. The small
  // messages of other ranks do not need its help.
  bool help() const {
    constexpr std::size_t kMuchBytes = 32 * kKiB;
    using enum RankLanes::Caller;
    if (!remote_.can_pump()) return false;
    const bool reads_blindly = mutex_.threads_in_calls() == 1 && remote_.access().has_checked();
    const auto readable = remote_.lanes().attend(reads_blindly ? kWaitsAlone : kWaits);
    if (!readable) return false;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || !remote_.access().check_descriptors()) return false;
    return remote_.lanes().pump(*readable) >= kMuchBytes;
  }

  void before_sleep() const {
    if (remote_.lanes().stop_waiting()) {
      const std::lock_guard lock(mutex_);
      remote_.lanes().see_to_unsent();
    }
    remote_.lanes().before_sleep();
  }

  // When it has the mutex again.
  void finish() const {
    if (remote_.lanes().stop_waiting()) remote_.lanes().see_to_unsent();
  }

 private:
  RemotePath& remote_;
  os::CallLock& mutex_;
};

}  // namespace sluice
