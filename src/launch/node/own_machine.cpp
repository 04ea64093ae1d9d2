#include "launch/node/own_machine.h"

#include <csignal>

namespace sluice::launch {

OwnMachine::OwnMachine(const Launch& launch, AgentSetup setup, os::EventLoop& loop)
    : options_(launch.options),
      console_(launch.console),
      self_(setup.self),
      host_names_(setup.host_names),
      controller_(controller_config(options_, Controller::Post::kOwnMachine), *this, os::now()),
      supervisor_(launch, std::move(setup), loop, *this) {
  controller_.start_clock(os::now());
  if (std::optional<StatusService>& status = supervisor_.status_service())
    status->pass_wishes_to(
        [this](const Wish& wish) { return controller_.on_wish(wish, os::now()).value(); });
}

Overseer::Duties OwnMachine::duties() const {
  const bool is_alone = options_.job.shape.nodes == 1;
  return {.is_whole_job_here = is_alone, .pools_its_end = !is_alone};
}

// After a failure the machines pool nothing. But one that gets no SIGTERM in the moment for which
// the controller waits knows that not all hosts have had it.
Outcome OwnMachine::run() {
  outcome_ = supervisor_.run();
  give_account();
  for (controller_.advance(os::now()); !controller_.is_over(); controller_.advance(os::now())) {
    const int signal = wait_for_interrupt(std::max(controller_.deadline() - os::now(), Duration{}));
    is_user_waiting_ |= signal != 0;
    if (signal != 0) on_interrupt(signal);
  }
  return controller_.has_overruled() ? controller_.outcome() : *outcome_;
}

void OwnMachine::give_account() {
  Account account{.ranks = supervisor_.account()};
  account.ranks.attempt = 0;
  account.ranks.failure = failure_;
  account.ranks.outcome = outcome_;
  // Whoever has signalled a job's only command has meant the job.
  if (options_.job.shape.nodes == 1 && account.ranks.pooled_stops.signalled_hosts > 0)
    account.leave = Leave::kSignalledOnPurpose;
  controller_.on_heard(self_, os::now());
  controller_.on_account(self_, account, os::now());
}

void OwnMachine::on_interrupt(int signal) {
  const bool is_first_sigterm = signal == SIGTERM && !std::exchange(has_had_sigterm_, true);
  // It stops nobody here, so it must not end the ranks of other machines. A second one does.
  if (is_first_sigterm && !outcome_ && options_.job.shape.nodes > 1 &&
      supervisor_.have_ranks_ended()) {
    has_put_off_sigterm_ = true;
    return supervisor_.interrupt(SIGTERM);
  }
  if (std::exchange(has_put_off_sigterm_, false))
    controller_.on_interrupt(SIGTERM, interruption_cause(SIGTERM), os::now());
  controller_.on_interrupt(signal, interruption_cause(signal), os::now());
}

void OwnMachine::on_failure(const JobFailure& failure, bool is_news) {
  if (is_news) console_.say_job_failed(failure.cause);
  failure_ = failure;
  give_account();
}

Time OwnMachine::advance() {
  if (controller_.deadline() == kNever) return kNever;  // this is the agent's busiest loop
  if (const Time now = os::now(); now >= controller_.deadline()) {
    controller_.advance(now);
    return now;
  }
  return controller_.deadline();
}

void OwnMachine::raise_alarm(const JobFailure& failure) {
  if (!outcome_) supervisor_.fail(failure.cause, failure.exit_code, failure.blame);
}

void OwnMachine::signal_ranks(int signal) {
  if (!outcome_) supervisor_.interrupt(signal);
}

void OwnMachine::stop_ranks(const StopRequests& why) {
  if (!outcome_) supervisor_.stop(why);
}

void OwnMachine::kill_ranks() {
  if (!outcome_) supervisor_.end_at_once();
}

// It speaks only to overrule us.
void OwnMachine::say(const std::string& line) {
  failure_ ? console_.say(line) : console_.say_job_failed(line);
}

std::string OwnMachine::host_of(KeeperId machine) const {
  return std::cmp_less(machine, host_names_.size()) ? host_names_[machine] : "";
}

}  // namespace sluice::launch
