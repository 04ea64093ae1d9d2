// The part of Regrouping that runs the job's Controller, while it hears no lower keeper.
#include "protocol/job/regrouping.h"

namespace sluice {

using News = Standing::News;

void Regrouping::take_control(Time now) {
  controller_.emplace(config_, static_cast<Controller::Port&>(*this), now);
  if (plan_.attempt >= 0) controller_->take_over(plan_, now);
  // The keeper that ran the last controller may have told us how it left.
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    peers_[keeper].is_new_to_controller = false;
    if (peers_[keeper].standing) tell_controller(keeper, now);
  }
}

// Its orders and answers must not come to life if we take over again.
void Regrouping::yield_control() {
  if (!controller_) return;
  controller_.reset();
  for (Peer& peer : peers_) {
    peer.sent_away_until_ns = 0;
    peer.answer = {};
  }
}

void Regrouping::tell_controller(KeeperId keeper, Time now) {
  const bool is_own = keeper == self_;
  if (is_own) own_.account.written_at_ns = (now - Time{}).count();
  const Standing& standing = is_own ? own_ : peers_[keeper].standing.value();
  const bool knows_plan = standing.seed == plan_.seed;
  const std::optional<NodeId> machine = controller_->machine_of(keeper);
  if (machine &&
      (knows_plan ? !standing.has_accepted : standing.ticket != plan_.tickets[*machine])) {
    // We may have been cut off since it wrote that. It gets the plan, and will then answer.
    if (standing.attempt < plan_.attempt) return;
    // It has been started afresh, unless it is a double whose twin still runs.
    if (own_.sees_it_run && controller_->is_sound() && !standing.account.is_predecessor_gone)
      return;
    controller_->on_successor(keeper, now);
  } else if (!machine && peers_[keeper].is_new_to_controller) {
    controller_->on_successor(keeper, now);  // its seat may have been given up meanwhile
  }
  peers_[keeper].is_new_to_controller = false;
  const bool is_fresh = hears(keeper, now);
  const Time heard_at = is_own ? now : peers_[keeper].heard_at;
  // Until it has heard us, another controller can send it away.
  const bool follows_us = is_own || standing.reaches == self_;
  if (is_fresh) controller_->on_heard(keeper, follows_us ? heard_at : Time{}, now);
  Account account =
      knows_plan ? standing.account
                 : Account{.leave = standing.account.leave, .copies = standing.account.copies};
  // A drain waits until we can speak for the job, and a stop is not for us to grant.
  if (own_.may_run_elsewhere || account.wish.is_a_stop()) account.wish = {};
  controller_->on_account(keeper, account, heard_at);
  controller_->on_knocked(keeper, standing.knocked_round, standing.missed);
  if (!is_fresh || controller_->machine_of(keeper) || standing.phase != Standing::Phase::kWaiting)
    return;
  standing.card.empty() ? controller_->on_unready(keeper) : controller_->on_ready(keeper);
}

void Regrouping::repeat_missed_drains(Time now) {
  for (KeeperId keeper = 0; keeper < std::ssize(peers_) && !own_.may_run_elsewhere; ++keeper) {
    if (!peers_[keeper].is_owed_a_drain || host_of(keeper).empty()) continue;
    const std::optional<std::string> refusal = controller_->on_wish({1, host_of(keeper)}, now);
    peers_[keeper].is_owed_a_drain = !refusal;
    if (refusal && !refusal->empty()) say("cannot drain " + host_of(keeper) + ": " + *refusal);
  }
}

bool Regrouping::hears_enough_to_restart(Time now) const {
  std::int32_t staying = 0;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, now);
    staying += standing && standing->account.leave == Leave::kNone;
  }
  return staying >= config_.machines;
}

void Regrouping::run_controller(Time now) {
  if (!controller_) take_control(now);
  tell_controller(self_, now);
  if (own_.awaits_restart()) controller_->on_rumour(own_.outcome.failure(), failed_at_);
  if (job_began_at_ != kNever) controller_->start_clock(job_began_at_);
  if (own_.stop.by_user != 0) controller_->on_wish({}, now);
  repeat_missed_drains(now);
  if (own_.is_restart_free) controller_->make_restart_free();
  controller_->advance(now);
  own_.is_restart_free = controller_->is_restart_free();
  own_.spares_left = controller_->spares_left();
  // Each take-over begins the wait for the silent anew, and the others must not give up meanwhile.
  if (own_.awaits_restart() && controller_->is_running() && hears_enough_to_restart(now)) {
    own_.has_enough = true;
    waiting_since_ = now;
  }

  const Outcome& outcome = controller_->outcome();
  const News news = controller_->is_over()                             ? News::kJobsEnd
                    : plan_.attempt >= 0 && !controller_->is_running() ? News::kRestart
                    : outcome.kind == Outcome::Kind::kFailed           ? News::kFailure
                                                                       : News::kNone;
  if (news <= own_.news) return;
  own_.is_overruled = controller_->has_overruled();
  take_news(news, outcome, now);
  if (has_ranks_ && outcome.kind == Outcome::Kind::kFailed) port_.fail_attempt(outcome.failure());
}

void Regrouping::begin_attempt() {
  const Time now = last_awake_;
  Plan next{controller_->record(), port_.random_name(), {}, plan_.cards, plan_.first_card};
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper)
    next.cards[keeper] = card_of(keeper);
  if (next.attempt == 0) next.first_card = next.cards[0];
  for (const KeeperId keeper : next.roster)
    next.tickets.push_back(fresh_standing(keeper, now)->ticket);
  adopt(next, now);
}

std::optional<std::string> Regrouping::obstacle_to_drain(const std::vector<KeeperId>& named) {
  if (std::ranges::find_first_of(named, plan_.roster) == named.end()) return std::nullopt;
  const bool moves_rank_zero = std::ranges::count(named, plan_.roster.front()) > 0;
  for (KeeperId keeper = 0; keeper < std::ssize(peers_); ++keeper) {
    const Standing* standing = fresh_standing(keeper, last_awake_);
    if (!standing || std::ranges::count(named, keeper) > 0) continue;
    if (!standing->obstacle.empty()) return "the job could not be restarted: " + standing->obstacle;
    if (moves_rank_zero && std::ranges::count(plan_.roster, keeper) == 0 &&
        !port_.could_be_machine_zero(card_of(keeper)))
      return "rank 0 could not move, since the spare " + host_of(keeper) + " has another input";
  }
  return std::nullopt;
}

// A keeper shows none while it has ranks.
const std::string& Regrouping::card_of(KeeperId keeper) const {
  const Standing* standing = fresh_standing(keeper, last_awake_);
  return standing && !standing->card.empty() ? standing->card : plan_.cards[keeper];
}

void Regrouping::begin_round(const Survey& survey) {
  survey_ = survey;
  own_.round = survey.round();
  take_part_in(own_.round, targets_of(self_));
}

std::map<KeeperId, std::string> Regrouping::targets_of(KeeperId keeper) const {
  std::map<KeeperId, std::string> cards;
  for (const KeeperId target : survey_.targets_of(keeper)) cards[target] = card_of(target);
  return cards;
}

void Regrouping::give_notice(KeeperId keeper) {
  ++orders_given_;
  peers_[keeper].has_notice = true;
  if (keeper == self_ && has_ranks_) port_.take_notice();
}

void Regrouping::send_away(KeeperId keeper) {
  ++orders_given_;
  if (keeper == self_) return obey({}, true);
  const std::optional<Standing>& last = peers_[keeper].standing;
  peers_[keeper].sent_away_until_ns =
      (last ? last->stamp_ns : 0) + (kFresh - kPulseInterval).count();
}

void Regrouping::answer(KeeperId keeper, const WishAnswer& answer) {
  ++orders_given_;
  peers_[keeper].answer = answer;
  if (keeper == self_) take_answer(answer);
}

// Every keeper tells of an overruling itself.
void Regrouping::say(const std::string& line) {
  if (line != controller_->outcome().cause) port_.say(line);
}

}  // namespace sluice
