#include "checkpoint/store/desk.h"

#include <cstring>

#include "checkpoint/store/chore.h"
#include "checkpoint/store/shelf.h"
#include "os/clock.h"

namespace sluice::checkpoint {
namespace {

template <class Text>
Path path_in(const Text& text) {
  return std::string(text.data(), strnlen(text.data(), text.size()));
}

// What fails here only leaves files behind. The job's result does not depend on it.
void try_to(FunctionRef<void()> work) try { work(); } catch (const std::runtime_error&) {
}

// Another run may have begun to use the shelf, or have left its own checkpoint there.
void remove_from(Shelf shelf, std::uint64_t lineage) {
  try_to([&] {
    if (shelf.lock()) shelf.remove_finished(lineage);
  });
}

// The piece's other holder may be at it too, so neither writes in its place.
void copy_aside_and_move(const Piece& from, const Piece& to, std::int32_t position, RankId ranks,
                         FunctionRef<void()> on_progress) {
  Piece aside = to;
  aside.checkpoint = shelf_of_machine(to.checkpoint, position);
  make_folder(to.checkpoint);
  copy(from, aside, ranks, on_progress);
  std::filesystem::rename(aside.contents(), to.contents());
  std::filesystem::rename(aside.manifest_file(), to.manifest_file());
  rmdir(aside.checkpoint.c_str());
  sync_folder(to.checkpoint);
}

// Other machines may not have noted the newest commit. The one before it is then still here.
void share_pieces(const Shelf& own, const Shelf& shared, const Ledger& last, std::int32_t position,
                  FunctionRef<void()> on_progress) {
  const auto is_ours = [&](const Stamp& each) { return each.lineage == last.newest.lineage; };
  if (std::ranges::none_of(shared.ledgers().readable, is_ours, &Ledger::newest))
    throw std::runtime_error(shared.path().native() + " is not the job's; is it mounted here?");
  std::vector<Stamp> stamps = own.stamps();
  std::erase_if(stamps, [&](const Stamp& each) { return !is_ours(each) || each > last.newest; });
  std::ranges::sort(stamps, std::greater());
  for (const Stamp& stamp : stamps) {
    std::vector<PieceName> pieces = own.whole_pieces(stamp);
    std::ranges::sort(pieces, {}, &PieceName::form);  // a copy's owner may get there first
    for (const auto& [rank, form] : pieces) {
      const Piece to = shared.piece(stamp, rank, Form::kCopy);
      if (!exists(to.manifest_file()))
        copy_aside_and_move(own.piece(stamp, rank, form), to, position, last.ranks, on_progress);
      on_progress();
    }
  }
}

}  // namespace

// Work that is still running was an earlier attempt's, and this machine has since become a spare.
// Other shelves on its host may be those of local nodes that were lost.
void Desk::remove_copies_if_finished() const {
  const std::optional<Ledger> last = ledger();
  if (work == Work::kUnfinished || !last) return;
  const Path own = path_in(shelf);
  const Mark finished{last->newest.lineage, last->epoch};
  if (work == Work::kFinished) {
    try_to([&] {
      if (!has_strays || is_local_node) return;
      Shelf(own.parent_path()).put(MarkKind::kFinished, finished);
      Shelf(own.parent_path()).remember_fresh_start(last->fresh_since);
    });
    try_to([&] {
      for (const Path& path : shelves_beside(own)) remove_from(Shelf(path), finished.lineage);
    });
  }
  remove_from(Shelf(own), finished.lineage);
  if (work != Work::kFinished || !marks_shared) return;
  try_to([&] {
    const Path folder = path_in(shared);
    Chore(folder, patience_for(1)).run([folder, finished] {
      Shelf(folder, Sync::kYes).put(MarkKind::kFinished, finished);
    });
  });
}

bool Desk::has_commit_to_share() const {
  const Stamp newest = ledger().value_or(Ledger{}).newest;
  return shared[0] != '\0' && newest.is_checkpoint() && newest != last_shared;
}

void Desk::share_commit(Time deadline) const {
  const Ledger last = ledger().value();
  Chore chore(path_in(shared), std::min(patience_for(last.ranks), deadline - os::now()));
  chore.start([own = path_in(shelf), far = path_in(shared), last, at = position,
               deadline](Chore::ShowProgress moved) {
    share_pieces(Shelf(own), Shelf(far, Sync::kYes), last, at, [&] {
      if (os::now() > deadline) throw std::runtime_error("the grace is over");
      moved();
    });
  });
  chore.finish();
}

void Desk::mark_shelf_as_left() const {
  if (const std::optional<Ledger> last = ledger())
    try_to([&] { Shelf(path_in(shelf)).put(MarkKind::kLeft, {last->newest.lineage, last->run}); });
}

}  // namespace sluice::checkpoint
