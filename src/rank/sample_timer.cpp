#include "rank/sample_timer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "os/process_state.h"

namespace sluice {
namespace {

// As the kernel numbers it. The C library gives only the clock that counts the kernel's time too.
clockid_t user_time_of(pid_t thread) {
  constexpr unsigned kOfOneThread = 4;
  constexpr unsigned kUserMode = 1;
  return static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | kOfOneThread | kUserMode);
}

// Not the C library's call, which before 2.34 takes memory from the heap.
std::optional<int> make_timer() {
  const os::ProcessState own = os::state_of(getpid());
  if (own.catches(SIGURG) || own.blocks(SIGURG)) return std::nullopt;
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGURG;
  event._sigev_un._tid = getpid();
  int timer = 0;
  if (syscall(SYS_timer_create, user_time_of(getpid()), &event, &timer) != 0) return std::nullopt;
  return timer;
}

}  // namespace

void SampleTimer::renew() {
  if (!std::exchange(has_tried_, true)) timer_ = make_timer();
  if (!timer_) return;
  itimerspec times{};
  syscall(SYS_timer_gettime, *timer_, &times);
  if (times.it_value.tv_sec != 0 || times.it_value.tv_nsec != 0) return;
  times.it_value.tv_nsec = 1000;
  syscall(SYS_timer_settime, *timer_, 0, &times, nullptr);
}

void SampleTimer::stop() {
  has_tried_ = false;
  if (timer_) syscall(SYS_timer_delete, *std::exchange(timer_, std::nullopt));
}

}  // namespace sluice
