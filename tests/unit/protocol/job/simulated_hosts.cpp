#include "simulated_hosts.h"

#include <csignal>

namespace sluice::simulated {
namespace {

using Kind = Fault::Kind;
using Bug = Scenario::PlantedBug;

constexpr Duration kFusesDelay = seconds(1);

JobFailure verdict(NodeId by, NodeId on) {
  return {.declared_by = by, .blame = Blame::on_machine(on)};
}

JobFailure interruption(const StopRequests& own, NodeId machine) {
  if (own.by_time_limit != 0) return {.declared_by = machine, .exit_code = kExitTimeLimit};
  return {.declared_by = machine,
          .exit_code = 143,
          .blame = {own.by_user != 0 ? Blame::Kind::kJob : Blame::Kind::kSigterm}};
}

}  // namespace

std::string Hosts::run() {
  const Time limit = now_ + std::chrono::hours(2);
  for (; !is_over() && broken_.empty(); now_ += kStep) {
    if (now_ > limit) return "the job never ended";
    while (struck_.size() < job_.faults.size() && working_since_ != kNever &&
           now_ >= working_since_ + job_.faults[struck_.size()].at) {
      const Fault fault = struck_.emplace_back(job_.faults[struck_.size()]);
      for (KeeperId id = fault.first; fault.strikes(id); ++id) strike(fault, id);
    }
    for (KeeperId id = 0; id < job_.keepers(); ++id) run_host(id);
    do_work();
    run_launchers();
    std::set<const Attempt*> running;
    for (KeeperId id = 0; id < job_.keepers(); ++id) {
      // Under --join an agent starts its ranks only once its links are up.
      const std::optional<Ranks>& ranks = hosts_[id].ranks;
      if (ranks && is_awake(id) && (job_.mode == Mode::kFront || ranks->attempt->is_past_init))
        running.insert(ranks->attempt);
    }
    if (running.size() > 1) return "two attempts ran at once";
  }
  return broken_.empty() ? judge_the_end() : broken_;
}

std::string Hosts::judge_the_end() const {
  std::int32_t leavers = 0;
  for (const Fault& fault : struck_)
    leavers += fault.kind == Kind::kDrain || fault.kind == Kind::kShutdown ? fault.victims : 0;
  if (job_.mode == Mode::kFront && attempts() > job_.restarts + 1 + leavers)
    return "too many attempts";
  if (has_lost_checkpoint_) return "";  // run_library() has judged that
  std::int32_t grave = 0;
  std::int32_t victims = 0;
  Duration calm_from = Duration::min();
  if (job_.time_limit && exit_code_ == kExitTimeLimit)
    return ended_at_ < started_at_ + *job_.time_limit ? "the time limit came too soon" : "";
  std::int32_t drains = 0;
  for (const Fault& fault : struck_) {
    if (fault.kind == Kind::kStop) return "";
    drains += fault.kind == Kind::kDrain;
    if (fault.kind > Kind::kAbort) continue;
    if (fault.kind == Kind::kAbort)
      return struck_.size() == 1 && attempts() > 1 ? "a job was restarted after its own error" : "";
    // Short faults in quick succession may add up.
    const bool is_grave = !fault.is_short() || fault.at < calm_from;
    if (fault.is_short()) calm_from = std::max(calm_from, fault.at + fault.length + seconds(10));
    grave += is_grave;
    victims += is_grave ? fault.victims : 0;
    // SIGTERM to all machines is a stop that the user has asked for.
    if (fault.kind == Kind::kShutdown && fault.first == 0 && fault.victims >= job_.machines)
      return "";
  }
  if (has_user_stopped_it()) return "";
  if (grave == 0 && (!has_succeeded_ || attempts() > 1 + drains))
    return "a short fault was more than a delay";
  // A drain costs no restart, but needs one to be left.
  if (grave + (drains > 0) > job_.restarts || victims + drains > job_.spares) return "";
  if (!has_succeeded_)
    return "a job failed with a spare for each loss and a restart for each fault";
  if (std::string loss = grave == 1 && victims == 1 ? judge_signal() : ""; !loss.empty())
    return loss;
  // Either end of a path may be replaced, and the larger side of a switch stays.
  if (job_.requeues > 0 || struck_.size() != 1 || struck_[0].kind == Kind::kPath ||
      (struck_[0].kind == Kind::kDataSwitch && 2 * victims >= job_.keepers()))
    return "";
  for (NodeId machine = 0; machine < job_.machines; ++machine) {
    if (last_roster()[machine] != machine && !struck_[0].strikes(machine))
      return "a sound machine lost its seat";
  }
  return "";
}

// The same goes for SIGTERM to all machines.
bool Hosts::has_user_stopped_it() const {
  const auto is_signalled = [this](KeeperId id) { return ever_signalled_.contains(id); };
  return std::ranges::count(struck_, Kind::kStop, &Fault::kind) > 0 ||
         std::ranges::any_of(attempts_, [&](const auto& each) {
           return std::ranges::all_of(each.second.roster, is_signalled);
         });
}

std::string Hosts::judge_signal() const {
  const auto has_had_it = [this](const auto& attempt) {
    return std::ranges::count_if(attempt.second.signalled_at, [this](const auto& machine) {
             return machine.second >= user_signalled_at_;
           }) == job_.machines;
  };
  const bool is_owed = attempts_.at(latest_).began > user_signalled_at_;
  return is_owed && std::ranges::none_of(attempts_, has_had_it) ? "a signal was lost" : "";
}

void Hosts::note_answer(const WishAnswer& answer, const std::string& run) {
  if (struck_.at(answer.number - 1).kind == Kind::kStop && answer == WishAnswer{answer.number})
    stops_granted_at_.try_emplace(run, now_);
}

void Hosts::note_exit_code(std::int32_t code, const std::string& attempt) {
  if (!exit_code_) {
    exit_code_ = code;
    ended_at_ = now_;
  }
  if (code != 0) return;
  has_succeeded_ = true;
  if (attempts_.at(attempt).work_left > Duration{}) broken_ = "exit code 0 for an unfinished job";
}

void Hosts::strike(const Fault& fault, KeeperId id) {
  Host& host = hosts_[id];
  const auto extend = [&](Time& until) { until = std::max(until, now_ + fault.length); };
  const Kind kind = fault.kind;
  if (can_hear(id)) host.deaf_since = now_;
  if (kind == Kind::kFrozen) extend(host.frozen_until);
  if (kind == Kind::kCut || kind == Kind::kDeaf) extend(host.deaf_until);
  if (kind == Kind::kCut || kind == Kind::kMute) extend(host.mute_until);
  if (kind == Kind::kCut || kind == Kind::kDataCard || kind == Kind::kDataSwitch) {
    extend(host.data_cut_until);
    host.data_side = kind == Kind::kDataSwitch ? fault.first : id;
  }
  if (kind == Kind::kPath && id == fault.first) extend(host.path_cut_until);
  if (kind == Kind::kFrontPaused)
    front_paused_until_ = now_ + std::min<Duration>(fault.length, seconds(200));
  if (kind == Kind::kPowerLoss) host.has_power = false;
  if (kind == Kind::kPowerLoss || kind == Kind::kKilled) {
    host.ranks.reset();
    if (!fault.spares_disk) lose_disk(id);
    lose_keeper(id, fault.length);
  }
  if (kind == Kind::kUserSignal) {
    user_signalled_at_ = now_;
    if (signal_front()) return;
    for (Host& each : hosts_) each.has_signal_pending = each.has_keeper;
  }
  if (!is_awake(id) || !host.has_keeper) return;
  if (kind == Kind::kDrain) host.drain_asked_at = std::min(host.drain_asked_at, now_);
  if (kind == Kind::kDrain || kind == Kind::kStop) {
    host.account.wish = {std::ssize(struck_),
                         kind == Kind::kDrain ? fmt::format("host{}", id) : ""};
    on_account(id);
  }
  if (kind == Kind::kKeeperKilled) {
    lose_keeper(id, fault.length);
    if (host.ranks) fail(id, verdict(host.ranks->machine, host.ranks->machine));
  }
  if (kind == Kind::kShutdown) {
    host.off_at = now_ + seconds(1 + draw(15));
    host.back_at = host.off_at + fault.length;
    host.loses_disk_when_off = !fault.spares_disk;
    ever_signalled_.insert(id);
    leave(id, job_.mode == Mode::kJoin ? Leave::kSignalledOnPurpose : Leave::kSignalled);
  }
  if (kind == Kind::kRankKilled && host.ranks) fail(id, {.blame = Blame::on_rank()});
  if (kind == Kind::kAbort && host.ranks) fail(id, {});
}

void Hosts::lose_disk(KeeperId id) {
  disk_lost_at_ = now_;
  if (job_.checkpoints) job_.checkpoints->lose_disk(id);
}

void Hosts::lose_keeper(KeeperId id, Duration length) {
  if (job_.checkpoints) job_.checkpoints->lose_desk(id);
  if (job_.mode == Mode::kJoin) stops_granted_at_.erase("");
  hosts_[id].back_at = now_ + length;
  hosts_[id].round = 0;
  hosts_[id].account = {};
  if (std::exchange(hosts_[id].has_keeper, false)) on_keeper_lost(id);
}

bool Hosts::has_data_path(KeeperId one, KeeperId other) const {
  const auto side_of = [this](KeeperId id) {
    return now_ < hosts_[id].data_cut_until ? hosts_[id].data_side : -1;
  };
  const bool is_path_cut =
      std::abs(one - other) == 1 && now_ < hosts_[std::min(one, other)].path_cut_until;
  return is_awake(one) && is_awake(other) && side_of(one) == side_of(other) && !is_path_cut;
}

// A binary tree, and a chain for the halos.
std::vector<NodeId> Hosts::neighbours_of(NodeId machine) const {
  std::vector<NodeId> all{(machine - 1) / 2, 2 * machine + 1, 2 * machine + 2, machine - 1,
                          machine + 1};
  std::erase_if(all,
                [&](NodeId each) { return each < 0 || each == machine || each >= job_.machines; });
  return all;
}

Controller::Config Hosts::config(Controller::Post post) const {
  return {.post = post,
          .machines = job_.machines,
          .spares = job_.spares,
          .restarts = job_.restarts,
          .grace = job_.grace,
          .start_timeout = kStartTimeout,
          .may_hosts_return = true,
          .time_limit = job_.time_limit};
}

void Hosts::start_ranks(KeeperId id, const std::string& attempt, const Record& record,
                        const std::string& run) {
  const auto [entry, is_new] =
      attempts_.try_emplace(attempt, Attempt{record.roster, job_.work, now_, run});
  if (is_new) latest_ = attempt;
  if (is_new)
    entry->second.progress = {record.attempt, record.roster,
                              static_cast<int>(job_.loading / kStep)};
  if (job_.checkpoints) job_.checkpoints->seat(id, record.attempt);
  if (is_new && record.attempt == 0) first_began_ = now_;
  // A plan that was made in time may take so long to be accepted, and is then stopped at once.
  if (is_new && job_.time_limit &&
      now_ > job_began() + *job_.time_limit + SilenceLimit{}.deadline() && job_.mode == Mode::kJoin)
    broken_ = "an attempt began after the time limit";
  if (hosts_[id].ranks) broken_ = "two attempts ran at once";
  if (record.restarts_used > job_.restarts) broken_ = "too many attempts";
  const auto machine =
      static_cast<NodeId>(std::ranges::find(record.roster, id) - record.roster.begin());
  hosts_[id].ranks = Ranks{&entry->second, machine, now_, now_};
  hosts_[id].has_rebooted = false;
  hosts_[id].account.ranks = {.attempt = record.attempt};
  if (!record.owed_signals.empty() && job_.bug != Bug::kOwedSignalsDropped) obey_signal(id);
  if (hosts_[id].account.leave != Leave::kNone) leave(id, hosts_[id].account.leave);
}

void Hosts::signal_ranks(KeeperId id) {
  const std::optional<Ranks>& ranks = hosts_[id].ranks;
  if (ranks && !ranks->attempt->failures.contains(ranks->machine))
    ranks->attempt->signalled_at[ranks->machine] = now_;
}

void Hosts::obey_signal(KeeperId id) {
  if (!hosts_[id].ranks) return;
  signal_ranks(id);
  ++hosts_[id].account.ranks.signals_obeyed;
  on_account(id);
}

void Hosts::leave(KeeperId id, Leave why) {
  Host& host = hosts_[id];
  host.account.leave = std::max(host.account.leave, why);
  on_account(id);
  if (host.ranks)
    stop_ranks(id, {.signalled_hosts = why != Leave::kDrained, .machine = host.ranks->machine});
  take_disk_of_drained(id);
}

// With an empty request, the agent has only heard of another machine's.
void Hosts::stop_ranks(KeeperId id, const StopRequests& own) {
  std::optional<Ranks>& ranks = hosts_[id].ranks;
  if (!ranks) return;
  Attempt& attempt = *ranks->attempt;
  if (attempt.stops.empty()) {
    attempt.first_stopped = ranks->machine;
    attempt.checkpoint_left = job_.checkpoint.value_or(Duration::max());
  }
  StopRequests& known = attempt.stops[ranks->machine];
  if (known == StopRequests{}) known = own;
  known.has_met_ranks = own != StopRequests{} || known.has_met_ranks != 0;
  ranks->grace_ends_at = std::min(ranks->grace_ends_at, now_ + job_.grace);
  if (job_.bug != Bug::kAccountsOfStopsDropped) hosts_[id].account.ranks.own_stop = known;
  if (own != StopRequests{} && (!job_.checkpoint || !attempt.is_past_init))
    fail(id, interruption(known, ranks->machine));
}

void Hosts::fail(KeeperId id, const JobFailure& failure) {
  std::optional<Ranks>& ranks = hosts_[id].ranks;
  if (!ranks || !ranks->attempt->failures.try_emplace(ranks->machine, failure).second) return;
  const Duration grace = job_.grace + seconds(job_.bug == Bug::kGraceOutlastsLease ? 20 : 0);
  ranks->ends_at = now_ + (job_.ranks_leave_at_once ? Duration{} : grace * draw(3) / 2);
  if (!hosts_[id].has_keeper || hosts_[id].account.ranks.attempt < 0) return;
  hosts_[id].account.ranks.failure = failure;
  on_account(id);
}

void Hosts::kill_ranks(KeeperId id, const JobFailure& failure) {
  fail(id, failure);
  if (hosts_[id].ranks) hosts_[id].ranks->ends_at = now_;
}

void Hosts::keep_lease(KeeperId id, Time end) {
  std::optional<Ranks>& ranks = hosts_[id].ranks;
  if (!ranks || job_.bug == Bug::kLeaseIgnored) return;
  if (job_.bug == Bug::kGraceOutlastsLease) end += seconds(20);
  ranks->lease_end = end;
  if (now_ >= end)
    kill_ranks(id, launchers_failure("lost touch", Blame::on_machine(ranks->machine)));
}

void Hosts::knock(KeeperId id, std::int64_t round, const std::vector<KeeperId>& targets) {
  hosts_[id].round = round;
  hosts_[id].missed = targets;
  hosts_[id].knocked_at = now_;
}

void Hosts::run_host(KeeperId id) {
  Host& host = hosts_[id];
  if (now_ >= host.off_at) {
    host.off_at = kNever;
    host.ranks.reset();
    if (host.loses_disk_when_off) lose_disk(id);
    lose_keeper(id, host.back_at - now_);
    host.has_power = false;
  }
  if (!host.has_keeper && now_ >= host.back_at) {
    host.has_rebooted |= !std::exchange(host.has_power, true);
    if (is_awake(id)) start_keeper(id);
    if (host.has_keeper) host.back_at = kNever;
    host.keeper_since = now_;
  }
  // The kernel does this even on a frozen host, whose keeper learns of it when it wakes.
  const bool has_fuse_blown = host.ranks && now_ - kFusesDelay >= host.ranks->lease_end;
  if (!is_awake(id)) return;
  if (std::exchange(host.has_signal_pending, false) && host.has_keeper) {
    signal_ranks(id);
    host.account.signalled_at_ns[SIGUSR1] = (now_ - Time{}).count();
    on_account(id);
  }
  if (has_fuse_blown)
    kill_ranks(id, launchers_failure("fuse", Blame::on_machine(host.ranks->machine)));
  if (host.ranks && run_agent(id)) ++linked_machines_[host.ranks->attempt];
  const bool is_time_to_glance = ((now_ - started_at_) / kStep + id) % 2 == 0;
  if (host.ranks && host.has_keeper && is_time_to_glance && look_at_copies(id)) on_account(id);
  if (host.round == 0) return;
  std::erase_if(host.missed, [&](KeeperId target) {
    return job_.bug == Bug::kKnocksAlwaysAnswered ||
           (has_data_path(id, target) && hosts_[target].has_keeper);
  });
  if (host.missed.empty() || now_ - host.knocked_at >= Survey::kTimeToKnock)
    on_knocked(id, std::exchange(host.round, 0), host.missed);
}

void Hosts::end_ranks(KeeperId id, bool has_finished) {
  Host& host = hosts_[id];
  const Ranks ranks = *std::exchange(host.ranks, std::nullopt);
  if (!host.has_keeper || host.account.ranks.attempt < 0) return;  // they were an earlier keeper's
  RanksAccount& account = host.account.ranks;
  account.outcome =
      has_finished ? Outcome{} : Outcome::of(ranks.attempt->failures.at(ranks.machine));
  if (job_.bug != Bug::kAccountsOfStopsDropped && has_finished) {
    for (const auto& [machine, own] : ranks.attempt->stops) account.pooled_stops.merge(own);
    account.hearsay = account.pooled_stops.machine;
    if (account.own_stop && account.own_stop->by_time_limit != 0)
      account.outcome = Outcome::spoilt("out of time", kExitTimeLimit);
  }
  look_at_copies(id);
  on_account(id);
  on_ended(id);
  take_disk_of_drained(id);
}

// Returns whether it is sound, and has all its links.
bool Hosts::run_agent(KeeperId id) {
  Ranks& ranks = *hosts_[id].ranks;
  Attempt& attempt = *ranks.attempt;
  const NodeId self = ranks.machine;
  const bool is_done = std::min(attempt.work_left, attempt.checkpoint_left) <= Duration{} &&
                       !attempt.failures.contains(self);
  if (!is_done && now_ >= ranks.grace_ends_at)
    kill_ranks(id, interruption(attempt.stops[self], self));
  if (is_done || now_ >= ranks.ends_at) {
    end_ranks(id, is_done);
    return false;
  }
  // The controller's order comes first, unless this machine is out of touch.
  if (job_.time_limit && now_ >= job_began() + *job_.time_limit + kSignalSpread &&
      !attempt.stops.contains(self))
    stop_ranks(id, {.by_time_limit = 1});
  if (now_ - std::exchange(ranks.ran_at, now_) > kDefaultSilenceLimit)
    fail(id, verdict(self, self));
  bool has_all_links = true;
  for (const NodeId neighbour : neighbours_of(self)) {
    const KeeperId other = attempt.roster[neighbour];
    const bool has_path = has_data_path(id, other);
    const bool is_there = hosts_[other].ranks && hosts_[other].ranks->attempt == &attempt;
    Time& seen_at = ranks.neighbours_seen_at.try_emplace(neighbour, ranks.began).first->second;
    // A link that is back, or is refused, is judged by the limit itself.
    const Duration patience = !attempt.is_past_init ? kStartTimeout
                              : has_path            ? kDefaultSilenceLimit
                                         : SilenceLimit{}.deadline() + job_.late_verdicts;
    const auto theirs = attempt.failures.find(neighbour);
    if (has_path && theirs != attempt.failures.end() && now_ - seen_at <= patience) {
      fail(id, JobFailure(theirs->second));
    } else if (now_ - seen_at > patience) {
      fail(id, verdict(self, neighbour));
    }
    if (has_path && attempt.stops.contains(neighbour) && !attempt.stops.contains(self)) {
      const StopRequests& first = attempt.stops[attempt.first_stopped];
      if (job_.bug != Bug::kAccountsOfStopsDropped)
        hosts_[id].account.ranks.hearsay = first.machine;
      stop_ranks(id, {.by_user = first.by_user, .by_time_limit = first.by_time_limit});
    }
    if (has_path && is_there) seen_at = now_;
    has_all_links &= has_path && is_there;
  }
  return has_all_links && !attempt.failures.contains(self);
}

void Hosts::do_work() {
  for (const auto& [attempt, machines] : std::exchange(linked_machines_, {})) {
    if (machines < job_.machines) continue;
    const bool has_saved = run_library(*attempt);
    if (attempt->stops.empty()) attempt->work_left -= kStep;
    if (!attempt->stops.empty() && has_saved) attempt->checkpoint_left -= kStep;
    for (const auto& [run, at] : stops_granted_at_) {
      if (attempt->stops.empty() && attempt->began > at && (run.empty() || run == attempt->run))
        broken_ = "a job ran on after its stop had been granted";
    }
    if (std::exchange(attempt->is_past_init, true)) continue;
    Time& first = working_since_ == kNever ? working_since_ : resumed_at_;
    first = std::min(first, now_);
  }
}

}  // namespace sluice::simulated
