// Which keepers the Controller gives a seat in the next attempt, and when.
#include <fmt/format.h>

#include "protocol/job/controller.h"

namespace sluice {

Prospect Controller::prospect_of(KeeperId id, Time now) const {
  const Keeper& keeper = keepers_[id];
  if (keeper.why_gone || keeper.leave != Leave::kNone || keeper.state == State::kUnready)
    return Prospect::kLost;
  if (keeper.state == State::kAwaited)
    return now < calls_due_by_ ? Prospect::kInDoubt : Prospect::kLost;
  const Duration silence = now - keeper.heard_at;
  if (keeper.state == State::kReady && silence <= kFresh) return Prospect::kAvailable;
  return silence <= config_.silence_limit.deadline() ? Prospect::kInDoubt : Prospect::kLost;
}

std::int32_t Controller::available_spares(Time now) const {
  const auto is_available = [&](KeeperId id) {
    return prospect_of(id, now) == Prospect::kAvailable;
  };
  std::int32_t all = 0;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) all += is_available(id);
  return all - static_cast<std::int32_t>(std::ranges::count_if(roster(), is_available));
}

// Not while the whole job may be ending, or it may be we who are cut off.
void Controller::watch_spares(Time now) {
  if (config_.spares == 0 || !is_sound() || has_any_ended_ || now < signals_known_at_ ||
      own_stop_requests_ != StopRequests{} || terminations_.requests().machine >= 0 ||
      now - last_heard_any_ > kFresh)
    return;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    if (!machine_of(id) && spares_.note(id, prospect_of(id, now)))
      port_.say(spares_.line_for_loss(port_.host_of(id)));
  }
}

void Controller::regroup(Time now) {
  std::vector<bool> is_seated(keepers_.size());
  std::vector<NodeId> gaps;
  bool is_any_in_doubt = false;
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    is_seated[record_.roster[machine]] = true;
    const Prospect prospect = prospect_of(record_.roster[machine], now);
    if (prospect == Prospect::kLost) gaps.push_back(machine);
    is_any_in_doubt |= prospect == Prospect::kInDoubt;
  }
  std::vector<bool> is_available(keepers_.size());
  std::size_t possible_spares = 0;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    const Prospect prospect = prospect_of(id, now);
    is_available[id] = prospect == Prospect::kAvailable;
    if (!is_seated[id] && prospect != Prospect::kLost) ++possible_spares;
  }
  // Until then we may not ask for a rerun either.
  const auto may_have_old_ranks = [now](const Keeper& each) {
    return now < each.old_ranks_gone_at;
  };
  if (now < no_attempt_before_ || std::ranges::any_of(keepers_, may_have_old_ranks)) return;
  if (gaps.size() > possible_spares)
    return lack_a_spare_for(gaps[possible_spares], gaps.size(), now);
  if (is_any_in_doubt || awaits_orphans()) return;
  // An earlier job may have moved to a spare, which has yet to tell us.
  spares_due_by_ = std::min(spares_due_by_, now + kFresh);
  const auto is_awaited = [&](const Keeper& each) {
    return each.state == State::kAwaited && !each.why_gone && now < calls_due_by_;
  };
  if (now < spares_due_by_ && std::ranges::any_of(keepers_, is_awaited)) return;
  fill_seats(is_available, now);
}

// A keeper that may be cut off cannot tell that the job lacks anything. It leaves in its own time.
void Controller::lack_a_spare_for(NodeId machine, std::size_t gaps, Time now) {
  if (config_.post != Post::kFront) return;
  if (attempts() == 0) {
    const std::string why = keepers_[machine].why_gone.value_or(
        "it has not called within " + format_duration(config_.start_timeout));
    return fail_for_good(
        launchers_failure(fmt::format("cannot start {}: {}", name_of(machine), why)));
  }
  // Hosts that go together have a common cause, such as a rack's power, and that tends to pass.
  const bool may_be_a_rack = gaps > 1 && !is_on_the_only_host(roster()[machine]);
  const bool may_host_come =
      config_.may_hosts_be_added || (config_.may_hosts_return && may_be_a_rack);
  if (may_host_come && returns_due_by_ == kNever) {
    returns_due_by_ = now + config_.start_timeout;
    port_.say(fmt::format("waiting for up to {} for a host to take the place of {}",
                          format_duration(config_.start_timeout), name_of(machine)));
  }
  if (returns_due_by_ != kNever && now < returns_due_by_) return;
  port_.say(fmt::format("cannot restart the job: no spare is left for {}", name_of(machine)));
  note_loss(machine);
  outcome_.exit_code = kExitLostMachine;
  is_over_ = true;
}

CopyMap Controller::copy_map() const {
  std::vector<Copies> reports(keepers_.size());
  std::ranges::transform(keepers_, reports.begin(),
                         [](const Keeper& keeper) { return keeper.account.copies; });
  return CopyMap(std::move(reports));
}

// A part of the checkpoint is on no keeper that could have a seat, and one that has it may be back
// soon. We may never have heard what a machine of the last attempt has.
bool Controller::awaits_a_holder(const CopyMap& copies, const std::vector<bool>& is_fit, Time now) {
  std::vector<bool> may_come = is_fit;
  bool is_any_unheard = false;
  for (KeeperId id = 0; id < std::ssize(keepers_); ++id) {
    const Keeper& keeper = keepers_[id];
    const bool may_return = keeper.leave == Leave::kNone ||
                            (config_.may_hosts_return && keeper.leave != Leave::kDrained);
    if (is_fit[id] || keeper.why_gone || !may_return) continue;
    may_come[id] = true;
    is_any_unheard |=
        attempts() == 0 ? prospect_of(id, now) == Prospect::kInDoubt
                        : keeper.account.copies.epoch == 0 && std::ranges::count(roster(), id) > 0;
  }
  if (!is_any_unheard && !copies.is_whole_on(may_come)) return false;
  if (holders_due_by_ == kNever) {
    holders_due_by_ = now + config_.start_timeout;
    port_.say(fmt::format("waiting for up to {} for a host that has a part of the checkpoint",
                          format_duration(config_.start_timeout)));
  }
  return now < holders_due_by_;
}

void Controller::fill_seats(const std::vector<bool>& is_available, Time now) {
  const auto likely = next_roster(roster(), is_available, losses(), suspect_);
  if (!likely || !port_.may_seat(*likely)) return;
  const std::int64_t round = survey_.round();
  auto seats =
      survey_.seat({outcome_, record_.roster, is_available, record_.losses, suspect_}, now);
  if (survey_.round() != round) port_.begin_round(survey_);
  if (!seats) return;
  const CopyMap copies = copy_map();
  if (!copies.is_whole_on(seats->is_fit) && awaits_a_holder(copies, seats->is_fit, now)) return;
  copies.seat_holders(seats->roster, roster(), seats->is_fit);
  if (!port_.may_seat(seats->roster)) return;
  if (seats->is_blame_refuted) {
    const NodeId blamed = outcome_.blame.machine;
    port_.say(fmt::format("{} is sound; {} was the one cut off", name_of(blamed),
                          name_of(outcome_.declared_by)));
    std::erase_if(record_.losses, [&](const Loss& loss) {
      return loss.attempt == record_.attempt && loss.machine == blamed;
    });
  }
  begin_attempt(seats->roster, now);
}

void Controller::begin_attempt(const std::vector<KeeperId>& next, Time now) {
  if (const auto obstacle = attempts() > 0 ? port_.obstacle_to_restart() : std::nullopt) {
    port_.say("cannot restart the job: " + *obstacle);
    is_over_ = true;
    return;
  }
  const CopyMap copies = copy_map();
  std::vector<std::string> changes;
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    if (next[machine] == roster()[machine]) continue;
    changes.push_back(fmt::format(
        "a spare ({}) takes the place of {}{}", port_.host_of(next[machine]), name_of(machine),
        copies.holds_any(next[machine]) ? ", and brings checkpoint files" : ""));
    if (attempts() > 0) note_loss(machine);
  }
  record_.is_counted = attempts() > 0 && !is_restart_free_;
  record_.restarts_used += record_.is_counted;
  record_.overruling = has_overruled_ ? outcome_.cause : "";
  ++record_.attempt;
  record_.roster = next;
  record_.owed_signals = kept_signals_.owed();
  enter_attempt(now);
  port_.begin_attempt();
  for (const std::string& line : changes) port_.say(line);
}

void Controller::enter_attempt(Time now) {
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    keepers_[roster()[machine]].state = State::kBusy;
    keepers_[roster()[machine]].machine = machine;
    keepers_[roster()[machine]].follows_a_leaver = false;
  }
  spares_.on_seated(roster());
  if (record_.restarts_used == config_.restarts) may_restart_ = false;
  is_running_ = true;
  began_ = now;
  outcome_ = {};
  has_overruled_ = has_any_ended_ = is_restart_free_ = false;
  terminations_ = Terminations(config_.machines);
  pooled_stops_.reset();
  kept_signals_ = KeptSignals(roster(), config_.silence_limit);
  for (const int signal : record_.owed_signals) kept_signals_.on_order(signal, now);
  jobs_own_failure_at_ = returns_due_by_ = holders_due_by_ = kNever;
  suspect_.reset();
  survey_ = {};
}

}  // namespace sluice
