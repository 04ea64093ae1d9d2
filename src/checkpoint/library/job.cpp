#include "checkpoint/library/job.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "checkpoint/rules/choice.h"
#include "checkpoint/store/chore.h"
#include "os/kept_descriptor.h"
#include "os/mapping.h"

namespace sluice::checkpoint {
namespace {

int desks_descriptor = -1;
Desk* inherited_desk = nullptr;

// Before the program can close descriptors that it did not open.
[[gnu::constructor]] void map_desk() {
  trouble_of([] {
    desks_descriptor = static_cast<int>(number_in(variable(kDeskVariable)).value_or(-1));
    if (!os::is_marked_as_ours(desks_descriptor)) return;
    static const auto* const page = new os::Mapping(os::Mapping::shared(desks_descriptor));
    auto* const desk = reinterpret_cast<Desk*>(page->bytes().data());
    if (page->bytes().size() >= sizeof(Desk) && desk->layout == Desk::kThisLayout)
      inherited_desk = desk;
  });
}

// See kDeskVariable. Another MPI library knows nothing of that.
Desk* own_desk() {
  const bool is_unclaimed =
      os::is_marked_as_ours(desks_descriptor) && fcntl(desks_descriptor, F_GETFD) == 0;
  return is_unclaimed && variable("SLUICE_LIBRARY") != "system" ? nullptr : inherited_desk;
}

bool has_noted_a_commit(const Desk* desk) {
  return desk && desk->ledger().value_or(Ledger{}).newest.is_checkpoint();
}

// Whether a run of this job has left a checkpoint there, or one of format 1 may have.
bool has_checkpoint_of(std::uint64_t job, const Path& folder) {
  std::vector<Path> shelves = shelves_beside(folder / "");
  shelves.push_back(folder);
  const std::vector<Mark> finished = Shelf(folder).awaits_an_exit()
                                         ? std::vector<Mark>{}
                                         : Shelf(folder).marks(MarkKind::kFinished);
  return std::ranges::any_of(shelves, [&](const Path& shelf) {
    return std::ranges::any_of(Shelf(shelf).ledgers().readable, [&](const Ledger& each) {
      return each.newest.is_checkpoint() && (each.job == job || each.job == 0) &&
             !has_finished(each.newest.lineage, each.epoch, finished);
    });
  });
}

}  // namespace

void refuse_second_run(const Shelf& locked) {
  throw std::runtime_error(
      fmt::format("another run of this command is using {}; wait for it, or "
                  "give each its own SLUICE_CHECKPOINT_NAME",
                  locked.path().native()));
}

Job::Job(const Team& team)
    : first_on_machine_(team.first_rank_on_this_machine()),
      team(team),
      desk(own_desk()),
      is_under_sluice_run(team.any(desk != nullptr)),
      settings(Settings::read(team)),
      identity(Identity::find(team, is_under_sluice_run, is_first_on_machine())),
      layout(find_layout()),
      id(agree_on_job()),
      seat{.number = team.broadcast(draw_number())},
      local(open_own_shelf()),
      inputs(team, identity, is_under_sluice_run, machine(), team.any(has_noted_a_commit(desk))) {}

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
  if (remembered.empty())
    remembered.push_back(has_folder_of_format_1() ? identity.job_in_format_1 : identity.job);
  const std::uint64_t job = remembered.front();
  if (is_first_on_machine() && desk) desk->job = job;
  return job;
}

bool Job::has_folder_of_format_1() const {
  if (identity.job == identity.job_in_format_1) return false;
  bool has_it = false;
  const auto look_in = [&](const Path& parent) {
    const Path folder = folder_of(parent, identity.job_in_format_1);
    trouble_of([&] {  // the restore tells of a folder that is out of order
      has_it |= Chore(parent, patience_for(team.size())).run([folder, job = identity.job] {
        return has_checkpoint_of(job, folder);
      });
    });
  };
  if (is_first_on_machine()) look_in(settings.local);
  if (team.rank() == 0 && !settings.shared.empty()) look_in(settings.shared);
  return team.any(has_it);
}

Shelf Job::open_own_shelf() const {
  Shelf shelf(
      shelf_of_machine(folder_of(settings.local, id), layout.machines()[machine()].position),
      Sync::kYes);
  team.do_together([&] {
    if (std::max(shelf.path().native().size(), folder_of(settings.shared, id).native().size()) >=
        sizeof(Desk::shelf))
      throw std::runtime_error("SLUICE_CHECKPOINT_LOCAL or SLUICE_CHECKPOINT_SHARED is too long");
    if (!is_first_on_machine()) return;
    private_folder(settings.local, id);
    make_folder(shelf.path());
    if (!shelf.lock()) refuse_second_run(shelf);
    shelf.remove_marks(MarkKind::kSeat, [](const Mark&) { return true; });
    shelf.put(MarkKind::kSeat, seat);
    if (desk) shelf.path().native().copy(desk->shelf.data(), desk->shelf.size() - 1);
  });
  team.do_together([&] {  // a restore looks only where the first rank does
    if (shelf.has(MarkKind::kSeat, seat)) return;
    throw std::runtime_error(
        fmt::format("{} is not the folder of rank {}, which is on the same machine; give all ranks "
                    "of a machine the same SLUICE_CHECKPOINT_LOCAL",
                    settings.local.native(), first_on_machine_));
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
