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
  bool help() {
    constexpr std::size_t kMuchBytes = 32 * kKiB;
    if (!remote_.can_pump() || (pumps_left_ == 0 && !look())) return false;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    const bool was_much = lock && remote_.access().check_descriptors() &&
                          remote_.lanes().pump(readable_) >= kMuchBytes;
    pumps_left_ = was_much ? pumps_left_ - 1 : 0;
    return was_much;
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
  // Polling a flood's lanes takes a fifth as long as a read, so one look lasts for a long read of
  // each lane that it has found.
  bool look() {
    const auto readable = remote_.lanes().attend(RankLanes::Caller::kWaits);
    if (!readable) return false;
    readable_ = *readable;
    pumps_left_ = std::max(std::popcount(readable_), 1);
    return true;
  }

  RemotePath& remote_;
  os::CallLock& mutex_;
  std::uint64_t readable_ = 0;
  int pumps_left_ = 0;
};

}  // namespace sluice
