#include "protocol/job/copies.h"

#include <numeric>
#include <tuple>
#include <utility>

namespace sluice {

CopyMap::CopyMap(std::vector<Copies> reports) : reports_(std::move(reports)) {
  for (const Copies& each : reports_) {
    if (std::tie(each.epoch, each.name) > std::tie(latest_.epoch, latest_.name)) latest_ = each;
  }
  for (const Copies& each : reports_) {
    if (each.name.number != 0 && each.name.lineage == latest_.name.lineage)
      checkpoints_.push_back({each.epoch, each.name, each.ranks});
  }
  std::ranges::sort(checkpoints_, std::greater(),
                    [](const Copies& each) { return std::pair(each.name, each.epoch); });
  checkpoints_.erase(std::unique(checkpoints_.begin(), checkpoints_.end()), checkpoints_.end());
}

bool CopyMap::holds_any(KeeperId keeper) const {
  return reports_.at(keeper).are_of(latest_) && !reports_[keeper].pieces.empty();
}

std::vector<int> CopyMap::count_copies(const Copies& wanted,
                                       const std::vector<bool>& is_there) const {
  std::vector<int> counts(wanted.ranks);
  for (std::size_t keeper = 0; keeper < reports_.size(); ++keeper) {
    if (!is_there.at(keeper) || !reports_[keeper].are_of(wanted)) continue;
    for (const RankId rank : reports_[keeper].pieces) {
      if (rank < wanted.ranks) ++counts.at(rank);
    }
  }
  return counts;
}

bool CopyMap::can_do_without(const std::vector<KeeperId>& leavers,
                             const std::vector<bool>& stays) const {
  // The latest commit may have been cut short, so that a restore would need the one before.
  std::vector<bool> is_there = stays;
  for (const KeeperId keeper : leavers) is_there.at(keeper) = true;
  const auto whole = std::ranges::find_if(
      checkpoints_, [&](const Copies& each) { return is_whole_on(each, is_there); });
  if (whole != checkpoints_.end() && !is_whole_on(latest_, is_there) && !is_whole_on(*whole, stays))
    return false;
  const std::vector<int> counts = count_copies(latest_, stays);
  const auto is_only_here = [&](RankId rank) { return rank < latest_.ranks && counts[rank] == 0; };
  return std::ranges::none_of(leavers, [&](KeeperId keeper) {
    return holds_any(keeper) && std::ranges::any_of(reports_[keeper].pieces, is_only_here);
  });
}

bool CopyMap::is_whole_on(const Copies& wanted, const std::vector<bool>& is_there) const {
  return std::ranges::count(count_copies(wanted, is_there), 0) == 0;
}

bool CopyMap::is_whole_on(const std::vector<bool>& is_there) const {
  return latest_.name.number == 0 || is_whole_on(latest_, is_there);
}

// A keeper tells only of its newest commit. If that was cut short, it has the one before it too.
void CopyMap::seat_all_with_pieces(std::vector<KeeperId>& roster,
                                   const std::vector<bool>& is_fit) const {
  const auto has_pieces = [this](KeeperId keeper) {
    return reports_[keeper].name.lineage == latest_.name.lineage &&
           !reports_[keeper].pieces.empty();
  };
  for (KeeperId keeper = 0; keeper < std::ssize(reports_); ++keeper) {
    if (!is_fit[keeper] || !has_pieces(keeper) || std::ranges::count(roster, keeper) > 0) continue;
    if (const auto seat = std::ranges::find_if_not(roster, has_pieces); seat != roster.end())
      *seat = keeper;
  }
}

void CopyMap::seat_holders(std::vector<KeeperId>& roster, const std::vector<KeeperId>& before,
                           const std::vector<bool>& is_fit) const {
  const auto wanted = std::ranges::find_if(
      checkpoints_, [&](const Copies& each) { return is_whole_on(each, is_fit); });
  if (wanted == checkpoints_.end()) return seat_all_with_pieces(roster, is_fit);
  std::vector<bool> is_seated(reports_.size());
  for (const KeeperId keeper : roster) is_seated[keeper] = true;
  std::vector<int> counts = count_copies(*wanted, is_seated);
  std::ptrdiff_t lacking = std::ranges::count(counts, 0);
  const auto add = [&](KeeperId keeper, int change) {
    if (!reports_[keeper].are_of(*wanted)) return;
    for (const RankId rank : reports_[keeper].pieces) {
      if (rank >= wanted->ranks) continue;
      lacking -= counts[rank] == 0;
      counts[rank] += change;
      lacking += counts[rank] == 0;
    }
  };
  // Seats that hold nothing go first, so that the pieces keep their second copies.
  std::vector<NodeId> seats(roster.size());
  std::iota(seats.begin(), seats.end(), 0);
  std::ranges::stable_sort(seats, {}, [&](NodeId seat) {
    const Copies& there = reports_[roster[seat]];
    return std::pair(roster[seat] == before[seat], there.are_of(*wanted) && !there.pieces.empty());
  });
  const auto try_to_seat = [&](KeeperId keeper) {
    const std::ptrdiff_t lacked = lacking;
    add(keeper, 1);
    for (auto seat = seats.begin(); lacking < lacked && seat != seats.end(); ++seat) {
      add(roster[*seat], -1);
      if (lacking < lacked) {
        is_seated[std::exchange(roster[*seat], keeper)] = false;
        is_seated[keeper] = true;
        return true;
      }
      add(roster[*seat], 1);
    }
    add(keeper, -1);
    return false;
  };
  for (bool has_gained = true; lacking > 0 && std::exchange(has_gained, false);) {
    for (KeeperId keeper = 0; keeper < std::ssize(reports_); ++keeper) {
      if (is_fit[keeper] && !is_seated[keeper]) has_gained |= try_to_seat(keeper);
    }
  }
}

}  // namespace sluice
