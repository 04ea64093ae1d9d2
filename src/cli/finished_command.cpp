// `sluice finished`: does on this machine what `sluice run` does after an exit code of 0.

#include <cstdlib>

#include "checkpoint/store/chore.h"
#include "checkpoint/store/shelf.h"
#include "cli/subcommand.h"

namespace sluice::cli {
namespace {

using namespace checkpoint;

std::string variable(const char* name, const char* otherwise = "") {
  const char* const value = std::getenv(name);
  return value && *value ? value : otherwise;
}

// The last ledger there, unless another of us has just removed it. We take no lock, since a
// launcher may run many of us on one machine.
std::optional<Ledger> last_ledger_of(const Shelf& shelf) {
  if (shelf.is_locked())
    throw launch::LaunchError(fmt::format("a running job uses {}", shelf.path().native()));
  const std::vector<Ledger> ledgers = shelf.ledgers().readable;
  if (ledgers.empty()) return std::nullopt;
  return *std::ranges::max_element(ledgers, &Ledger::is_behind);
}

}  // namespace

void declare_finished(const std::vector<std::string>& arguments) {
  std::string job = variable("SLUICE_CHECKPOINT_NAME");
  CLI::App app(
      "Says that a job under another launcher has succeeded, and removes its checkpoints from "
      "this machine. Run it on each, with the job's SLUICE_CHECKPOINT_ settings",
      "sluice finished");
  app.add_option("JOB", job, "Its folder, or its name; by default SLUICE_CHECKPOINT_NAME");
  if (!parse_arguments(app, arguments)) return;
  if (job.empty()) launch::refuse_usage("name the job or its folder; see sluice finished --help");

  Path folder = (Path(job) / "").parent_path();
  if (!folder.filename().native().starts_with("sluice-checkpoints-"))
    folder = folder_of(variable("SLUICE_CHECKPOINT_LOCAL", "/dev/shm"), number_of_name(job));
  const std::vector<Path> shelves = shelves_beside(folder / "");
  std::optional<Ledger> last;
  for (const Path& shelf : shelves) {
    const std::optional<Ledger> each = last_ledger_of(Shelf(shelf));
    if (each && (!last || last->is_behind(*each))) last = each;
  }
  if (!last || !last->newest.is_checkpoint()) return;
  const Mark mark{last->newest.lineage, last->epoch};
  const auto has_any = [&](MarkKind kind) {
    return std::ranges::any_of(shelves, [&](const Path& at) { return Shelf(at).has(kind, mark); });
  };
  const bool has_strays = has_any(MarkKind::kStrays);
  if (!has_any(MarkKind::kEnded)) {
    if (std::ranges::none_of(
            shelves, [&](const Path& at) { return exists(at / name_of_ledger(last->epoch)); }))
      return;
    throw launch::LaunchError(
        fmt::format("the job had a signal or did not succeed, so checkpoint {} stays in {}",
                    last->newest.number, folder.native()));
  }
  if (const Path shared = variable("SLUICE_CHECKPOINT_SHARED"); !shared.empty()) {
    Chore(shared, patience_for(1)).run([there = shared / folder.filename(), mark] {
      Shelf(there, Sync::kYes).put(MarkKind::kFinished, mark);
    });
  }
  if (has_strays) {
    Shelf(folder).put(MarkKind::kFinished, mark);
    Shelf(folder).remember_fresh_start(last->fresh_since);
  }
  for (const Path& shelf : shelves) Shelf(shelf).remove_finished(mark.lineage);
}

}  // namespace sluice::cli
