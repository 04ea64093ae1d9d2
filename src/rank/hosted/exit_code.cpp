#include "rank/hosted/exit_code.h"

#include <unistd.h>

#include <cstdlib>

#include "rank/hosted/linkage.h"

namespace sluice {
namespace {

std::atomic<const Attachment*> guarded = nullptr;

void correct_exit_code(int code, void* /*unused*/) {
  const Attachment* const attachment = guarded.load();
  if (code % 256 != 0 || !attachment || attachment->board().pid.load() != getpid()) return;
  // If the program has loaded us later, one of its own handlers may yet call MPI_Finalize.
  const bool is_too_early =
      attachment->board().phase.load() == shm::RankPhase::kJoined && is_linked_to_program();
  // The C library lets a handler do this, and goes on with those that are left.
  if (is_too_early || attachment->machine().has_failed()) std::exit(EXIT_FAILURE);
}

// As early as can be, so that it runs after the program's handlers.
[[gnu::constructor]] void register_handler() { on_exit(correct_exit_code, nullptr); }

}  // namespace

ExitCodeGuard::ExitCodeGuard(const Attachment& attachment) {
  if (attachment.agent_line()) guarded.store(&attachment);
}

ExitCodeGuard::~ExitCodeGuard() { guarded.store(nullptr); }

}  // namespace sluice
