#include "os/doorbell.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "os/clock.h"

namespace sluice::os {

void Doorbell::sleep(Ticket ticket) { syscall(SYS_futex, &state_, FUTEX_WAIT, ticket, nullptr); }

void Doorbell::sleep(Ticket ticket, Duration at_most) {
  const timespec timeout{at_most.count() / 1'000'000'000, at_most.count() % 1'000'000'000};
  syscall(SYS_futex, &state_, FUTEX_WAIT, ticket, &timeout);
}

void Doorbell::sleep_until(Ticket ticket, Time deadline) {
  deadline == kNever ? sleep(ticket) : sleep(ticket, std::max(deadline - now(), Duration{}));
}

void Doorbell::wake_all() {
  rung_at_.store(now().time_since_epoch().count(), std::memory_order_relaxed);
  syscall(SYS_futex, &state_, FUTEX_WAKE, INT_MAX);
}

}  // namespace sluice::os
