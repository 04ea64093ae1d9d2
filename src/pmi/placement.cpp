#include "pmi/placement.h"

#include <fmt/format.h>

#include <cstdio>
#include <map>

namespace sluice::pmi {
namespace {

// The world ranks on each host that has any, in the order of their first ranks.
std::vector<std::vector<RankId>> deal(std::string_view mapping, int ranks) {
  constexpr std::string_view kStart = "(vector";
  const std::string text(mapping);
  std::vector<std::vector<RankId>> hosts;
  std::map<std::int64_t, std::size_t> index_of;
  std::size_t position = kStart.size();
  for (RankId rank = 0; rank < ranks;) {
    int first = 0;
    int count = 0;
    int each = 0;
    int length = 0;
    if (!text.starts_with(kStart) ||
        std::sscanf(&text[position], ",(%9d,%9d,%9d)%n", &first, &count, &each, &length) != 3 ||
        length == 0 || count < 1 || each < 1) {
      throw std::runtime_error(fmt::format(
          "cannot tell from '{:.60}' where the launcher put the ranks; place them in blocks",
          mapping));
    }
    for (std::int64_t dealt = 0; dealt < std::int64_t{count} * each && rank < ranks; ++dealt) {
      const auto [entry, is_new] = index_of.try_emplace(first + dealt / each, hosts.size());
      if (is_new) hosts.emplace_back();
      hosts[entry->second].push_back(rank++);
    }
    position += length;
    if (mapping.substr(position) == ")") position = kStart.size();
  }
  return hosts;
}

}  // namespace

Placement::Placement(std::string_view mapping, int ranks) : ids(ranks) {
  std::vector<std::vector<RankId>> hosts = deal(mapping, ranks);
  // Machines of one size come together, which keeps the shape small.
  std::stable_sort(hosts.begin() + 1, hosts.end(),
                   [](const auto& one, const auto& other) { return one.size() > other.size(); });
  std::vector<std::int32_t> sizes;
  for (const std::vector<RankId>& host : hosts) {
    sizes.push_back(static_cast<std::int32_t>(host.size()));
    world_ranks.insert(world_ranks.end(), host.begin(), host.end());
  }
  for (RankId id = 0; id < ranks; ++id) ids[world_ranks[id]] = id;

  const std::optional<JobShape> found = JobShape::of(sizes);
  if (!found) {
    throw std::runtime_error(
        fmt::format("the machines have over {} different numbers of ranks; spread them more evenly",
                    JobShape::kMostBands - 1));
  }
  shape = *found;
}

}  // namespace sluice::pmi
