#include "protocol/job/survey.h"

#include <numeric>

namespace sluice {
namespace {

constexpr Duration kTimeToAnswer = 2 * Survey::kTimeToKnock;
constexpr Duration kLifeOfARound = 2 * kTimeToAnswer;

// Whether a spare could take the place of a machine that is still there.
bool is_worth_it(const Survey::Candidates& all) {
  return all.failure.blame.kind == Blame::Kind::kMachine &&
         std::ranges::count(all.is_available, true) > std::ssize(all.roster);
}

KeeperId accused_in(const Survey::Candidates& all) {
  return all.roster.at(all.failure.blame.machine);
}

KeeperId accuser_in(const Survey::Candidates& all) {
  return all.failure.is_blame_certain() ? accused_in(all) : all.roster.at(all.failure.declared_by);
}

}  // namespace

std::vector<KeeperId> Survey::targets_of(KeeperId keeper) const {
  return round_ == 0 ? std::vector<KeeperId>() : knockers_.at(keeper).targets;
}

void Survey::on_knocked(KeeperId keeper, std::int64_t round, const std::vector<KeeperId>& missed) {
  if (round != 0 && round == round_) knockers_.at(keeper).missed = missed;
}

// Steps of 1, 2, 4 and so on round a ring keep the rest connected, whichever racks are missing.
void Survey::begin_round(const Candidates& candidates, Time now) {
  std::vector<KeeperId> ring;
  for (KeeperId id = 0; id < std::ssize(candidates.is_available); ++id) {
    if (candidates.is_available[id]) ring.push_back(id);
  }
  knockers_.assign(candidates.is_available.size(), {});
  for (std::size_t place = 0; place < ring.size(); ++place) {
    knockers_[ring[place]].is_asked = true;
    for (std::size_t step = 1; step < ring.size() && candidates.roster.size() > 1; step *= 2)
      knockers_[ring[place]].targets.push_back(ring[(place + step) % ring.size()]);
  }
  const KeeperId accuser = accuser_in(candidates);
  const KeeperId accused = accused_in(candidates);
  if (accuser != accused && candidates.is_available[accuser] && candidates.is_available[accused])
    knockers_[accuser].targets.push_back(accused);
  round_ = (now - Time{}).count() + 1;  // so that of another controller has another number
  round_began_ = now;
  first_round_began_ = std::min(first_round_began_, now);
}

bool Survey::has_missed(KeeperId keeper, KeeperId target) const {
  const std::optional<std::vector<KeeperId>>& missed = knockers_[keeper].missed;
  return missed && std::ranges::count(*missed, target) > 0;
}

std::vector<bool> Survey::find_cut_off() const {
  const auto count = static_cast<KeeperId>(knockers_.size());
  std::vector<KeeperId> side(count);
  std::iota(side.begin(), side.end(), 0);
  const auto side_of = [&side](KeeperId id) {
    while (side[id] != id) id = side[id] = side[side[id]];
    return id;
  };
  std::vector<KeeperId> witnesses;
  for (KeeperId id = 0; id < count; ++id) {
    if (!knockers_[id].missed) continue;
    witnesses.push_back(id);
    for (const KeeperId target : knockers_[id].targets) {
      if (!has_missed(id, target)) side[side_of(id)] = side_of(target);
    }
  }
  std::vector<std::size_t> sizes(count);
  for (const KeeperId id : witnesses) ++sizes[side_of(id)];
  const auto largest = std::ranges::max_element(sizes);
  std::vector<bool> is_cut_off(count);
  for (const KeeperId id : witnesses) is_cut_off[id] = side_of(id) != largest - sizes.begin();
  return is_cut_off;
}

std::optional<Survey::Seats> Survey::seat(const Candidates& all, Time now) {
  const auto by_blame = next_roster(all.roster, all.is_available, all.losses, all.suspect);
  if (!by_blame) return std::nullopt;
  if (!is_worth_it(all)) return Seats{*by_blame, all.is_available};
  if (round_ == 0 || now - round_began_ > kLifeOfARound) begin_round(all, now);
  const auto is_awaited = [](const Knocker& each) { return each.is_asked && !each.missed; };
  if (now - round_began_ < kTimeToAnswer && std::ranges::any_of(knockers_, is_awaited))
    return std::nullopt;

  std::vector<bool> is_cut_off =
      all.roster.size() > 1 ? find_cut_off() : std::vector<bool>(knockers_.size());
  // One that is heard and does not answer would not hear its orders either.
  for (std::size_t id = 0; id < knockers_.size(); ++id) {
    if (is_awaited(knockers_[id])) is_cut_off[id] = true;
  }
  const KeeperId accuser = accuser_in(all);
  const KeeperId accused = accused_in(all);
  // An accuser that has reached nobody was cut off itself, even if that has healed since.
  const auto is_reached = [&](KeeperId target) { return !has_missed(accuser, target); };
  if (!is_cut_off[accuser] && !is_cut_off[accused] && has_missed(accuser, accused))
    is_cut_off[std::ranges::any_of(knockers_[accuser].targets, is_reached) ? accused : accuser] =
        true;
  // A short fault must not cost a machine its place, and with that its local files. One that has
  // failed the attempt is known to be long.
  const bool explains_failure = is_cut_off[accuser] || is_cut_off[accused];
  if (!explains_failure && round_began_ - first_round_began_ < kDefaultSilenceLimit &&
      std::ranges::any_of(all.roster, [&](KeeperId id) { return is_cut_off[id]; })) {
    begin_round(all, now);
    return std::nullopt;
  }
  std::vector<bool> is_fit = all.is_available;
  for (std::size_t id = 0; id < is_fit.size(); ++id) is_fit[id] = is_fit[id] && !is_cut_off[id];
  const bool is_blame_refuted = is_cut_off[accuser] && is_fit[accused];
  const auto by_evidence =
      next_roster(all.roster, is_fit, all.losses, is_blame_refuted ? std::nullopt : all.suspect);
  // With too few, the hope is that the fault heals, or that a firewall has stopped only the knocks.
  return by_evidence ? Seats{*by_evidence, is_fit, is_blame_refuted}
                     : Seats{*by_blame, all.is_available};
}

}  // namespace sluice
