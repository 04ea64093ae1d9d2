#include "protocol/job/roster.h"

#include <algorithm>

namespace sluice {

std::optional<std::vector<KeeperId>> next_roster(std::vector<KeeperId> roster,
                                                 const std::vector<bool>& is_available,
                                                 const std::vector<Loss>& losses,
                                                 std::optional<NodeId> suspect) {
  std::vector<bool> is_spare = is_available;
  for (const KeeperId id : roster) is_spare[id] = false;
  std::vector<KeeperId> spares;
  for (KeeperId id = 0; id < std::ssize(is_spare); ++id) {
    if (is_spare[id]) spares.push_back(id);
  }
  const auto once_lost = std::stable_partition(
      spares.begin(), spares.end(), [&](KeeperId id) { return !was_ever_lost(id, losses); });
  const bool is_suspect_here = suspect && is_available[roster.at(*suspect)];
  auto next = spares.begin();
  for (KeeperId& id : roster) {
    if (is_available[id]) continue;
    if (next == spares.end()) return std::nullopt;
    id = *next++;
  }
  if (is_suspect_here && next < once_lost) roster[*suspect] = *next;
  return roster;
}

}  // namespace sluice
