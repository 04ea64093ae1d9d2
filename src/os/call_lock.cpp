#include "os/call_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace sluice::os {

// A thread that gets the lock here leaves it marked as wanted, since others may still be asleep.
void CallLock::lock_after_others() {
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
