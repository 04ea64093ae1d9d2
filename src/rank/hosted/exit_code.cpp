#include "rank/hosted/exit_code.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "os/exit_status.h"
#include "os/loaded_file.h"
#include "rank/hosted/dead_filter.h"

namespace sluice {
namespace {

std::atomic<const Attachment*> guarded = nullptr;
std::atomic<bool> is_hosted = false;

// A signal handler may call it, and so may a forked child.
int corrected(int code) {
  if (code % 256 != 0) return code;
  if (has_printed_to_a_dead_filter()) return os::exit_code_for_signal(SIGPIPE);
  const Attachment* const attachment = guarded.load();
  if (!attachment || attachment->board().pid.load() != getpid()) return code;
  const bool is_too_early = attachment->board().phase.load() == shm::RankPhase::kJoined;
  return is_too_early || attachment->machine().has_failed() ? EXIT_FAILURE : code;
}

void correct_exit_code(int code, void* /*unused*/) {
  // The C library flushes the streams after this, when a loss could no longer be told.
  stop_putting_off_death_by_dead_filter();
  // It lets a handler do this, and goes on with those that are left.
  if (const int truth = corrected(code); truth != code) std::exit(truth);
}

// Any of the program's handlers and destructors may yet call MPI_Finalize. A handler that is added
// now runs after them all, however late the program has loaded us.
[[gnu::destructor]] void register_handler() {
  if (is_hosted.load()) on_exit(correct_exit_code, nullptr);
}

[[noreturn]] void exit_at_once(int code) { _exit(corrected(code)); }

// _exit() runs no handlers, so we stand in for it in each file but our own.
void rebind_exits(const dl_phdr_info& loaded) try {
  const os::LoadedFile file(loaded);
  if (file.has_dynamic_section(_DYNAMIC)) return;
  for (const char* name : {"_exit", "_Exit"}) file.rebind(name, exit_at_once);
} catch (const std::bad_alloc&) {  // the job can do without
  return;
}

}  // namespace

ExitCodeGuard::ExitCodeGuard(const Attachment& attachment) {
  if (!attachment.agent_line()) return;
  guarded.store(&attachment);
  is_hosted.store(true);
  static std::atomic<std::uint64_t> files_seen = 0;
  while (!os::visit_new_files(files_seen, rebind_exits)) continue;
}

ExitCodeGuard::~ExitCodeGuard() { guarded.store(nullptr); }

}  // namespace sluice
