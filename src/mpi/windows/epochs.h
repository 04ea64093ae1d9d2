// Which accesses the synchronization calls have opened on one window.
#pragma once

#include <atomic>
#include <vector>

#include "protocol/rank/base/requests.h"

namespace sluice::mpi {

// What lets this rank reach one target.
enum class Permit : std::uint8_t {
  kNone,
  kLockIsDue,  // MPI_Win_lock_all asks another machine only at the first access
  kLocking,    // a thread is waiting for the lock
  // From here on, an access may go ahead.
  kSharedLock,
  kExclusiveLock,
  kUncheckedLock,  // MPI_MODE_NOCHECK: the target knows nothing of it
  kStarted,
};

// Threads may lock different targets at once, and an access to mapped memory takes no lock. So what
// an access reads is atomic.
struct Epochs {
  explicit Epochs(int ranks) : permits(ranks) {}

  bool is_passive() const { return locks > 0 || has_locked_all; }
  bool is_accessing() const { return is_passive() || has_started; }
  // A fence that an epoch of another kind follows has opened none.
  void forget_fence() { has_fenced.store(false, std::memory_order_relaxed); }

  std::vector<std::atomic<Permit>> permits;
  std::atomic<int> locks = 0;  // from MPI_Win_lock
  std::atomic<bool> has_locked_all = false;
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_posted = false;
  std::atomic<bool> has_fenced = false;

  // The messages of an MPI_Win_post, and of the MPI_Win_completes that end it. The runtime's lock
  // guards them.
  std::vector<SendRequest> posts;
  std::vector<ReceiveRequest> completes;
  std::vector<RankId> started;  // the targets of MPI_Win_start
};

}  // namespace sluice::mpi
