// A library for LD_PRELOAD that stops Sluice's regular timers, so that a lost wake-up hangs the
// job.
//
// Normally it would only slow the job down: a rank's watchdog looks at the inbox every 250 ms, and
// an agent wakes every 50 ms. While the file `no-ticks` exists in the working directory, neither of
// those waits times out. The job needs `--silence-limit off`, since its heartbeats stop too. An
// agent's timers of under 25 ms still fire, because they are part of the protocol.
//
// To show that this works, LOSE_WAKEUPS=ranks or LOSE_WAKEUPS=agents drops wake-ups meanwhile.
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace {

constexpr int kShortestTickMilliseconds = 25;

template <class Function>
Function* Original(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

bool TicksAreOff() {
  const int error = errno;
  const bool are_off = access("no-ticks", F_OK) == 0;
  errno = error;
  return are_off;
}

bool IsWatchdog() {
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  return std::string_view(name.data()) == "sluice-watchdog";
}

bool LosesWakeupsOf(std::string_view sleepers) {
  const char* const chosen = std::getenv("LOSE_WAKEUPS");
  return chosen && chosen == sleepers && !IsWatchdog() && TicksAreOff();
}

}  // namespace

extern "C" {

// The C library declares it with "...", which is passed in the same way.
long AnySystemCall(long number, long a, long b, long c, long d, long e, long f) asm("syscall");
long AnySystemCall(long number, long a, long b, long c, long d, long e, long f) {
  static auto* const original = Original<decltype(syscall)>("syscall");
  const int futex_operation = number == SYS_futex ? static_cast<int>(b) : -1;
  if (futex_operation == FUTEX_WAKE && LosesWakeupsOf("ranks")) return 0;
  while (true) {
    const long result = original(number, a, b, c, d, e, f);
    const bool has_timed_out = futex_operation == FUTEX_WAIT && result < 0 && errno == ETIMEDOUT;
    if (!has_timed_out || !IsWatchdog() || !TicksAreOff()) return result;
  }
}

int epoll_wait(int epoll, epoll_event* events, int most, int milliseconds) {
  static auto* const original = Original<decltype(epoll_wait)>("epoll_wait");
  while (true) {
    const int count = original(epoll, events, most, milliseconds);
    if (count != 0 || milliseconds < kShortestTickMilliseconds || !TicksAreOff()) return count;
  }
}

int ioctl(int fd, unsigned long request, ...) noexcept {
  static auto* const original = Original<int(int, unsigned long, ...)>("ioctl");
  va_list rest;
  va_start(rest, request);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  const bool rings_a_bell = request == _IOW('T', 0, std::uint64_t);  // as os/agent_bell.h does
  return rings_a_bell && LosesWakeupsOf("agents") ? 0 : original(fd, request, argument);
}
}
