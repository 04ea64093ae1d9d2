#include "os/call_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "os/yielding.h"

namespace sluice::os {

// Another call is over sooner than a sleeper can be woken. But the progress thread must sleep:
// after a yield it would wait its turn behind a program that has gone on to compute.
void CallLock::lock_after_others() {
  thread_local Yielding yielding;
  if (threads_in_calls() < 2) return sleep_until_locked();
  yielding.wait([&] { return (word_.load() & kLocked) == 0 && try_lock(); },
                [&] { sleep_until_locked(); });
}

// A thread that gets the lock here leaves it marked as wanted, since others may still be asleep.
void CallLock::sleep_until_locked() {
  while (true) {
    const std::uint32_t before = word_.fetch_or(kLocked | kWanted);
    if ((before & kLocked) == 0) return;
    syscall(SYS_futex, &word_, FUTEX_WAIT_PRIVATE, before | kWanted, nullptr);
  }
}

void CallLock::wake_one() {
  word_ &= ~kWanted;
  syscall(SYS_futex, &word_, FUTEX_WAKE_PRIVATE, 1);
}

}  // namespace sluice::os
