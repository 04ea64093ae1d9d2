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

// It takes no lock, since a launcher may run many of us on one machine.
void refuse_if_in_use(const Shelf& shelf) {
  if (shelf.is_locked())
    throw launch::LaunchError(fmt::format("a running job uses {}", shelf.path().native()));
}

void mark_as_finished(const Shelf& shared) {
  refuse_if_in_use(shared);
  const std::vector<Ledger> ledgers = shared.ledgers().readable;
  if (ledgers.empty()) return;
  const Ledger& last = *std::ranges::max_element(ledgers, &Ledger::is_behind);
  shared.put(MarkKind::kFinished, {last.newest.lineage, last.epoch});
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
  for (const Path& shelf : shelves) refuse_if_in_use(Shelf(shelf));
  if (const Path shared = variable("SLUICE_CHECKPOINT_SHARED"); !shared.empty()) {
    Chore(shared, patience_for(1)).run([there = shared / folder.filename()] {
      mark_as_finished(Shelf(there, Sync::kYes));
    });
  }
  for (const Path& shelf : shelves) {
    try {
      for (const Ledger& each : Shelf(shelf).ledgers().readable)
        Shelf(folder).remember_fresh_start(each.fresh_since);
    } catch (const std::system_error&) {
      // Another of us has just removed it.
    }
    Shelf(shelf).remove();
  }
}

}  // namespace sluice::cli
