#include "checkpoint/rules/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <tuple>

namespace sluice::checkpoint {
namespace {

std::vector<NodeId> halfway_round(const std::vector<NodeId>& order) {
  std::vector<NodeId> partners(order.size());
  for (std::size_t at = 0; at < order.size(); ++at)
    partners[order[at]] = order[(at + order.size() / 2) % order.size()];
  return partners;
}

}  // namespace

Layout::Layout(std::vector<Machine> machines) : machines_(std::move(machines)) {
  for (const Machine& machine : machines_)
    machine_of_.resize(machine_of_.size() + machine.ranks.size());
  for (std::size_t number = 0; number < machines_.size(); ++number) {
    for (const RankId rank : machines_[number].ranks) machine_of_.at(rank) = number;
  }
  by_position_.resize(machines_.size());
  std::iota(by_position_.begin(), by_position_.end(), 0);
  std::ranges::stable_sort(by_position_, {}, [&](NodeId each) { return machines_[each].position; });
  places_.resize(machines_.size());
  for (int place = 0; const NodeId each : by_position_) places_[each] = place++;
}

// Less is better. A quarter of the job is far enough.
std::pair<int, int> Layout::risk_of(const std::vector<NodeId>& partners) const {
  int in_one_rack = 0;
  int least = std::min<int>(machines_.size() / 2, std::max<int>(2, machines_.size() / 4));
  for (std::size_t at = 0; at < machines_.size(); ++at) {
    const Machine& partner = machines_[partners[at]];
    in_one_rack += machines_[at].rack == partner.rack;
    least = std::min(least, distance(at, partners[at]));
  }
  return {in_one_rack, -least};
}

// Going by ranks, a spare takes over the copies of the machine that it replaces, and no others
// move. But it may stand beside its partner, and then we go by where the machines are.
std::vector<NodeId> Layout::partners() const {
  std::vector<NodeId> order(machines_.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<NodeId> by_ranks = halfway_round(order);

  order = by_position_;
  std::map<std::uint64_t, std::size_t> racks;
  for (const NodeId each : order) racks.try_emplace(machines_[each].rack, racks.size());
  std::ranges::stable_sort(order, {}, [&](NodeId each) { return racks[machines_[each].rack]; });
  std::vector<NodeId> by_place = halfway_round(order);
  return risk_of(by_place) < risk_of(by_ranks) ? by_place : by_ranks;
}

std::vector<RankId> Layout::holders_on(const std::vector<NodeId>& partners) const {
  if (machines_.size() < 2) return {};
  std::vector<RankId> holders(ranks());
  std::vector<std::size_t> held(machines_.size());
  for (RankId rank = 0; rank < ranks(); ++rank) {
    const NodeId partner = partners[machine_of(rank)];
    const std::vector<RankId>& there = machines_[partner].ranks;
    holders[rank] = there[held[partner]++ % there.size()];
  }
  return holders;
}

std::vector<RankId> Layout::holders() const { return holders_on(partners()); }

std::vector<RankId> Layout::holders_across_racks() const {
  // A commit takes as long as its busiest holder does.
  constexpr int kMostMachinesHeld = 4;
  std::vector<NodeId> chosen = partners();
  std::vector<int> load(machines_.size(), 1);
  for (NodeId owner = 0; owner < std::ssize(machines_); ++owner) {
    const auto drawbacks = [&](NodeId other) {
      return std::pair(machines_[other].rack == machines_[owner].rack, load[other]);
    };
    if (!drawbacks(chosen[owner]).first) continue;
    const NodeId best = *std::ranges::min_element(by_position_, {}, drawbacks);
    if (drawbacks(best).first || load[best] == kMostMachinesHeld) continue;
    --load[chosen[owner]];
    ++load[chosen[owner] = best];
  }
  return holders_on(chosen);
}

bool Layout::has_unequal_loads(std::span<const RankId> holders) const {
  std::vector<bool> holds_any(machines_.size());
  for (const RankId holder : holders) holds_any[machine_of(holder)] = true;
  return !holders.empty() && std::ranges::count(holds_any, false) != 0;
}

// The pieces are spread over all machines that stay, so that none needs much more room or time.
Layout::Moves Layout::moves_off(std::span<const NodeId> leaving,
                                std::span<const RankId> holders) const {
  std::vector<NodeId> staying = by_position_;
  std::erase_if(staying, [&](NodeId each) { return std::ranges::count(leaving, each) != 0; });
  std::vector<bool> stays(machines_.size());
  for (const NodeId each : staying) stays[each] = true;
  std::vector<std::size_t> load(machines_.size());
  for (const RankId holder : holders) ++load[machine_of(holder)];

  const auto holder_away_from = [&](NodeId twin) {
    const auto best = std::ranges::min_element(staying, {}, [&](NodeId other) {
      return std::tuple(other == twin, stays[twin] && machines_[other].rack == machines_[twin].rack,
                        load[other], -distance(twin, other));
    });
    if (best == staying.end() || *best == twin) return kNoHolder;
    const std::vector<RankId>& there = machines_[*best].ranks;
    return there[load[*best]++ % there.size()];
  };

  Moves moves{std::vector(holders.size(), kNoHolder), std::vector(holders.size(), kNoHolder)};
  for (RankId rank = 0; rank < std::ssize(holders); ++rank) {
    if (!stays[machine_of(rank)] && !stays[machine_of(holders[rank])])
      moves.only_copies[rank] = holder_away_from(machine_of(rank));
  }
  for (RankId rank = 0; rank < std::ssize(holders); ++rank) {
    std::vector<RankId> left{rank, holders[rank], moves.only_copies[rank]};
    std::erase_if(left, [&](RankId each) { return each == kNoHolder || !stays[machine_of(each)]; });
    if (left.size() == 1) moves.second_copies[rank] = holder_away_from(machine_of(left[0]));
  }
  return moves;
}

std::optional<RankId> Layout::rank_with_both_in_one_rack(std::span<const RankId> holders) const {
  const auto rack_of = [&](RankId rank) { return machines_[machine_of(rank)].rack; };
  if (std::ranges::count(machines_, rack_of(0), &Machine::rack) == std::ssize(machines_))
    return std::nullopt;
  for (RankId rank = 0; rank < std::ssize(holders); ++rank) {
    if (rack_of(rank) == rack_of(holders[rank])) return rank;
  }
  return std::nullopt;
}

}  // namespace sluice::checkpoint
