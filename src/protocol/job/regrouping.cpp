#include "protocol/job/regrouping.h"

#include <fmt/format.h>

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
constexpr Duration kTimeToAccept = 500ms;  // a plan, if nothing is wrong
constexpr Duration kTimeToHandOver = kSignalSpread + Regrouping::kFresh;

}  // namespace

Regrouping::Regrouping(KeeperId self, const Controller::Config& config, Port& port, Time now)
    : self_(self),
      config_(config),
      port_(port),
      started_at_(now),
      own_{.keeper = self,
           .reaches = self,
           .process = port.random_name(),
           .ticket = port.random_name(),
           .longest_grace_ns = config.grace.count(),
           .spares_left = config.spares},
      peers_(config.machines + config.spares),
      quiet_since_(now),
      last_awake_(now),
      waiting_since_(now) {
  SLUICE_CHECK(config.post == Controller::Post::kLowestKeeper && config.spares < config.machines);
  static_cast<Record&>(plan_) = Record::before_the_start(config.machines);
  plan_.cards.resize(peers_.size());
}

const Standing* Regrouping::fresh_standing(KeeperId keeper, Time now) const {
  if (keeper == self_) return &own_;
  const Peer& peer = peers_[keeper];
  if (!peer.standing || now - peer.heard_at > kFresh) return nullptr;
  const bool has_left = peer.is_line_closed && peer.standing->account.leave != Leave::kNone;
  return has_left ? nullptr : &*peer.standing;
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
  if (peer.standing && peer.standing->process != other.process) {
    peer.sent_away_until_ns = 0;
    peer.is_owed_a_drain = false;
    peer.is_new_to_controller = controller_.has_value();
  }
  if (peer.sent_away_until_ns != 0 && other.stamp_ns >= peer.sent_away_until_ns &&
      other.account.leave == Leave::kNone) {
    peer.sent_away_until_ns = 0;
    peer.is_owed_a_drain = controller_.has_value();
    controller_.reset();  // it takes that keeper for gone
  }
  peer.standing = other;
  peer.heard_at = now;
  if (own_.news == News::kNone) peer.lent_at = now;
  peer.is_gone = peer.is_line_closed = false;
  own_.longest_grace_ns = std::max(own_.longest_grace_ns, other.longest_grace_ns);
  if (other.keeper <= own_.reaches) {
    own_.spares_left = other.spares_left;
    take_part_in(other.round, other.targets);
  }
  // As a cut heals, several controllers may each think that they can spare a holder of one piece.
  bool is_lowest = other.keeper < self_;
  for (KeeperId lower = 0; lower < other.keeper && is_lowest; ++lower)
    is_lowest = !hears(lower, now);
  obey(other.stop, is_lowest && (now - Time{}).count() < other.sends_away_until_ns);
  own_.is_stop_certain |= other.is_stop_certain;
  own_.has_stop_reached_all |= other.has_stop_reached_all && other.seed == own_.seed;
  if (is_lowest) take_answer(other.answer);
  // Taken only once, or the fastest clock would push all others ahead.
  if (other.age_ns > 0 && job_began_at_ == kNever) job_began_at_ = now - Duration(other.age_ns);
  // Of two plans with one number, at most one gets to run.
  const bool has_won =
      other.attempt == own_.attempt && other.have_all_accepted && other.seed != own_.seed;
  if (plan && own_.news != News::kJobsEnd && (other.attempt > own_.attempt || has_won)) {
    controller_.reset();
    adopt(*plan, now);
  }
  if (controller_) tell_controller(other.keeper, now);
  if (other.seed != own_.seed) return;
  if (other.gives_notice && has_ranks_) port_.take_notice();
  if (other.your_ticket == own_.ticket) {
    const Time written_after = Time{} + Duration(other.your_stamp_ns);
    peer.sound_at = std::max(peer.sound_at, written_after - Duration(other.quiet_ns));
    if (other.backed_ago_ns >= 0)
      backed_at_ = std::max(backed_at_, written_after - Duration(other.backed_ago_ns));
  }
  own_.have_all_accepted |= other.have_all_accepted;
  own_.is_restart_free |= other.is_restart_free;
  if (other.final_code) own_.final_code = other.final_code;
  if (other.sees_it_run || other.has_enough) waiting_since_ = now;
  if (other.news <= own_.news) return;
  own_.is_overruled = other.is_overruled;
  take_news(other.news, other.outcome, now);
  // Our agent may still be waiting for its links, and then has no other way to hear of it.
  if (has_ranks_ && other.outcome.kind == Outcome::Kind::kFailed)
    port_.fail_attempt(other.outcome.failure());
}

Standing Regrouping::standing_for(KeeperId receiver, Time now) const {
  Standing standing = own_;
  standing.quiet_ns = (now - std::min(quiet_since_, now)).count();
  standing.stamp_ns = standing.account.written_at_ns = (now - Time{}).count();
  standing.sends_away_until_ns = peers_.at(receiver).sent_away_until_ns;
  standing.gives_notice = peers_[receiver].has_notice;
  standing.answer = peers_[receiver].answer;
  standing.targets = targets_of(receiver);
  if (backed_at_ != Time::min()) standing.backed_ago_ns = (now - backed_at_).count();
  const std::optional<Standing>& theirs = peers_.at(receiver).standing;
  if (theirs && !own_.awaits_restart()) {
    standing.your_stamp_ns = theirs->stamp_ns;
    standing.your_ticket = theirs->ticket;
  }
  if (!own_.awaits_restart() || receiver > self_) return standing;
  standing.lent_to_any_ago_ns = (now - settled_at_).count();
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    if (const Time lent_at = peers_[keeper].lent_at; lent_at > settled_at_)
      standing.lent_ago_ns[keeper] = (now - lent_at).count();
  }
  return standing;
}

void Regrouping::take_part_in(std::int64_t round, const std::map<KeeperId, std::string>& targets) {
  if (!targets.empty() && std::exchange(latest_round_, round) != round) port_.knock(round, targets);
}

void Regrouping::on_knocked(std::int64_t round, const std::vector<KeeperId>& missed) {
  own_.knocked_round = round;
  own_.missed = missed;
}

void Regrouping::note_backing(Time now) {
  peers_[self_].sound_at = std::min(quiet_since_, now);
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
  if (has_finished || is_last_plan()) return if_we_are_stopped;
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
  if (std::exchange(own_.news, news) == News::kNone) failed_at_ = now;
  own_.outcome = outcome;
  if (news == News::kJobsEnd) ended_at_ = now;
}

void Regrouping::adopt(const Plan& plan, Time now) {
  if (has_ranks_) port_.kill_attempt();
  // A plan that comes without warning was on its way when the latest signals came.
  for (const auto& [signal, at] : std::exchange(idle_signals_, {})) {
    if (own_.news == News::kNone && now - at <= kTimeToAccept) late_signals_.insert(signal);
  }
  plan_ = plan;
  settled_at_ = now;
  quiet_since_ = std::min(quiet_since_, now);
  waiting_since_ = now;
  own_ = {.keeper = own_.keeper,
          .reaches = own_.reaches,
          .card = own_.card,
          .process = own_.process,
          .ticket = own_.ticket,
          .origin = own_.origin,
          .quiet_ns = own_.quiet_ns,
          .age_ns = own_.age_ns,
          .longest_grace_ns = own_.longest_grace_ns,
          .account = {.ranks = {.attempt = plan.attempt},
                      .leave = own_.account.leave,
                      .awaits_exit_code = own_.account.awaits_exit_code,
                      .copies = own_.account.copies,
                      .wish = own_.account.wish},
          .obstacle = own_.obstacle,
          .is_stop_certain = own_.is_stop_certain,
          .spares_left = own_.spares_left,
          .stop = own_.stop,
          .attempt = plan.attempt,
          .seed = plan.seed};
  survey_ = {};
  needed_until_ = std::min(needed_until_, now + kTimeToAccept);
  backed_at_ = Time::min();
  for (Peer& peer : peers_) {
    peer.sound_at = Time::min();
    peer.has_notice = false;
  }
  if (std::ranges::count(plan.tickets, own_.ticket) == 0 || has_ranks_) return;
  own_.ticket = port_.random_name();
  own_.phase = Phase::kAccepted;
  own_.has_accepted = true;
  accepted_at_ = now;
  quiet_since_ = kNever;
}

void Regrouping::on_account(const RanksAccount& account, Time now) {
  if (own_.phase != Phase::kRunning) return;
  own_.account.ranks = account;
  if (account.failure) note_own_failure(Outcome::of(*account.failure), now);
}

void Regrouping::on_ended(const Outcome& outcome, Time now) {
  has_ranks_ = false;
  if (own_.phase == Phase::kWaiting) return;
  own_.phase = Phase::kWaiting;
  own_.account.ranks.outcome = outcome;
  quiet_since_ = std::min(quiet_since_, now);
  waiting_since_ = now;
  // No shutdown hurries a drained keeper. Without its word, the others would wait out its lease.
  needed_until_ =
      now + (own_.account.leave == Leave::kDrained ? time_for_old_ranks(false) : kTimeToHandOver);
  if (outcome.kind == Outcome::Kind::kFailed) note_own_failure(outcome, now);
}

void Regrouping::note_own_failure(const Outcome& outcome, Time now) {
  quiet_since_ = std::min(quiet_since_, now);
  take_news(may_restart_ ? News::kFailure : News::kJobsEnd, outcome, now);
}

void Regrouping::on_leave(Leave leave, Time now) {
  own_.account.leave = std::max(own_.account.leave, leave);
  // A plan may be on its way.
  needed_until_ = std::clamp(needed_until_, now + kTimeToAccept, now + kTimeToHandOver);
}

void Regrouping::on_user_signal(int signal, Time now) {
  own_.account.signalled_at_ns[signal] = (now - Time{}).count();
  if (has_ranks_) return;
  if (own_.phase == Phase::kAccepted || !is_plan_sound()) {
    late_signals_.insert(signal);
  } else {
    idle_signals_[signal] = now;
  }
}

std::set<int> Regrouping::take_late_signals() {
  std::erase_if(late_signals_, [this](int signal) { return plan_.owed_signals.contains(signal); });
  return std::exchange(late_signals_, {});
}

// A stop needs no controller, and spreads with the standings.
void Regrouping::on_wish(const Wish& wish) {
  own_.account.wish = wish;
  if (!wish.is_a_stop()) return;
  has_ended_unasked_ |= own_.news == News::kJobsEnd && own_.stop.by_user == 0;
  obey({.by_user = 1}, false);
}

// Until it is certain, we may be the ones who are cut off, and the job may go on without us. And
// those who know of it could all be started afresh, so it must also have reached the ranks. A
// machine that it never reaches would restart the job with any whose command is run again.
void Regrouping::confirm_stop() {
  if (own_.stop.by_user == 0) return;
  const auto others = std::ranges::count_if(
      peers_, [](const Peer& peer) { return peer.standing && peer.standing->stop.by_user != 0; });
  own_.is_stop_certain |= others >= config_.spares;
  const auto has_stop = [this](KeeperId keeper) {
    const Peer& peer = peers_[keeper];
    const std::optional<Standing>& other = peer.standing;
    return keeper == self_ || peer.is_gone || peer.is_line_closed ||
           (other && (other->stop.by_user != 0 || other->account.leave != Leave::kNone));
  };
  own_.has_stop_reached_all |= std::ranges::all_of(plan_.roster, has_stop);
  if (!own_.is_stop_certain || !own_.account.wish.is_a_stop()) return;
  if (own_.has_stop_reached_all || has_ended_unasked_)
    return take_answer({own_.account.wish.number});
  if (ended_at_ <= last_awake_ - 2 * kFresh) {
    return take_answer({own_.account.wish.number,
                        "the job has ended here, but one of its machines is out of reach; if that "
                        "still runs, end its command, or it may restart the job"});
  }
  if (stop_overdue_at_ == kNever) stop_overdue_at_ = last_awake_ + 2 * kPulseInterval;
  if (last_awake_ >= stop_overdue_at_)
    take_answer({own_.account.wish.number, "", "some machine has not heard of it yet"});
}

void Regrouping::obey(const StopRequests& stop, bool is_sent_away) {
  const StopRequests before = own_.stop;
  own_.stop.merge(stop);
  if (own_.stop != before && has_ranks_) port_.stop_attempt(own_.stop);
  if (is_sent_away && own_.account.leave == Leave::kNone) port_.leave();
}

void Regrouping::take_answer(const WishAnswer& answer) {
  if (answer.number == 0 || answer.number != own_.account.wish.number) return;
  if (answer.why_it_waits.empty()) own_.account.wish = {};
  port_.on_answer(answer);
}

void Regrouping::advance(Time now) {
  const auto own_machine = [this] {
    return static_cast<NodeId>(std::ranges::find(plan_.roster, self_) - plan_.roster.begin());
  };
  const Duration limit = config_.silence_limit.deadline();
  // The others may have gone on without us, and have not counted on a grace that begins only now.
  if (const Duration pause = now - std::exchange(last_awake_, now); pause > limit) {
    waiting_since_ = now;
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
  own_.reaches = self_;
  own_.sees_it_run = own_.has_enough = false;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    if (standing) own_.reaches = std::min(own_.reaches, keeper);
    own_.sees_it_run |= standing && standing->phase != Phase::kWaiting;
  }
  own_.may_run_elsewhere = may_run_elsewhere(now, false);
  own_.may_have_run_elsewhere = may_run_elsewhere(now, true);
  if (own_.sees_it_run) waiting_since_ = now;
  if (own_.reaches != self_) yield_control();
  if (own_.reaches == self_ && own_.news != News::kJobsEnd) run_controller(now);

  confirm_stop();

  own_.have_all_accepted |=
      do_all_machines(now, [](const Standing& each) { return each.phase != Phase::kWaiting; });
  if (own_.have_all_accepted && own_.origin.empty()) own_.origin = own_.seed;
  if (own_.phase != Phase::kAccepted) {
    if (is_plan_sound()) late_signals_.clear();
    return;
  }
  if (own_.news != News::kNone || now - accepted_at_ > limit) {
    on_ended(Outcome::of(launchers_failure("a machine was lost as an attempt was to begin",
                                           Blame::on_rank(), kExitLostMachine)),
             now);
  } else if (own_.have_all_accepted) {
    // A keeper's first lease runs from its acceptance, which may have been only now. If we never
    // get here, that lease covers nothing: no rank starts until all the machines' links are up.
    settled_at_ = now;
    own_.phase = Phase::kRunning;
    has_ranks_ = true;
    job_began_at_ = std::min(job_began_at_, now);
    port_.begin_attempt(own_machine());
    if (own_.stop != StopRequests{}) port_.stop_attempt(own_.stop);
  }
}

// Only the lowest keeper in reach hears all the others.
bool Regrouping::may_run_elsewhere(Time now, bool counts_the_gone) const {
  if (plan_.attempt < 0 || is_last_plan() || !may_restart_ || own_.stop != StopRequests{})
    return false;
  if (own_.reaches != self_) {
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
    return standing && standing->seed == own_.seed && standing->awaits_restart() &&
           standing->phase == Phase::kWaiting;
  };
  const Duration needed = time_for_old_ranks(true);
  const Standing own = standing_for(self_, now);
  std::int32_t present = 0;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    if (!is_present(keeper)) continue;
    ++present;
    const Standing& standing = keeper == self_ ? own : peers_[keeper].standing.value();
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

bool Regrouping::has_a_predecessor() const {
  return plan_.attempt >= 0 && !own_.has_accepted && !own_.account.is_predecessor_gone &&
         std::ranges::count(plan_.roster, self_) > 0;
}

// No later plan may have run either, so some keeper that would have been in it must say so.
bool Regrouping::have_all_ranks_ended(Time now) const {
  std::int32_t departed = 0;
  std::int32_t succeeded = 0;
  for (const KeeperId keeper : plan_.roster) {
    const Peer& peer = peers_[keeper];
    const Standing* standing = fresh_standing(keeper, now);
    // One that has left is in no later plan, and its successor in none that soon.
    if (!standing && peer.standing && peer.standing->account.leave != Leave::kNone &&
        now - peer.heard_at < config_.silence_limit.deadline()) {
      standing = &*peer.standing;
      ++departed;
    }
    if (!standing || standing->seed != plan_.seed || standing->phase != Phase::kWaiting ||
        !(standing->has_accepted || standing->account.is_predecessor_gone))
      return false;
    succeeded += !standing->has_accepted;
  }
  return succeeded == 0 || succeeded + departed + config_.spares < config_.machines;
}

bool Regrouping::may_seat(const std::vector<KeeperId>& roster) {
  const Time now = last_awake_;
  const auto is_heard = [&](KeeperId keeper) { return hears(keeper, now); };
  if (own_.sees_it_run || !std::ranges::all_of(roster, is_heard)) return false;
  for (std::size_t machine = 0; machine < plan_.tickets.size(); ++machine) {
    const Standing* standing = fresh_standing(plan_.roster[machine], now);
    if (standing && standing->ticket == plan_.tickets[machine]) return false;  // yet to answer
  }
  bool are_all_heard = true;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    if (standing && standing->attempt > plan_.attempt) return false;  // its plan is on the way
    are_all_heard &= standing != nullptr;
  }
  own_.has_enough = true;
  waiting_since_ = now;

  const bool is_first = plan_.attempt < 0;
  if (is_first ? are_all_heard : have_all_ranks_ended(now) || have_missing_leases_ended(now))
    return true;
  if (is_first && now - started_at_ < config_.start_timeout) return false;
  // Whatever attempt may still have ranks, one of these keepers was in it, even one that has been
  // started afresh and has forgotten that.
  const std::vector<NodeId> missing = missing_machines(now);
  const Blame& blame = own_.outcome.blame;
  const Duration wait =
      time_for_old_ranks(blame.kind == Blame::Kind::kMachine &&
                         (missing.empty() || missing == std::vector{blame.machine}));
  return std::ranges::all_of(roster, [&](KeeperId keeper) {
    return Duration(fresh_standing(keeper, now)->quiet_ns) >= wait;
  });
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
  if (now - ended_at_ > patience) return true;
  // The lowest keeper may have yet to hear that the stop has reached us.
  if (own_.stop.by_user != 0 && !(own_.is_stop_certain && own_.has_stop_reached_all) &&
      now - ended_at_ < kFresh)
    return false;
  return !own_.account.wish.is_a_stop() && std::ranges::all_of(peers_, [&](const Peer& peer) {
    return !peer.standing || ended_at_ - peer.heard_at > patience ||
           (peer.standing->news == News::kJobsEnd &&
            !(own_.reaches == self_ && peer.standing->account.wish.is_a_stop() &&
              !peer.is_line_closed));
  });
}

bool Regrouping::does_any_lack_final_code() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) {
    return peer.standing && peer.standing->account.awaits_exit_code && !peer.standing->final_code &&
           !peer.is_line_closed && !peer.is_gone;
  });
}

bool Regrouping::has_waited_in_vain(Time now) const {
  const Duration wait = plan_.attempt < 0 ? config_.start_timeout + kFresh
                                          : std::max(time_for_old_ranks(false) + kTimeToGather,
                                                     config_.start_timeout);
  const Duration for_the_cut =
      own_.may_run_elsewhere ? longest_separation(config_.silence_limit) : 0s;
  return ended_at_ == kNever && now - waiting_since_ > std::max(wait, for_the_cut);
}

// It stays a moment to learn whether all machines have had SIGTERM, and to hand over.
bool Regrouping::may_leave(Time now) const {
  return own_.account.leave != Leave::kNone && own_.phase == Phase::kWaiting &&
         ended_at_ == kNever && now >= needed_until_;
}

}  // namespace sluice
