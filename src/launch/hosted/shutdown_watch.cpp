#include "launch/hosted/shutdown_watch.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "os/ancestors.h"
#include "os/clock.h"
#include "os/process_state.h"
#include "protocol/job/outcome.h"

namespace sluice::launch {

ShutdownWatch::ShutdownWatch(Machine& machine, os::EventLoop& loop,
                             std::optional<Duration> time_limit)
    : machine_(machine),
      time_limit_(time_limit),
      time_limit_at_(time_limit ? os::now() + *time_limit : kNever) {
  sigset_t sigterm;
  sigemptyset(&sigterm);
  sigaddset(&sigterm, SIGTERM);
  signals_ = os::FileDescriptor(
      os::checked(signalfd(-1, &sigterm, SFD_CLOEXEC | SFD_NONBLOCK), "watching signals"));
  loop.add(signals_.get(), EPOLLIN, [this](std::uint32_t) { take_signals(); });
}

void ShutdownWatch::take_signals() {
  signalfd_siginfo signal;
  while (read(signals_.get(), &signal, sizeof signal) == sizeof signal) {
    if (of_subtree_) continue;
    const auto sender = static_cast<pid_t>(signal.ssi_pid);
    // An mpiexec may run in a batch script, whose processes Slurm signals itself.
    is_by_launcher_ |= os::is_launcher(sender) || os::name_of(sender) == "slurmstepd";
    own_.signalled_hosts = 1;
    own_.machine = machine_.config().self;
    machine_.request_stop(own_);
  }
}

bool ShutdownWatch::has_reached_time_limit() {
  const std::optional<StopRequests>& heard = machine_.stop_requests();
  if (time_limit_at_ == kNever) return false;
  if (os::now() < time_limit_at_ && !(heard && heard->by_time_limit != 0)) return false;
  time_limit_at_ = kNever;
  if (of_subtree_ || machine_.has_ended()) return false;
  own_.by_time_limit = 1;
  machine_.request_stop(own_);
  return true;
}

bool ShutdownWatch::close_account() {
  take_signals();
  if (machine_.stop_requests() && own_ == StopRequests{}) {
    signal_due_by_ = std::min(signal_due_by_, os::now() + kSignalSpread);
    if (os::now() < signal_due_by_) return false;
  }
  of_subtree_ = machine_.stop_requests_of_subtree();
  return true;
}

std::optional<JobFailure> ShutdownWatch::verdict() const {
  if (machine_.failure()) return std::nullopt;
  const StopRequests all = (machine_.config().self == 0 ? of_subtree_ : machine_.stop_requests())
                               .value_or(StopRequests{});
  // Unless a launcher has sent it, SIGTERM on a job's only host is as likely to be a shutdown.
  const int all_hosts = std::max(machine_.config().job.shape.nodes, is_by_launcher_ ? 1 : 2);
  if (all.asker(all_hosts) == Asker::kTimeLimit)
    return time_limit_failure(time_limit_.value_or(Duration{}));
  if (all.asker(all_hosts) != Asker::kMachine) return std::nullopt;
  JobFailure shutdown = shutdown_failure(all.machine, machine_.name_of(all.machine));
  shutdown.exit_code = kExitLostMachine;
  return shutdown;
}

}  // namespace sluice::launch
