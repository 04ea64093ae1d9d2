#include "protocol/job/controller.h"

#include <fmt/format.h>

#include <csignal>

#include "base/check.h"
#include "base/quantity.h"

namespace sluice {

Controller::Controller(const Config& config, Port& port, Time now)
    : config_(config),
      port_(port),
      keepers_(config.machines + config.spares),
      record_(Record::before_the_start(config.machines)),
      spares_(config.machines, config.spares),
      calls_due_by_(config.may_queue ? kNever : now + config.start_timeout),
      last_awake_(now),
      last_heard_any_(now),
      may_restart_(config.restarts > 0),
      terminations_(config.machines),
      kept_signals_({}, config.silence_limit) {
  if (config.post != Post::kOwnMachine) return;
  record_.attempt = 0;
  enter_attempt(now);
}

void Controller::take_over(const Record& record, Time now) {
  record_ = record;
  std::ranges::fill(keepers_, Keeper{.state = State::kEnded, .heard_at = now});
  for (const Loss& loss : record.losses) spares_.note(loss.keeper, Prospect::kLost);
  enter_attempt(now);
}

bool Controller::on_heard(KeeperId keeper, Time spoke_at, Time now) {
  // If nobody was heard, it was most likely we who were cut off.
  if (now - last_heard_any_ > kFresh) overlook(now - last_heard_any_, now);
  last_heard_any_ = now;
  has_told_of_separation_ = false;
  kept_signals_.on_heard(keeper, now);
  Keeper& heard = keepers_.at(keeper);
  if (outcome_.kind == Outcome::Kind::kFailed && heard.machine && now - heard.heard_at > kFresh) {
    // TCP may deliver pulses from before a cut long after it, all at once. They must not put off
    // the restart, or the exit, by another lease. A keeper that is really back goes on pulsing.
    if (now - heard.stirred_at > kFresh) heard.stirred_at = now;
    if (now - heard.stirred_at < kPulseInterval / 2) return false;
  }
  heard.heard_at = now;
  heard.spoke_at = std::max(heard.spoke_at, spoke_at);
  heard.is_line_closed = false;
  if (calls_due_by_ == kNever) calls_due_by_ = now + config_.start_timeout;
  return heard.state != State::kBusy || heard.machine.has_value();
}

void Controller::on_ready(KeeperId keeper, bool is_on_our_host) {
  SLUICE_CHECK(!machine_of(keeper));
  keepers_[keeper].state = State::kReady;
  keepers_[keeper].is_on_our_host = is_on_our_host;
}

void Controller::on_unready(KeeperId keeper) {
  SLUICE_CHECK(!machine_of(keeper));
  keepers_[keeper].state = State::kUnready;
}

// Whatever may explain a failure comes before it.
void Controller::on_account(KeeperId keeper, const Account& account, Time heard_at) {
  const RanksAccount& ranks = account.ranks;
  Account before = std::exchange(keepers_.at(keeper).account, account);
  if (before.ranks.attempt != ranks.attempt) before.ranks = {};
  if (account.leave > keepers_[keeper].leave) on_leave(keeper, account.leave, heard_at);
  if (account.is_predecessor_gone) keepers_[keeper].old_ranks_gone_at = {};
  for (const auto& [signal, at_ns] : account.signalled_at_ns) {
    if (std::exchange(before.signalled_at_ns[signal], at_ns) == at_ns) continue;
    // It has crossed the orders to begin, and so has met no ranks.
    if (machine_of(keeper) && ranks.attempt < record_.attempt &&
        record_.owed_signals.insert(signal).second)
      on_user_signal(signal, heard_at);
    kept_signals_.on_keepers_signal(machine_of(keeper) ? std::optional(keeper) : std::nullopt,
                                    signal, heard_at - Duration(account.written_at_ns - at_ns));
  }
  answer_wish_of(keeper, std::max(heard_at, last_awake_));
  if (before.ranks.outcome) return;
  if (machine_of(keeper) && ranks.attempt == record_.attempt) {
    kept_signals_.on_account(keeper, ranks);
    were_ranks_interrupted_ |= ranks.were_interrupted;
    if (ranks.own_stop && ranks.own_stop != before.ranks.own_stop)
      on_stopped(keeper, *ranks.own_stop, heard_at);
    // Its agent has seen the ranks finish, so a signal to its keeper has stopped nobody.
    if (!ranks.own_stop && ranks.outcome && ranks.outcome->kind != Outcome::Kind::kFailed)
      terminations_.on_agents_account(*machine_of(keeper), {});
    if (ranks.hearsay != before.ranks.hearsay && can_explain_failure(heard_at))
      on_hearsay(ranks.hearsay, heard_at);
  }
  if (ranks.failure && !before.ranks.failure) on_failure(keeper, *ranks.failure);
  if (ranks.outcome) on_ended(keeper, *ranks.outcome);
}

void Controller::answer_wish_of(KeeperId keeper, Time now) {
  const Wish wish = keepers_[keeper].account.wish;
  WishAnswer& given = keepers_[keeper].answer;
  if (wish.number == 0 || (wish.number == given.number && given.why_it_waits.empty())) return;
  const std::optional<std::string> refusal = on_wish(wish, now);
  const WishAnswer answer{wish.number, refusal.value_or(""), why_wish_waits(wish)};
  if ((refusal || !answer.why_it_waits.empty()) && std::exchange(given, answer) != answer)
    port_.answer(keeper, answer);
}

void Controller::on_failure(KeeperId keeper, const JobFailure& failure) {
  if (machine_of(keeper)) note_failure(failure);
}

void Controller::on_rumour(const JobFailure& failure, Time known_since) {
  kept_signals_.on_failure(known_since);
  if (is_sound()) note_failure(failure);
}

void Controller::on_ended(KeeperId keeper, const Outcome& outcome) {
  keepers_.at(keeper).state = State::kEnded;
  if (!std::exchange(keepers_[keeper].machine, std::nullopt)) return;
  has_any_ended_ = true;
  kept_signals_.on_failure(std::max(last_awake_, last_heard_any_));
  if (outcome.kind == Outcome::Kind::kFailed) return note_failure(outcome.failure());
  // Without a front, an agent finishes only once all machines have, and have saved their output.
  if (config_.post != Post::kFront &&
      !std::exchange(pooled_stops_, keepers_[keeper].account.ranks.pooled_stops))
    outcome_ = {};
  outcome_.merge(outcome);
}

void Controller::on_leave(KeeperId keeper, Leave leave, Time now) {
  const bool was_signalled = std::exchange(keepers_[keeper].leave, leave) >= Leave::kSignalled;
  const bool had_ranks = machine_of(keeper) && can_explain_failure(now);
  if (had_ranks) kept_signals_.on_failure(now);
  if (leave == Leave::kDrained) {
    if (had_ranks) terminations_.on_hearsay(*machine_of(keeper));
    return;
  }
  signals_known_at_ = std::max(signals_known_at_, now + kSignalSpread);
  if (const auto seat = std::ranges::find(roster(), keeper); seat != roster().end()) {
    terminations_.on_keeper_signalled(static_cast<NodeId>(seat - roster().begin()),
                                      leave == Leave::kSignalledOnPurpose, had_ranks, now);
  } else if (!was_signalled && !is_on_the_only_host(keeper)) {
    terminations_.on_spare_signalled(now);
  }
}

void Controller::on_stopped(KeeperId keeper, const StopRequests& account, Time now) {
  if (!can_explain_failure(now)) return;
  terminations_.on_agents_account(machine_of(keeper).value(), account);
  if (account.machine >= 0) on_hearsay(account.machine, now);
}

// Its keeper may be about to have the signal too, and so may all the others.
void Controller::on_hearsay(NodeId machine, Time now) {
  if (terminations_.on_hearsay(machine) && keepers_[roster().at(machine)].leave == Leave::kNone)
    signals_known_at_ = std::max(signals_known_at_, now + kSignalSpread);
}

// A shutdown may reach a rank, whose handler then exits or aborts, before it reaches the keeper.
bool Controller::can_explain_failure(Time now) const {
  return now - kSignalSpread < jobs_own_failure_at_;
}

void Controller::on_gone(KeeperId keeper, const std::string& why) {
  keepers_.at(keeper).why_gone = why;
  if (const std::optional<NodeId> machine = machine_of(keeper)) {
    note_failure(launchers_failure(fmt::format("{} is lost: {}", name_of(*machine), why),
                                   Blame::on_machine(*machine)));
  }
}

void Controller::on_all_gone(const std::string& why) {
  if (config_.silence_limit.chosen == SilenceLimit::kOff) may_restart_ = false;  // no lease ends
  for (KeeperId keeper = 0; keeper < std::ssize(keepers_); ++keeper) on_gone(keeper, why);
}

bool Controller::needs_successor(KeeperId id, Time now) const {
  const Keeper& keeper = keepers_.at(id);
  const Duration silence = now - keeper.heard_at;
  // A successor starts only if it is, and may then prove that its ranks are too.
  const bool seems_dead = keeper.login_ended_at + kFresh > keeper.heard_at &&
                          (keeper.is_line_closed || silence > 2 * kPulseInterval);
  return !is_over_ && may_restart() && keeper.leave != Leave::kDrained &&
         (silence > config_.silence_limit.deadline() ||
          (seems_dead && keeper.machine && keeper.leave == Leave::kNone)) &&
         silence <= longest_separation(config_.silence_limit) + lease_term({});
}

void Controller::on_successor(KeeperId keeper, Time now) {
  Time old_ranks_gone_at = keepers_.at(keeper).old_ranks_gone_at;
  const bool has_left = keepers_[keeper].leave != Leave::kNone || keepers_[keeper].follows_a_leaver;
  if (const std::optional<NodeId> machine = machine_of(keeper)) {
    on_gone(keeper, "its keeper has died");
    if (config_.post == Post::kFront) old_ranks_gone_at = ranks_are_gone_at(keepers_[keeper]);
    note_loss(*machine);
    suspect_ = machine;
  } else if (const auto seat = std::ranges::find(roster(), keeper);
             seat != roster().end() &&
             (keepers_[keeper].state == State::kBusy || (has_left && is_running_))) {
    note_loss(static_cast<NodeId>(seat - roster().begin()));
  }
  keepers_[keeper] = {.state = State::kEnded,
                      .heard_at = now,
                      .old_ranks_gone_at = old_ranks_gone_at,
                      .follows_a_leaver = has_left};
}

void Controller::await_keepers_anew() {
  SLUICE_CHECK(attempts() == 0 && config_.may_queue);
  std::ranges::fill(keepers_, Keeper{});
  calls_due_by_ = spares_due_by_ = kNever;
}

Time Controller::ranks_are_gone_at(const Keeper& keeper) const {
  return keeper.heard_at + short_lease_term(config_.silence_limit) + kTimeToKill;
}

Time Controller::end_of_open_lease(KeeperId id) const {
  if (config_.silence_limit.chosen == SilenceLimit::kOff) return {};
  const Keeper& keeper = keepers_.at(id);
  if (keeper.state != State::kBusy || keeper.why_gone) return {};
  // Our SIGTERM stretches it to cover the grace, and so may a keeper's own.
  const bool is_stretched = interrupted_by_ == SIGTERM || terminations_.is_any_machine_signalled();
  const Duration grace = is_stretched ? config_.grace : Duration{};
  return keeper.heard_at + std::max(lease_term(config_.silence_limit), grace) + kLeaseSlack;
}

bool Controller::is_any_out_of_reach(Time now) const {
  return std::ranges::any_of(
      keepers_, [now](const Keeper& keeper) { return now - keeper.heard_at > kFresh; });
}

std::set<KeeperId> Controller::keepers_in_reach_with(bool Account::*flag, Time now) const {
  std::set<KeeperId> all;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    const Keeper& keeper = keepers_[id];
    if (keeper.account.*flag && !keeper.is_line_closed && !keeper.why_gone &&
        now - keeper.heard_at <= kFresh)
      all.insert(id);
  }
  return all;
}

bool Controller::may_all_have_died(Time now) const {
  const bool has_any_hung_up = std::ranges::any_of(keepers_, &Keeper::is_line_closed);
  return now - last_heard_any_ >
         (has_any_hung_up ? kDefaultSilenceLimit : config_.silence_limit.deadline());
}

std::string Controller::name_of(NodeId machine) const {
  const std::string host = port_.host_of(record_.roster[machine]);
  return host.empty() ? fmt::format("machine {}", machine)
                      : fmt::format("machine {} ({})", machine, host);
}

void Controller::note_failure(JobFailure failure) {
  if (failure.blame.kind == Blame::Kind::kJob)
    jobs_own_failure_at_ = std::min(jobs_own_failure_at_, std::max(last_awake_, last_heard_any_));
  if (outcome_.kind == Outcome::Kind::kFailed || pooled_stops_) return;
  if (failure.blame.kind == Blame::Kind::kSigterm && failure.declared_by != kDeclaredByLauncher) {
    on_hearsay(failure.declared_by, std::max(last_awake_, last_heard_any_));
    // Its agent cannot tell whether the signal has come from us, and may only have heard of it.
    const NodeId signalled = terminations_.requests().machine;
    if (own_stop_requests_.by_user == 0)
      failure.cause =
          name_of(signalled < 0 ? failure.declared_by : signalled) + " was interrupted by SIGTERM";
  }
  outcome_.merge(Outcome::of(failure));
  failed_at_ = last_awake_;
  kept_signals_.on_failure(std::max(last_awake_, last_heard_any_));
  was_away_.clear();
  for (const Keeper& keeper : keepers_)
    was_away_.push_back(
        may_be_the_fatal_absence(keeper.away_at, last_awake_, config_.silence_limit));
  port_.raise_alarm(failure);
}

// For a time in which nobody could be heard. Waiting longer is always safe.
void Controller::overlook(Duration pause, Time now) {
  for (Keeper& keeper : keepers_) keeper.heard_at = std::min(now, keeper.heard_at + pause);
  last_heard_any_ = std::min(now, last_heard_any_ + pause);
  if (pause <= config_.silence_limit.deadline()) return;
  absent_from_ = now - pause;
  absent_until_ = now;
}

void Controller::advance(Time now) {
  const Duration pause = now - std::exchange(last_awake_, now);
  // What the keepers have said meanwhile may not have been read yet.
  if (pause > 2 * kPulseInterval && config_.post != Post::kOwnMachine) {
    overlook(pause, now);
    for (Time* due : {&calls_due_by_, &spares_due_by_, &returns_due_by_, &holders_due_by_,
                      &signals_known_at_}) {
      if (*due != kNever && *due > now - pause) *due += pause;
    }
    survey_ = {};
  }
  keep_time_limit(now);
  if (now >= kill_at_) kill_for_user(now);
  if (is_running_ && config_.post != Post::kOwnMachine) judge_silences(now);
  watch_spares(now);
  for (KeeperId keeper = 0; keeper < std::ssize(keepers_); ++keeper) answer_wish_of(keeper, now);
  if (is_running_ && is_attempt_over(now)) end_attempt(now);
  if (!is_running_ && !is_over_) regroup(now);
}

Time Controller::deadline() const {
  const auto if_ahead = [this](Time time) { return time > last_awake_ ? time : kNever; };
  return std::min({time_limit_at_, kill_at_, if_ahead(leave_at_), if_ahead(signals_known_at_)});
}

// A running job's agents judge each other, and unlike us they can tell congestion from loss. So we
// judge only where they cannot: while their links come up, if none is heard, and at the end.
void Controller::judge_silences(Time now) {
  const SilenceLimit limit = config_.silence_limit;
  Duration shortest = Duration::max();
  bool has_any_died = false;
  for (const KeeperId id : record_.roster) {
    const Keeper& keeper = keepers_[id];
    shortest = std::min(shortest, now - keeper.heard_at);
    has_any_died |= keeper.why_gone.has_value();
    has_any_died |= keeper.is_line_closed && keeper.login_ended_at + kFresh > keeper.heard_at;
  }
  for (Keeper& keeper : keepers_) {
    if (now - keeper.heard_at > limit.chosen) keeper.away_at = now;
  }
  const bool grants_leases = config_.post == Post::kFront;
  if (!grants_leases && is_sound() && !has_any_ended_) return;
  const bool is_alone_beside_us =
      config_.machines == 1 && keepers_[record_.roster[0]].is_on_our_host;
  const bool is_ours_to_judge =
      has_any_ended_ || outcome_.kind == Outcome::Kind::kFailed || is_alone_beside_us ||
      shortest > (has_any_died ? limit.deadline() : longest_separation(limit)) ||
      (now - last_heard_any_ <= kFresh &&
       (now - began_ < config_.start_timeout || shortest > limit.deadline()));
  if (!is_ours_to_judge) {
    if (shortest <= limit.deadline() || std::exchange(has_told_of_separation_, true)) return;
    return port_.say(fmt::format(
        "no machine can be heard; waiting for up to {}, in case only this host is cut off",
        format_duration(longest_separation(limit))));
  }

  // Nobody can tell it of our verdict. We must not ask for it to be run again while it may go on.
  const bool may_run_unaware = shortest > limit.deadline() && !has_any_died && !is_alone_beside_us;
  if (may_run_unaware && config_.restarts == 0 && !has_any_ended_) {
    note_failure(launchers_failure(
        fmt::format("no machine has been heard for {}; if only this host is cut off, the job still "
                    "runs, so look there before you run it again",
                    format_duration(longest_separation(limit)))));
  }
  const bool awaits_leases =
      grants_leases && (may_restart() || (may_run_unaware && config_.restarts > 0));
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    Keeper& keeper = keepers_[record_.roster[machine]];
    const Duration silence = now - keeper.heard_at;
    if (!keeper.machine || (silence <= limit.deadline() && !keeper.why_gone)) continue;
    if (outcome_.kind != Outcome::Kind::kFailed) {
      note_failure(launchers_failure(
          fmt::format("{} was silent for more than {}", name_of(machine), limit.text()),
          Blame::on_machine(machine)));
    }
    if (awaits_leases && now <= ranks_are_gone_at(keeper)) continue;
    // Exit code 75 asks for a rerun, which may begin at once, and without the sign of our sweeper.
    // A keeper on our own host ends with us, or with our step.
    const bool may_give_75 =
        outcome_.exit_code == kExitLostMachine || terminations_.requests().machine >= 0;
    if (grants_leases && may_give_75 && !may_restart() && own_stop_requests_ == StopRequests{} &&
        (config_.restarts > 0 || !keeper.is_on_our_host) &&
        now <= end_of_open_lease(record_.roster[machine]))
      continue;
    may_restart_ = may_restart();  // since its ranks may still run
    keeper.machine.reset();
    // A keeper that hears hardly any other is more likely the lost one itself.
    const auto away = std::max(std::ranges::count(was_away_, true),
                               std::ranges::count(keepers_, now, &Keeper::away_at));
    if (grants_leases || 2 * away <= std::ssize(keepers_)) note_loss(machine);
  }
}

}  // namespace sluice
