#include "checkpoint/library/sharing.h"

#include <fmt/format.h>

#include <algorithm>

#include "os/clock.h"

namespace sluice::checkpoint {
namespace {

// Where a mount is missing, the path may lead to a folder on this machine's own disk.
void expect_ledger_in(const Path& folder, std::uint64_t epoch) {
  const Path ledger = folder / name_of_ledger(epoch);
  if (access(ledger.c_str(), F_OK) == 0) return;
  if (errno != ENOENT) check_call(-1, "read", ledger);
  throw std::runtime_error(
      fmt::format("{} is not the folder that rank 0 has written to; is it mounted on all machines?",
                  folder.native()));
}

}  // namespace

// A job that is under way has made its folder. If that is not there, the mount is missing.
bool Sharing::claim(bool is_new_run) {
  if (job_.team.rank() != 0) return true;
  locked_.reset();  // closing its file would release the next lock too
  auto [had_folder, shelf, is_ours] =
      reach([parent = job_.settings.shared, job = job_.id, is_new_run](const Shelf& there) {
        const bool had_folder = access(parent.c_str(), F_OK) == 0;
        if (!is_new_run) check_call(access(there.path().c_str(), W_OK), "find", there.path());
        Shelf own(private_folder(parent, job));
        bool is_ours = true;
        trouble_of([&] { is_ours = own.lock(); });  // some file systems have no locks
        return std::tuple(had_folder, std::move(own), is_ours);
      });
  has_made_the_folder_ = !had_folder;
  locked_ = std::move(shelf);
  return is_ours;
}

void Sharing::note(Ledger ledger) {
  ledger.fresh_since = fresh_since_;
  reach([ledger](const Shelf& there) {
    there.draft(ledger);
    there.publish(ledger);
  });
  noted_ = ledger;
}

void Sharing::begin_epoch(const Ledger& ledger, const Choice& choice) {
  if (job_.team.rank() != 0) return;
  noted_.reset();
  finished_lineages_ = choice.finished;
  fresh_since_ = job_.settings.wants_fresh_start ? ledger.fresh_since : choice.shared_fresh_since;
  note(ledger);
  // Half a copy would keep the room that the next one needs.
  chore_.start([path = shelf().path(), ledger = *noted_](Chore::ShowProgress moved) {
    const Shelf there(path);
    there.remove_checkpoints([&](const Stamp& each) {
      moved();
      if (each.lineage != ledger.newest.lineage) return each.epoch < ledger.fresh_since;
      return each.epoch < ledger.epoch && std::ssize(there.whole_pieces(each)) < ledger.ranks;
    });
  });
  chore_.finish();
}

void Sharing::note_first_commit(const Ledger& ledger) {
  if (job_.team.rank() == 0 && !(noted_ && noted_->newest.is_checkpoint())) note(ledger);
}

void Sharing::find_whole_ones() {
  std::vector<Stamp> whole;
  // If the folder cannot be read, the next commit is copied there, and tells of the trouble.
  trouble_of([&] {
    if (job_.team.rank() != 0) return;
    whole = reach([newest = job_.ledger.newest, ranks = job_.team.size()](const Shelf& there) {
      std::vector<Stamp> found = there.stamps();
      std::erase_if(found, [&](const Stamp& each) {
        return each.lineage != newest.lineage || each > newest ||
               std::ssize(there.whole_pieces(each)) != ranks;
      });
      return found;
    });
  });
  whole = job_.team.gather(whole);
  whole_ = whole.empty() ? Stamp{} : std::ranges::max(whole);
}

bool Sharing::is_turn_of(const Stamp& stamp) const {
  return !in_progress_.is_checkpoint() &&
         (!whole_.is_checkpoint() || stamp.number >= whole_.number + job_.settings.share_every);
}

void Sharing::start(const Stamp& stamp) {
  // The copy may need the room that is being freed, and rank 0's ledger.
  wait_for_removals();
  check_mpi(MPI_Barrier(job_.team.comm()));
  in_progress_ = stamp;
  latest_cost_ = std::make_shared<Duration>();
  chore_.start([from = job_.own_piece(stamp),
                to = shelf().piece(stamp, job_.team.rank(), Form::kCopy), ranks = job_.team.size(),
                epoch = job_.ledger.epoch, cost = latest_cost_](Chore::ShowProgress moved) {
    const Time began = os::now();
    expect_ledger_in(to.checkpoint.parent_path(), epoch);
    copy(from, to, ranks, moved);
    *cost = os::now() - began;
  });
}

std::string Sharing::finish() {
  const Stamp stamp = std::exchange(in_progress_, {});
  // A busy server lets some ranks wait while it serves others.
  do chore_.wait();
  while (job_.team.any(chore_.is_moving()));
  std::string trouble = job_.team.first_trouble(trouble_of([&] { chore_.finish(); }));
  if (trouble.empty()) {
    cost_ = *latest_cost_;
    remove_what_is_outdated(std::exchange(whole_, stamp));
  } else {
    // Each rank removes its own, since rank 0 may not see it.
    chore_.start([own = shelf().piece(stamp, job_.team.rank(), Form::kCopy)](Chore::ShowProgress) {
      own.remove();
      rmdir(own.checkpoint.c_str());
    });
  }
  return trouble;
}

void Sharing::remove_what_is_outdated(const Stamp& whole_before) {
  if (job_.team.rank() != 0) return;
  chore_.start([path = shelf().path(), whole = whole_, whole_before,
                finished = finished_lineages_](Chore::ShowProgress moved) {
    Shelf(path).remove_checkpoints([&](const Stamp& each) {
      moved();
      return may_delete_shared(each, whole, whole_before) ||
             std::ranges::count(finished, each.lineage) != 0;
    });
  });
}

}  // namespace sluice::checkpoint
