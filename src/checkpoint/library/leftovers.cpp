#include "checkpoint/library/leftovers.h"

#include <fmt/format.h>

#include "checkpoint/library/copies.h"
#include "checkpoint/store/draft.h"

namespace sluice::checkpoint {
namespace {

bool has_room_for_a_commit(const Job& job, std::span<const std::uint64_t> sizes) {
  std::uint64_t need = growth_by_copies(job, sizes);
  for (const RankId rank : job.layout.machines()[job.machine()].ranks) need += sizes[rank];
  need += need / 8;  // files grow
  return trouble_of([&] {
           job.local.expect_memory_for(need, job.share().of);
           refuse_filled_disk(job.local.path(), room_on_disk(job.local.path()), need);
         })
      .empty();
}

}  // namespace

void find_leftovers(Job& job, std::span<const Path> shelves) {
  const Stamp& newest = job.ledger.newest;
  job.leftovers.clear();
  job.team.do_together([&] {
    if (!job.is_first_on_machine()) return;
    for (const Path& path : shelves) {
      for (const Ledger& each : Shelf(path).ledgers().readable) {
        const Stamp& stamp = each.newest;
        if (stamp.lineage == newest.lineage
                ? stamp > newest
                : Shelf(path).has(MarkKind::kLeft, {stamp.lineage, each.run}))
          job.leftovers.emplace_back(path, each);
      }
    }
  });
  job.has_leftovers = job.team.any(!job.leftovers.empty());
}

void let_leftovers_give_way(Job& job) {
  if (!job.has_leftovers) return;
  const std::vector<std::uint64_t> sizes = sizes_of_newest(job);
  std::erase_if(job.leftovers, [](const auto& each) {
    return access((each.first / name_of(each.second.newest)).c_str(), F_OK) != 0;
  });
  std::string line;
  if (!job.leftovers.empty() && !has_room_for_a_commit(job, sizes)) {
    for (const auto& [shelf, ledger] : std::exchange(job.leftovers, {})) {
      remove_tree(shelf / name_of_ledger(ledger.epoch));
      remove_tree(shelf / name_of(ledger.newest));
      line = fmt::format(
          "what was left of checkpoint {} in {} is removed, since the next one needs "
          "its room",
          ledger.newest.number, shelf.native());
    }
  }
  if (line = job.team.first_trouble(line); !line.empty()) job.team.say(line);
  job.has_leftovers = job.team.any(!job.leftovers.empty());
}

}  // namespace sluice::checkpoint
