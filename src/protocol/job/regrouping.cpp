#include "protocol/job/regrouping.h"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "base/check.h"
#include "protocol/common/stop_requests.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;
using Phase = Standing::Phase;
using News = Standing::News;

// Beyond the wait for old ranks, for the keepers to find each other.
constexpr Duration kTimeToGather = 30s;

}  // namespace

Regrouping::Regrouping(const Config& config, Port& port, Time now)
    : config_(config),
      port_(port),
      started_at_(now),
      own_{.keeper = config.self,
           .reaches = config.self,
           .ticket = port.random_name(),
           .longest_grace_ns = config.grace.count(),
           .spares_left = config.spares},
      peers_(config.machines + config.spares),
      spares_(config.machines, config.spares),
      quiet_since_(now),
      leading_since_(now),
      last_awake_(now),
      waiting_since_(now) {
  SLUICE_CHECK(config.spares < config.machines);
  plan_.roster.resize(config.machines);
  std::iota(plan_.roster.begin(), plan_.roster.end(), 0);
  plan_.cards.resize(peers_.size());
}

const Standing* Regrouping::fresh_standing(KeeperId keeper, Time now) const {
  if (keeper == config_.self) return &own_;
  const Peer& peer = peers_[keeper];
  return peer.standing && now - peer.heard_at <= kFresh ? &*peer.standing : nullptr;
}

bool Regrouping::do_all_machines(Time now, bool (*condition)(const Standing&)) const {
  return std::ranges::all_of(plan_.roster, [&](KeeperId keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    return standing && standing->seed == plan_.seed && standing->has_accepted &&
           condition(*standing);
  });
}

bool Regrouping::lacks_plan(KeeperId keeper) const {
  const std::optional<Standing>& other = peers_.at(keeper).standing;
  return other && other->attempt <= plan_.attempt && other->seed != plan_.seed;
}

void Regrouping::on_heard(const Standing& other, const Plan* plan, Time now) {
  Peer& peer = peers_.at(other.keeper);
  // One of us was cut off until the job had been run again.
  if (!own_.origin.empty() && !other.origin.empty() && other.origin != own_.origin)
    return on_gone(other.keeper);
  if (own_.origin.empty()) own_.origin = other.origin;
  if (is_away(peer, now)) {
    peer.away_from = peer.heard_at;
    peer.away_at = now;
  }
  peer.standing = other;
  peer.heard_at = now;
  if (own_.news == News::kNone) peer.lent_at = now;
  peer.is_gone = peer.is_line_closed = false;
  own_.longest_grace_ns = std::max(own_.longest_grace_ns, other.longest_grace_ns);
  survey_.on_knocked(other.keeper, other.knocked_round, other.missed);
  if (other.keeper <= own_.reaches) {
    own_.spares_left = other.spares_left;
    take_part_in(other.round, other.targets);
  }
  // Taken only once, or the fastest clock would push all others ahead.
  if (other.age_ns > 0 && job_began_at_ == kNever) job_began_at_ = now - Duration(other.age_ns);
  // Of two plans with one number, at most one gets to run.
  const bool has_won =
      other.attempt == own_.attempt && other.have_all_accepted && other.seed != own_.seed;
  if (plan && own_.news != News::kJobsEnd && (other.attempt > own_.attempt || has_won))
    adopt(*plan, now);
  if (other.seed != own_.seed) return;
  if (other.your_ticket == own_.ticket) {
    const Time written_after = Time{} + Duration(other.your_stamp_ns);
    peer.sound_at = std::max(peer.sound_at, written_after - Duration(other.quiet_ns));
    if (other.phase == Phase::kRunning) peer.ran_at = peer.sound_at;
    if (other.backed_ago_ns >= 0)
      backed_at_ = std::max(backed_at_, written_after - Duration(other.backed_ago_ns));
  }
  own_.have_all_accepted |= other.have_all_accepted;
  own_.heeded_signals.insert(other.heeded_signals.begin(), other.heeded_signals.end());
  if (other.sees_it_run || other.has_enough) waiting_since_ = now;
  if (other.news <= own_.news) return;
  take_news(other.news, other.outcome, now);
  // Our agent may still be waiting for its links, and then has no other way to hear of it.
  if (has_ranks_ && other.outcome.kind == Outcome::Kind::kFailed) {
    port_.fail_attempt({other.outcome.declared_by, other.outcome.exit_code, other.outcome.cause,
                        other.outcome.blame});
  }
}

Standing Regrouping::standing_for(KeeperId receiver, Time now) const {
  Standing standing = own_;
  standing.quiet_ns = (now - std::min(quiet_since_, now)).count();
  standing.stamp_ns = (now - Time{}).count();
  standing.targets = targets_of(receiver);
  if (backed_at_ != Time::min()) standing.backed_ago_ns = (now - backed_at_).count();
  const std::optional<Standing>& theirs = peers_.at(receiver).standing;
  if (theirs && own_.news != News::kFailure) {
    standing.your_stamp_ns = theirs->stamp_ns;
    standing.your_ticket = theirs->ticket;
  }
  if (own_.news != News::kFailure || receiver > config_.self) return standing;
  standing.lent_to_any_ago_ns = (now - settled_at_).count();
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    if (const Time lent_at = peers_[keeper].lent_at; lent_at > settled_at_)
      standing.lent_ago_ns[keeper] = (now - lent_at).count();
  }
  return standing;
}

std::map<KeeperId, std::string> Regrouping::targets_of(KeeperId keeper) const {
  std::map<KeeperId, std::string> cards;
  for (const KeeperId target : survey_.targets_of(keeper))
    cards[target] = target == config_.self ? own_.card : peers_[target].standing.value().card;
  return cards;
}

void Regrouping::take_part_in(std::int64_t round, const std::map<KeeperId, std::string>& targets) {
  if (!targets.empty() && std::exchange(latest_round_, round) != round) port_.knock(round, targets);
}

void Regrouping::on_knocked(std::int64_t round, const std::vector<KeeperId>& missed) {
  own_.knocked_round = round;
  own_.missed = missed;
  survey_.on_knocked(config_.self, round, missed);
}

// A keeper that has only just become the lowest has yet to hear the others.
void Regrouping::watch_spares(Time now) {
  std::vector<bool> is_seated(peers_.size());
  for (const KeeperId keeper : plan_.roster) is_seated[keeper] = true;
  for (KeeperId keeper = 0; is_plan_sound() && keeper < std::ssize(peers_); ++keeper) {
    const Peer& peer = peers_[keeper];
    const Duration silence = now - std::max(peer.heard_at, leading_since_);
    const Prospect prospect = hears(keeper, now)                           ? Prospect::kAvailable
                              : silence > config_.silence_limit.deadline() ? Prospect::kLost
                                                                           : Prospect::kInDoubt;
    if (is_seated[keeper] || !spares_.note(keeper, prospect)) continue;
    port_.say(spares_.line_for_loss(port_.host_on(plan_.cards[keeper])));
  }
  own_.spares_left = spares_.left();
}

void Regrouping::note_backing(Time now) {
  peers_[config_.self].sound_at = std::min(quiet_since_, now);
  std::vector<Time> times(peers_.size());
  std::ranges::transform(peers_, times.begin(), &Peer::sound_at);
  std::ranges::nth_element(times, times.begin() + config_.spares, std::greater());
  backed_at_ = std::max(backed_at_, times[config_.spares]);
}

// The backing ends with a failure, after which the ranks are still owed their grace, even if the
// news meets a short fault. If the survivors of a loss may be too few to back each other, it ends
// with the loss, and they have yet to notice that.
Duration Regrouping::term_for(Duration grace) const {
  const SilenceLimit limit = config_.silence_limit;
  if (config_.machines <= 2 * config_.spares)
    return std::max(lease_term(limit), limit.deadline() + grace);
  return std::max(short_lease_term(limit), limit.chosen + 2 * kPulseInterval + grace);
}

Time Regrouping::lease_end(Time now) const {
  const Time if_we_are_stopped = now + lease_term(config_.silence_limit);
  if (own_.phase != Phase::kRunning) return now;  // they are of an earlier plan
  const bool has_finished =
      own_.news == News::kJobsEnd && own_.outcome.kind != Outcome::Kind::kFailed;
  if (has_finished || plan_.attempt == config_.restarts) return if_we_are_stopped;
  return std::min(if_we_are_stopped, std::max(backed_at_, accepted_at_) + term_for(config_.grace));
}

Time Regrouping::end_of_unattended_lease(KeeperId keeper, Time now) const {
  const Peer& peer = peers_.at(keeper);
  const bool has_finished =
      own_.news == News::kJobsEnd && own_.outcome.kind != Outcome::Kind::kFailed;
  if (!peer.standing || peer.standing->phase == Phase::kWaiting || peer.is_gone ||
      peer.is_line_closed || has_finished || config_.silence_limit.chosen == SilenceLimit::kOff)
    return {};
  if (hears(keeper, now)) return {};
  return peer.heard_at + lease_term(config_.silence_limit) + kLeaseSlack;
}

void Regrouping::take_news(News news, const Outcome& outcome, Time now) {
  if (news <= own_.news) return;
  own_.news = news;
  own_.outcome = outcome;
  (news == News::kJobsEnd ? ended_at_ : failed_at_) = now;
}

void Regrouping::adopt(const Plan& plan, Time now) {
  if (has_ranks_) port_.kill_attempt();
  plan_ = plan;
  settled_at_ = now;
  quiet_since_ = std::min(quiet_since_, now);
  waiting_since_ = now;
  own_ = {.keeper = own_.keeper,
          .reaches = own_.reaches,
          .card = own_.card,
          .ticket = own_.ticket,
          .origin = own_.origin,
          .quiet_ns = own_.quiet_ns,
          .age_ns = own_.age_ns,
          .longest_grace_ns = own_.longest_grace_ns,
          .spares_left = own_.spares_left,
          .attempt = plan.attempt,
          .seed = plan.seed};
  survey_ = {};
  spares_.on_seated(plan.roster);
  backed_at_ = Time::min();
  for (Peer& peer : peers_) peer.sound_at = Time::min();
  if (std::ranges::count(plan.tickets, own_.ticket) == 0 || has_ranks_) return;
  own_.ticket = port_.random_name();
  own_.phase = Phase::kAccepted;
  own_.has_accepted = true;
  accepted_at_ = now;
  quiet_since_ = kNever;
}

void Regrouping::on_failure(const JobFailure& failure, Time now) {
  if (own_.phase == Phase::kRunning) note_own_outcome(Outcome::of(failure), now);
}

void Regrouping::on_ended(const Outcome& outcome, Time now) {
  has_ranks_ = false;
  if (own_.phase != Phase::kRunning) return;
  own_.phase = Phase::kWaiting;
  note_own_outcome(outcome, now);
}

void Regrouping::note_own_outcome(const Outcome& outcome, Time now) {
  quiet_since_ = std::min(quiet_since_, now);
  waiting_since_ = now;
  const bool is_tried_again =
      outcome.blame.is_a_loss() && may_restart_ && plan_.attempt < config_.restarts;
  take_news(is_tried_again ? News::kFailure : News::kJobsEnd, outcome, now);
}

void Regrouping::advance(Time now) {
  const auto own_machine = [this] {
    return static_cast<NodeId>(std::ranges::find(plan_.roster, config_.self) -
                               plan_.roster.begin());
  };
  const Duration limit = config_.silence_limit.deadline();
  // The others may have gone on without us, and have not counted on a grace that begins only now.
  if (const Duration pause = now - std::exchange(last_awake_, now); pause > limit) {
    waiting_since_ = leading_since_ = now;
    if (own_.phase == Phase::kRunning) {
      port_.fail_attempt(launchers_failure(
          fmt::format("machine {} was stopped for {:.1f} s", own_machine(), in_seconds(pause)),
          Blame::on_machine(own_machine())));
      port_.kill_attempt();
    }
  }
  own_.quiet_ns = std::max<Duration>(now - std::min(quiet_since_, now), {}).count();
  note_backing(now);
  own_.age_ns = (now - std::min(job_began_at_, now)).count();
  own_.reaches = config_.self;
  own_.sees_it_run = own_.has_enough = false;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    if (standing) own_.reaches = std::min(own_.reaches, keeper);
    own_.sees_it_run |= standing && standing->phase != Phase::kWaiting;
  }
  own_.may_run_elsewhere = may_run_elsewhere(now, false);
  own_.may_have_run_elsewhere = may_run_elsewhere(now, true);
  if (own_.sees_it_run) waiting_since_ = now;
  if (own_.reaches != config_.self) leading_since_ = now;
  const bool is_plan_due =
      !own_.sees_it_run && own_.news != News::kJobsEnd && plan_.attempt < config_.restarts;
  if (is_plan_due && own_.reaches == config_.self) propose(now);
  if (own_.reaches == config_.self) watch_spares(now);

  own_.have_all_accepted |=
      do_all_machines(now, [](const Standing& each) { return each.phase != Phase::kWaiting; });
  if (own_.have_all_accepted && own_.origin.empty()) own_.origin = own_.seed;
  if (own_.phase != Phase::kAccepted) return;
  settled_at_ = now;  // a keeper's first lease runs from its acceptance
  if (own_.news != News::kNone || now - accepted_at_ > limit) {
    own_.phase = Phase::kWaiting;
    note_own_outcome(Outcome::of(launchers_failure("a machine was lost as an attempt was to begin",
                                                   Blame::on_rank(), kExitLostMachine)),
                     now);
  } else if (own_.have_all_accepted) {
    own_.phase = Phase::kRunning;
    has_ranks_ = true;
    job_began_at_ = std::min(job_began_at_, now);
    port_.begin_attempt(own_machine());
  }
}

// Only the lowest keeper in reach hears all the others.
bool Regrouping::may_run_elsewhere(Time now, bool counts_the_gone) const {
  if (plan_.attempt < 0 || plan_.attempt == config_.restarts || !may_restart_) return false;
  if (own_.reaches != config_.self) {
    const Standing& lowest = peers_[own_.reaches].standing.value();
    return counts_the_gone ? lowest.may_have_run_elsewhere : lowest.may_run_elsewhere;
  }
  std::int32_t unheard = 0;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper)
    unheard += !fresh_standing(keeper, now) && (counts_the_gone || !peers_[keeper].is_gone);
  return unheard >= config_.machines;
}

// Those present must be enough for a plan, or the missing could back each other.
bool Regrouping::have_missing_leases_ended(Time now) const {
  const auto is_present = [&](KeeperId keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    return standing && standing->seed == own_.seed && standing->news == News::kFailure &&
           standing->phase == Phase::kWaiting;
  };
  const Duration needed = time_for_old_ranks(true);
  const Standing own = standing_for(config_.self, now);
  std::int32_t present = 0;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    if (!is_present(keeper)) continue;
    ++present;
    const Standing& standing = keeper == config_.self ? own : peers_[keeper].standing.value();
    if (Duration(standing.lent_to_any_ago_ns) < needed) return false;
    for (const auto& [other, ago_ns] : standing.lent_ago_ns) {
      if (Duration(ago_ns) < needed && !is_present(other)) return false;
    }
  }
  return present >= config_.machines;
}

// Every lease has run out by then. If more than the suspect are missing, they get time to come
// back.
Duration Regrouping::time_for_old_ranks(bool is_only_the_suspect_missing) const {
  return term_for(Duration(own_.longest_grace_ns) + (is_only_the_suspect_missing ? 0s : 10s)) +
         kTimeToKill;
}

// A short fault must not cost a machine its place, and with that its local files.
bool Regrouping::is_any_machine_in_doubt(Time now) const {
  return std::ranges::any_of(plan_.roster, [&](KeeperId keeper) {
    const Duration silence = now - std::max(peers_[keeper].heard_at, leading_since_);
    return !fresh_standing(keeper, now) && silence <= config_.silence_limit.deadline();
  });
}

// On our own clock, and in our plan.
Time Regrouping::signalled_at(KeeperId keeper, int signal) const {
  const Peer& peer = peers_[keeper];
  const bool is_own = keeper == config_.self;
  if (!is_own && (!peer.standing || peer.standing->seed != own_.seed)) return Time::min();
  const Standing& standing = is_own ? own_ : *peer.standing;
  const auto stamp = standing.signal_stamps_ns.find(signal);
  if (stamp == standing.signal_stamps_ns.end()) return Time::min();
  return (is_own ? Time{} : peer.heard_at - Duration(standing.stamp_ns)) + Duration(stamp->second);
}

// A lost machine must have said that it had the signal too, or have run on for a while without it.
bool Regrouping::has_any_machine_missed(int signal, Time came_at,
                                        const std::vector<NodeId>& missing) const {
  const auto was_lost_by_then = [&](NodeId machine) {
    const KeeperId keeper = plan_.roster[machine];
    return peers_[keeper].ran_at < came_at &&
           signalled_at(keeper, signal) < came_at - kSignalSpread;
  };
  const auto was_in_the_fatal_fault = [&](KeeperId keeper) {
    const Peer& peer = peers_[keeper];
    return came_at > peer.away_from &&
           peer.away_at + config_.silence_limit.deadline() >= failed_at_;
  };
  return std::ranges::any_of(missing, was_lost_by_then) ||
         std::ranges::any_of(plan_.roster, was_in_the_fatal_fault);
}

std::set<int> Regrouping::owed_signals(const std::vector<NodeId>& missing, Time now) const {
  std::set<int> owed;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    if (!standing || standing->seed != own_.seed) continue;
    owed.insert(standing->unheeded_signals.begin(), standing->unheeded_signals.end());
    for (const int signal : standing->ignored_signals) {
      if (!own_.heeded_signals.contains(signal)) owed.insert(signal);
    }
    for (const auto& [signal, stamp] : standing->signal_stamps_ns) {
      if (has_any_machine_missed(signal, signalled_at(keeper, signal), missing))
        owed.insert(signal);
    }
  }
  return owed;
}

bool Regrouping::is_away(const Peer& peer, Time now) const {
  return peer.standing && now - peer.heard_at > config_.silence_limit.chosen;
}

NodeId Regrouping::find_suspect() const {
  std::vector<bool> was_away;
  const SilenceLimit& limit = config_.silence_limit;
  for (const Peer& peer : peers_) {
    // After a cut, a spare may be heard again later than the machines. One that left long before
    // says nothing about that cut.
    const bool is_still_away =
        is_away(peer, last_awake_) && peer.heard_at + limit.deadline() + limit.chosen >= failed_at_;
    was_away.push_back(is_still_away ||
                       may_be_the_fatal_absence(peer.away_at, quiet_since_, limit));
  }
  return machine_to_blame(own_.outcome, plan_.roster, was_away);
}

void Regrouping::propose(Time now) {
  for (std::size_t machine = 0; machine < plan_.tickets.size(); ++machine) {
    const Standing* standing = fresh_standing(plan_.roster[machine], now);
    if (standing && standing->ticket == plan_.tickets[machine]) return;  // it has yet to answer
  }
  std::vector<bool> is_available(peers_.size());
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    if (standing && standing->attempt > plan_.attempt) return;  // its plan is on the way
    is_available[keeper] = standing && !standing->card.empty() && standing->news != News::kJobsEnd;
  }
  // If others are missing, one of those may have blamed a sound machine.
  const std::vector<NodeId> missing = missing_machines(now);
  const NodeId suspect = missing.empty() ? find_suspect() : own_.outcome.blame.machine;
  const bool has_suspect = own_.outcome.blame.kind == Blame::Kind::kMachine &&
                           (missing.empty() || missing == std::vector{suspect});
  // So may one whose cut has healed.
  const bool is_suspect_again = has_suspect && was_ever_lost(plan_.roster[suspect], plan_.losses);
  const Survey::Candidates candidates{own_.outcome, plan_.roster, is_available, plan_.losses,
                                      is_suspect_again ? std::optional(suspect) : std::nullopt};
  const auto likely = next_roster(plan_.roster, is_available, plan_.losses, candidates.suspect);
  if (!likely) return;
  own_.has_enough = true;
  waiting_since_ = now;

  const bool is_first = plan_.attempt < 0;
  const bool are_old_ranks_gone = is_first
                                      ? std::ranges::count(is_available, false) == 0
                                      : do_all_machines(now, [](const Standing&) { return true; });
  // Whatever attempt may still have ranks, one of these keepers was in it, even one that has been
  // started afresh and has forgotten that.
  const bool have_leases_ended = are_old_ranks_gone || have_missing_leases_ended(now);
  const auto is_too_soon = [&](KeeperId keeper) {
    return !have_leases_ended &&
           Duration(fresh_standing(keeper, now)->quiet_ns) < time_for_old_ranks(has_suspect);
  };
  if (std::ranges::any_of(*likely, is_too_soon)) return;
  if (!are_old_ranks_gone &&
      (is_first ? now - started_at_ < config_.start_timeout : is_any_machine_in_doubt(now)))
    return;
  const std::optional<Survey::Seats> seats = survey_.seat(candidates, now);
  own_.round = survey_.round();
  take_part_in(own_.round, targets_of(config_.self));
  if (!seats || std::ranges::any_of(seats->roster, is_too_soon)) return;

  Plan next{plan_.attempt + 1, port_.random_name(), seats->roster, {}, plan_.cards, plan_.losses};
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    if (is_available[keeper]) next.cards[keeper] = fresh_standing(keeper, now)->card;
  }
  next.first_card = is_first ? next.cards[0] : plan_.first_card;
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    next.tickets.push_back(fresh_standing(next.roster[machine], now)->ticket);
    const bool was_lost = next.roster[machine] != plan_.roster[machine] ||
                          (has_suspect && machine == suspect && !seats->is_blame_refuted) ||
                          (own_.have_all_accepted && std::ranges::count(missing, machine) > 0);
    if (was_lost && !is_first)
      next.losses.push_back({plan_.attempt, machine, plan_.roster[machine]});
  }
  next.owed_signals = owed_signals(missing, now);
  adopt(next, now);
}

std::vector<NodeId> Regrouping::missing_machines(Time now) const {
  std::vector<NodeId> missing;
  for (NodeId machine = 0; machine < config_.machines; ++machine) {
    const Standing* standing = fresh_standing(plan_.roster[machine], now);
    if (!standing ||
        (plan_.attempt >= 0 && !(standing->seed == plan_.seed && standing->has_accepted)))
      missing.push_back(machine);
  }
  return missing;
}

// A spare has no other way to learn of the end, and may be in a short fault. But after a signal it
// has most likely had one too and left, and the scheduler will not wait.
bool Regrouping::is_over(Time now, bool is_hurried) const {
  if (ended_at_ == kNever) return false;
  const Duration patience = is_hurried ? kFresh : kDefaultSilenceLimit + 2 * kFresh;
  return now - ended_at_ > patience || std::ranges::all_of(peers_, [&](const Peer& peer) {
           return !peer.standing || peer.standing->news == News::kJobsEnd ||
                  ended_at_ - peer.heard_at > patience;
         });
}

bool Regrouping::has_waited_in_vain(Time now) const {
  const Duration wait = plan_.attempt < 0 ? config_.start_timeout + kFresh
                                          : time_for_old_ranks(false) + kTimeToGather;
  const Duration for_the_cut =
      own_.may_run_elsewhere ? longest_separation(config_.silence_limit) : 0s;
  return ended_at_ == kNever && now - waiting_since_ > std::max(wait, for_the_cut);
}

}  // namespace sluice
