#include "checkpoint/library/job.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace sluice::checkpoint {
namespace {

std::optional<os::Mapping> map_desk() try {
  os::Mapping page = os::Mapping::segment(number_in(variable(kDeskVariable)).value_or(-1));
  const bool is_desk = page.bytes().size() >= sizeof(Desk) &&
                       reinterpret_cast<Desk*>(page.bytes().data())->layout == Desk::kThisLayout;
  return is_desk ? std::optional(std::move(page)) : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace

void refuse_second_run(const Shelf& locked) {
  throw std::runtime_error(
      fmt::format("another run of this command is using {}; wait for it, or "
                  "give each its own SLUICE_CHECKPOINT_NAME",
                  locked.path().native()));
}

Job::Job(const Team& team)
    : desks_page_(map_desk()),
      first_on_machine_(team.first_rank_on_this_machine()),
      team(team),
      desk(desks_page_ ? reinterpret_cast<Desk*>(desks_page_->bytes().data()) : nullptr),
      settings(Settings::read(team)),
      layout(find_layout()),
      id(agree_on_job()),
      local(open_own_shelf()) {}

Layout Job::find_layout() const {
  struct Member {
    RankId first_on_machine;
    std::int32_t position;
    std::uint64_t rack;
  };
  const auto members =
      team.gather<Member>({{first_on_machine_, desk ? desk->position : -1, settings.rack}});
  std::vector<Machine> machines;
  std::map<RankId, std::int32_t> numbers;
  for (RankId rank = 0; const Member& member : members) {
    const auto [at, is_new] = numbers.try_emplace(member.first_on_machine, machines.size());
    if (is_new) {
      machines.push_back(
          {.position = member.position < 0 ? at->second : member.position, .rack = member.rack});
    }
    machines[at->second].ranks.push_back(rank++);
  }
  return Layout(std::move(machines));
}

// A wrapper may give each attempt other arguments, but it is still the same job.
std::uint64_t Job::agree_on_job() const {
  std::vector<std::uint64_t> remembered;
  if (is_first_on_machine() && desk && desk->job != 0) remembered.push_back(desk->job);
  remembered = team.gather(remembered);
  const std::uint64_t job = remembered.empty() ? settings.job : remembered.front();
  if (is_first_on_machine() && desk) desk->job = job;
  return job;
}

Shelf Job::open_own_shelf() const {
  Shelf shelf("");
  team.do_together([&] {
    shelf = Shelf(
        shelf_of_machine(private_folder(settings.local, id), layout.machines()[machine()].position),
        Sync::kYes);
    if (std::max(shelf.path().native().size(), folder_of(settings.shared, id).native().size()) >=
        sizeof(Desk::shelf))
      throw std::runtime_error("SLUICE_CHECKPOINT_LOCAL or SLUICE_CHECKPOINT_SHARED is too long");
    if (!is_first_on_machine()) return;
    make_folder(shelf.path());
    if (!shelf.lock()) refuse_second_run(shelf);
    if (desk) shelf.path().native().copy(desk->shelf.data(), desk->shelf.size() - 1);
  });
  return shelf;
}

Share Job::share() const {
  const std::vector<RankId>& here = layout.machines()[machine()].ranks;
  return {static_cast<int>(std::ranges::find(here, team.rank()) - here.begin()),
          static_cast<int>(here.size())};
}

void Job::draft(const Ledger& next) const {
  if (is_first_on_machine()) local.draft(next);
}

void Job::publish(const Ledger& next) {
  ledger = next;
  if (!is_first_on_machine()) return;
  if (desk) {
    desk->note(next);
    desk->work = Desk::Work::kRunning;
  }
  local.publish(next);
}

}  // namespace sluice::checkpoint
