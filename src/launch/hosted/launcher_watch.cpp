#include "launch/hosted/launcher_watch.h"

#include <csignal>
#include <utility>

#include "launch/ending.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

constexpr const char* kLauncherDied = "the launcher died";
constexpr Duration kLookInterval = std::chrono::seconds(1);
// Whatever has killed the launcher may be on its way to us or the ranks, and is the better cause.
constexpr Duration kWaitForOtherCause = std::chrono::seconds(5);

// The agent blocks all signals, so they stay pending until they are taken.
bool take_user_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigaddset(&signals, SIGUSR2);
  const timespec at_once{};
  return sigtimedwait(&signals, nullptr, &at_once) > 0;
}

}  // namespace

LauncherWatch::LauncherWatch(Machine& machine, pid_t launcher, SilenceLimit limit,
                             bool watches_srun)
    : machine_(machine),
      launcher_(launcher),
      birth_(os::birth_of(launcher)),
      is_launcher_known_(launcher != 0 && os::is_launcher(launcher)),
      limit_(limit) {
  if (watches_srun) srun_.emplace();
}

Time LauncherWatch::look() {
  const Time next = look_if_due();
  return srun_ ? std::min(next, srun_->listen()) : next;
}

bool LauncherWatch::may_have_died() const {
  return was_gone_ || (srun_ && srun_->is_refused()) ||
         (machine_.failure() && machine_.failure()->cause.starts_with(kLauncherDied));
}

Time LauncherWatch::look_if_due() {
  const Time now = os::now();
  if (now < next_look_) return next_look_;
  const bool is_gone = (is_launcher_known_ && !os::is_still_running(launcher_, birth_)) ||
                       (srun_ && srun_->has_srun_died(limit_, now));
  if (take_user_signal()) {
    user_signal_at_ = now;
  } else if (!is_gone && user_signal_at_ && now - *user_signal_at_ > kWaitForOtherCause) {
    user_signal_at_.reset();
  }
  if (!std::exchange(was_gone_, is_gone) || !is_gone)
    return next_look_ = now + (is_gone ? kWaitForOtherCause : kLookInterval);
  // A scheduler's signal to every process kills the launcher, while the ranks write a checkpoint.
  if (!machine_.failure() && !machine_.exit_code() && !machine_.stop_requests() && !user_signal_at_)
    machine_.fail(kLauncherDied, kExitFailure, now);
  next_look_ = kNever;
  return now;
}

}  // namespace sluice::launch
