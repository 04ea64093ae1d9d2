#include "checkpoint/store/desk.h"

#include <cstring>

#include "checkpoint/store/chore.h"
#include "checkpoint/store/shelf.h"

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
  if (work != Work::kFinished || shared[0] == '\0') return;
  try_to([&] {
    const Path folder = path_in(shared);
    Chore(folder, patience_for(1)).run([folder, finished] {
      Shelf(folder, Sync::kYes).put(MarkKind::kFinished, finished);
    });
  });
}

void Desk::mark_shelf_as_left() const {
  if (const std::optional<Ledger> last = ledger())
    try_to([&] { Shelf(path_in(shelf)).put(MarkKind::kLeft, {last->newest.lineage, last->run}); });
}

}  // namespace sluice::checkpoint
