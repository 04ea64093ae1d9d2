// The Controller's orders to stop, and what the end of an attempt means.
#include <fmt/format.h>

#include <csignal>

#include "protocol/job/controller.h"

namespace sluice {

void Controller::start_clock(Time job_began) {
  if (config_.time_limit && !has_reached_time_limit_)
    time_limit_at_ = job_began + *config_.time_limit;
}

void Controller::keep_time_limit(Time now) {
  if (now < time_limit_at_) return;
  time_limit_at_ = kNever;
  has_reached_time_limit_ = true;
  if (is_over_) return;
  if (is_running_) port_.stop_ranks({.by_time_limit = 1});
  const bool has_failed_for_good = outcome_.kind == Outcome::Kind::kFailed && !may_restart();
  if (own_stop_requests_.by_user != 0 || has_failed_for_good) return;
  own_stop_requests_.by_time_limit = 1;
  may_restart_ = false;
  if (!is_running_) fail_for_good(time_limit_failure(config_.time_limit.value()));
}

void Controller::on_interrupt(int signal, const std::string& cause, Time now) {
  if (std::exchange(has_had_a_signal_, true)) return kill_for_user(now);
  if (interrupted_by_ == SIGTERM && signal == SIGTERM) return;  // after `sluice stop`
  port_.signal_ranks(signal);
  stop_for_user(signal, cause, now);
}

std::optional<std::string> Controller::on_wish(const Wish& wish, Time now) {
  if (const std::string& host = wish.drained_host; !host.empty()) {
    auto refusal = drain(host, now);
    refusal ? void(drains_.erase(host)) : give_notice_to(host);
    for (const std::string& next : wish.hosts_next_in_line) give_notice_to(next);
    return refusal;
  }
  if (interrupted_by_ != 0 || is_over_) return "";
  port_.stop_ranks({.by_user = 1});
  stop_for_user(SIGTERM, kStoppedByCommand, now);
  return "";
}

void Controller::stop_for_user(int signal, const std::string& cause, Time now) {
  constexpr std::int32_t kShellsBase = 128;
  interrupted_by_ = signal;
  interruption_ = launchers_failure(cause, {}, kShellsBase + signal);
  if (signal != SIGTERM || !is_running_) fail_for_good(interruption_);
  own_stop_requests_.by_user = 1;
  signals_known_at_ = now + kSignalSpread;
  may_restart_ = false;
  const Duration grace = signal == SIGTERM ? config_.grace : kInterruptGrace;
  kill_at_ = std::min(kill_at_, now + grace + kMachineEndLimit);
}

void Controller::kill_for_user(Time now) {
  kill_at_ = kNever;
  leave_at_ = std::min(leave_at_, now + kFarewellLimit);
  port_.kill_ranks();
  fail_for_good(interruption_);
}

// It may ask for a checkpoint; see kept_signals.h.
void Controller::on_user_signal(int signal, Time now) {
  if (is_running_) port_.signal_ranks(signal);
  kept_signals_.on_order(signal, now);
}

void Controller::fail_for_good(const JobFailure& failure) {
  if (is_over_) return;
  may_restart_ = false;
  is_over_ = !is_running_;
  if (is_over_) {
    outcome_ = {};
    pooled_stops_.reset();
    has_overruled_ = true;
  }
  note_failure(failure);
}

bool Controller::may_restart() const {
  return may_restart_ && (jobs_own_failure_at_ == kNever || terminations_.requests().machine >= 0);
}

bool Controller::is_on_the_only_host(KeeperId keeper) const {
  return std::ranges::all_of(record_.roster,
                             [&](KeeperId id) { return port_.share_a_host(id, keeper); });
}

// A SIGTERM that we have passed on ourselves cannot have reached the ranks before their agents.
bool Controller::were_ranks_asked_to_stop(const StopRequests& all) const {
  const bool is_only_ours = config_.post == Post::kFront && own_stop_requests_.by_user != 0 &&
                            !terminations_.is_any_machine_signalled();
  return all.has_met_ranks != 0 || (all.machine >= 0 && !is_only_ours);
}

bool Controller::is_attempt_over(Time now) const {
  const auto hosts = static_cast<std::uint32_t>(config_.machines);
  const bool needs_no_restart = pooled_stops_ && pooled_stops_->asker(hosts) != Asker::kMachine;
  const bool awaits_signals =
      now < signals_known_at_ && !pooled_stops_ && own_stop_requests_.by_user == 0;
  if (awaits_signals) return false;
  if (needs_no_restart || (config_.post == Post::kOwnMachine && has_any_ended_)) return true;
  return std::ranges::none_of(roster(), [&](KeeperId id) { return machine_of(id).has_value(); });
}

// Each keeper then says that it has lost touch, though no machine has had a fault.
bool Controller::has_our_absence_failed_it() const {
  return config_.post == Post::kFront && config_.restarts > 0 &&
         failed_at_ + kFresh >= absent_from_ &&
         failed_at_ <= absent_until_ + config_.silence_limit.deadline();
}

// SIGTERM lets all ranks write a checkpoint, so they may even have exited with 0.
void Controller::judge_stop_requests(Time now) {
  StopRequests all = terminations_.requests();
  all.merge(own_stop_requests_);
  std::uint32_t all_hosts =
      terminations_.all_hosts(available_spares(now), is_on_the_only_host(roster()[0]));
  if (pooled_stops_) {
    all = *pooled_stops_;
    if (all.machine >= 0) all.by_time_limit |= own_stop_requests_.by_time_limit;
    all_hosts = config_.machines == 1 ? all_hosts : config_.machines;
  }
  const Asker asker = all.asker(all_hosts);
  const auto overrule = [this](const JobFailure& failure) {
    outcome_ = Outcome::of(failure);
    has_overruled_ = true;
    port_.say(outcome_.cause);
  };
  if (asker == Asker::kUser || asker == Asker::kTimeLimit) may_restart_ = false;
  const bool is_unfinished = outcome_.kind == Outcome::Kind::kFailed || all.machine >= 0 ||
                             (pooled_stops_ && outcome_.kind == Outcome::Kind::kFinished);
  if (asker == Asker::kTimeLimit && is_unfinished && outcome_.exit_code != kExitTimeLimit)
    overrule(time_limit_failure(config_.time_limit.value_or(Duration{})));
  if (asker != Asker::kMachine && outcome_.exit_code == 0 && were_ranks_asked_to_stop(all)) {
    outcome_ = Outcome::spoilt(kStoppedInGoodOrder, kExitStopped);
    has_overruled_ = true;
  }
  if (asker != Asker::kMachine) return;
  if (outcome_.blame.kind != Blame::Kind::kMachine)
    overrule(shutdown_failure(all.machine, name_of(all.machine)));
  const Keeper& blamed = keepers_[roster().at(outcome_.blame.machine)];
  is_restart_free_ |= blamed.leave != Leave::kNone || blamed.follows_a_leaver;
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    if (keepers_[roster()[machine]].leave != Leave::kNone) note_loss(machine);
  }
}

void Controller::end_attempt(Time now) {
  is_running_ = false;
  if (!drains_.empty()) await_more_drains(now);
  judge_stop_requests(now);
  const bool is_loss_known =
      !record_.losses.empty() && record_.losses.back().attempt == record_.attempt;
  if (outcome_.blame.kind == Blame::Kind::kMachine && !is_loss_known &&
      !has_our_absence_failed_it()) {
    const NodeId blamed = machine_to_blame(outcome_, record_.roster, was_away_);
    if (blamed != outcome_.blame.machine) port_.say(name_of(blamed) + " was the one cut off");
    if (outcome_.is_blame_certain() || was_ever_lost(record_.roster[blamed], record_.losses))
      suspect_ = blamed;
    note_loss(blamed);
  }
  is_over_ = !outcome_.blame.is_a_loss() || !may_restart();
}

void Controller::note_loss(NodeId machine) {
  const auto place_of = [](const Loss& loss) { return std::pair(loss.attempt, loss.machine); };
  const Loss loss{record_.attempt, machine, roster()[machine], port_.host_of(roster()[machine])};
  const auto next = std::ranges::lower_bound(record_.losses, place_of(loss), {}, place_of);
  if (next == record_.losses.end() || place_of(*next) != place_of(loss))
    record_.losses.insert(next, loss);
}

}  // namespace sluice
