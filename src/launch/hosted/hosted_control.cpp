#include "launch/hosted/hosted_control.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "os/ancestors.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "pmi/client.h"
#include "pmi/meeting.h"

namespace sluice::launch {

HostedControl::HostedControl(const RunOptions& options, Machine& machine, os::EventLoop& loop)
    : options_(options),
      machine_(machine),
      controller_(controller_config(options, Controller::Post::kOwnMachine), *this, os::now()) {
  controller_.start_clock(os::now());
  sigset_t sigterm;
  sigemptyset(&sigterm);
  sigaddset(&sigterm, SIGTERM);
  signals_ = os::FileDescriptor(
      os::checked(signalfd(-1, &sigterm, SFD_CLOEXEC | SFD_NONBLOCK), "watching signals"));
  loop.add(signals_.get(), EPOLLIN, [this](std::uint32_t) { take_signals(); });
}

void HostedControl::take_signals() {
  signalfd_siginfo signal;
  while (read(signals_.get(), &signal, sizeof signal) == sizeof signal) {
    if (of_subtree_) continue;
    const auto sender = static_cast<pid_t>(signal.ssi_pid);
    // An mpiexec may run in a batch script, whose processes Slurm signals itself.
    is_by_launcher_ |= os::is_launcher(sender) || os::is_slurmstepd(sender);
    own_.signalled_hosts = 1;
    own_.machine = machine_.config().self;
    machine_.request_stop(own_);
  }
}

std::string HostedControl::on_wish(const Wish& wish) {
  return controller_.on_wish(wish, os::now()).value();
}

void HostedControl::stop_ranks(const StopRequests& why) {
  const auto is_an_order = [](const StopRequests& each) {
    return each.by_user != 0 || each.by_time_limit != 0;
  };
  if (!is_an_order(why) || is_an_order(own_) || of_subtree_ || machine_.has_ended()) return;
  own_.merge({.by_user = why.by_user, .by_time_limit = why.by_time_limit, .has_met_ranks = 1});
  machine_.request_stop(own_);
  order_ = why.by_time_limit != 0
               ? time_limit_failure(options_.time_limit.value_or(Duration{}))
               : launchers_failure(kStoppedByCommand, {}, os::exit_code_for_signal(SIGTERM));
}

std::optional<JobFailure> HostedControl::take_order_to_stop() {
  if (deadline() != kNever && os::now() >= deadline()) controller_.advance(os::now());
  if (machine_.stop_requests()) stop_ranks(StopRequests(*machine_.stop_requests()));
  return std::exchange(order_, std::nullopt);
}

bool HostedControl::close_account() {
  take_signals();
  if (machine_.stop_requests() && own_ == StopRequests{}) {
    signal_due_by_ = std::min(signal_due_by_, os::now() + kSignalSpread);
    if (os::now() < signal_due_by_) return false;
  }
  if (witness_.has_had_sigterm() || pmi::number_in(pmi::kWasStoppedVariable) == 1) {
    own_.has_met_ranks = 1;
    machine_.request_stop(own_);
  }
  of_subtree_ = machine_.stop_requests_of_subtree();
  return true;
}

std::optional<JobFailure> HostedControl::verdict() {
  if (machine_.failure()) return std::nullopt;
  const NodeId self = machine_.config().self;
  const StopRequests all =
      (self == 0 ? of_subtree_ : machine_.stop_requests()).value_or(StopRequests{});
  controller_.on_account(self,
                         {.ranks = {.attempt = 0, .outcome = Outcome{}, .pooled_stops = all},
                          .leave = is_by_launcher_ ? Leave::kSignalledOnPurpose : Leave::kNone},
                         os::now());
  controller_.advance(os::now());
  return controller_.has_overruled() ? std::optional(controller_.outcome().failure())
                                     : std::nullopt;
}

std::string HostedControl::host_of(KeeperId machine) const {
  const std::vector<std::string>& names = machine_.config().host_names;
  return std::cmp_less(machine, names.size()) ? names[machine] : "";
}

}  // namespace sluice::launch
