#include "launch/machine/own_copies.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>

#include "checkpoint/store/checksum.h"
#include "checkpoint/store/shelf.h"
#include "launch/checkpoint_desk.h"
#include "os/clock.h"
#include "protocol/job/lease.h"

namespace sluice::launch {
namespace {

using checkpoint::Ledger;
using checkpoint::Path;
using checkpoint::Shelf;

// As the ranks get it, unless a wrapper sets it.
std::string ranks_variable(const RunOptions& options, const std::string& name) {
  const char* const own = std::getenv(name.c_str());
  std::string value = own ? own : "";
  for (const auto* list :
       {&options.inherited, &options.environment, &options.applications.at(0).environment}) {
    for (const std::string& each : *list) {
      if (each.starts_with(name + "=")) value = each.substr(name.size() + 1);
    }
  }
  return value;
}

Path folder_of_ranks(const RunOptions& options) {
  std::error_code has_gone;
  return options.directory.empty() ? std::filesystem::current_path(has_gone)
                                   : Path(options.resolved_directory);
}

// It decides only who gets a seat. Whether a checkpoint is this job's is the library's to say.
std::string label_of(const RunOptions& options) {
  std::string words = ranks_variable(options, "SLUICE_CHECKPOINT_NAME");
  if (words.empty()) {
    const std::string launch = ranks_variable(options, checkpoint::kLaunchVariable);
    words = launch.substr(0, launch.find(':')) + folder_of_ranks(options).native();
    for (const char* name : {"SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "LSB_JOBINDEX"})
      (words += '\0') += ranks_variable(options, name);
  }
  return fmt::format("launch-{:016x}", checkpoint::digest_of(words)[0]);
}

Copies nothing_of(const Ledger& ledger) {
  const checkpoint::Stamp& stamp = ledger.newest;
  return {ledger.epoch, {stamp.epoch, stamp.number, stamp.lineage}, ledger.ranks};
}

void add_pieces(const Shelf& shelf, const Ledger& ledger, Copies& copies) try {
  std::set<RankId> all(copies.pieces.begin(), copies.pieces.end());
  for (const checkpoint::PieceName& piece : shelf.whole_pieces(ledger.newest)) {
    if (piece.rank >= 0) all.insert(piece.rank);
  }
  copies.pieces.assign(all.begin(), all.end());
} catch (const std::runtime_error&) {
  // What cannot be listed cannot be restored.
}

bool is_own_folder(const Path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid();
}

}  // namespace

OwnCopies::OwnCopies(const RunOptions& options, KeeperId keeper) : label_(label_of(options)) {
  if (options.restarts > 0) find_labelled_shelves(options, keeper);
}

void OwnCopies::find_labelled_shelves(const RunOptions& options, KeeperId keeper) try {
  const std::string local = ranks_variable(options, "SLUICE_CHECKPOINT_LOCAL");
  const Path parent = folder_of_ranks(options) / (local.empty() ? "/dev/shm" : local);
  std::vector<Shelf> shelves;
  std::optional<Ledger> highest;
  for (const std::string& name : checkpoint::names_in(parent)) {
    if (!name.starts_with("sluice-checkpoints-") || !is_own_folder(parent / name)) continue;
    const Path own = checkpoint::shelf_of_machine(parent / name, keeper);
    // Local nodes play separate hosts. A real one may have had another place in the list.
    std::vector<Path> paths;
    if (!options.has_local_nodes()) paths = checkpoint::shelves_beside(own);
    paths.push_back(own);
    for (const Path& path : paths) {
      if (access((path / label_).c_str(), F_OK) != 0) continue;
      for (const Ledger& each : shelves.emplace_back(path).ledgers().readable) {
        if (!highest || highest->is_behind(each)) highest = each;
      }
    }
  }
  if (!highest) return;
  found_ = nothing_of(*highest);
  for (const Shelf& shelf : shelves) add_pieces(shelf, *highest, found_);
} catch (const std::runtime_error&) {
  // The restore tells of a folder that is out of order.
}

bool OwnCopies::glance() {
  if (os::now() < next_glance_) return false;
  next_glance_ = os::now() + kPulseInterval / 2;
  Copies before = found_;
  look();
  if (before.name.number != 0) before.name.number = found_.name.number;
  return before != found_;
}

void OwnCopies::look() {
  const checkpoint::Desk* const desk = checkpoint_desk();
  const std::uint32_t notes = desk ? desk->notes.load() : 0;
  if (notes == 0) return;
  const Ledger ledger = desk->ledger().value();
  const Shelf shelf(
      std::string(desk->shelf.data(), strnlen(desk->shelf.data(), desk->shelf.size())));
  Copies copies = nothing_of(ledger);
  add_pieces(shelf, ledger, copies);
  if (desk->notes != notes) return;  // the next commit may have removed some
  found_ = desk->shares_every_commit ? Copies{ledger.epoch} : std::move(copies);
  const os::FileDescriptor label(
      open((shelf.path() / label_).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
}

}  // namespace sluice::launch
