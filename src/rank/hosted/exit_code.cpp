#include "rank/hosted/exit_code.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "os/exit_status.h"
#include "os/loaded_file.h"
#include "rank/hosted/dead_filter.h"
#include "rank/hosted/linkage.h"

namespace sluice {
namespace {

std::atomic<const Attachment*> guarded = nullptr;
std::atomic<bool> is_hosted = false;
std::atomic<bool> sees_quick_exit_last = false;
std::atomic<int> quick_exit_code = EXIT_FAILURE;  // which needs no correction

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

// Each calls the name that it stands in for, since a preloaded one may be written with the other.
[[noreturn]] void instead_of_posix_exit(int code) { _exit(corrected(code)); }
[[noreturn]] void instead_of_c_exit(int code) { std::_Exit(corrected(code)); }

// Its handlers may yet call MPI_Finalize, and are not told the code.
[[noreturn]] void instead_of_quick_exit(int code) {
  quick_exit_code.store(code);
  std::quick_exit(code);
}

void correct_quick_exit_code() {
  const int code = quick_exit_code.load();
  if (const int truth = corrected(code); truth != code) _exit(truth);
}

// It runs after the program's, unless the program has loaded us late.
[[gnu::constructor]] void register_quick_handler() { std::at_quick_exit(correct_quick_exit_code); }

// _exit() runs no handlers, so we stand in for it in each file but our own.
void rebind_exits(const dl_phdr_info& loaded) try {
  const os::LoadedFile file(loaded);
  if (file.has_dynamic_section(_DYNAMIC)) return;
  file.rebind("_exit", instead_of_posix_exit);
  file.rebind("_Exit", instead_of_c_exit);
  if (sees_quick_exit_last) file.rebind("quick_exit", instead_of_quick_exit);
} catch (const std::bad_alloc&) {  // the job can do without
  return;
}

}  // namespace

ExitCodeGuard::ExitCodeGuard(const Attachment& attachment) {
  if (!attachment.agent_line()) return;
  guarded.store(&attachment);
  is_hosted.store(true);
  sees_quick_exit_last.store(is_linked_to_program());
  static std::atomic<std::uint64_t> files_seen = 0;
  while (!os::visit_new_files(files_seen, rebind_exits)) continue;
}

ExitCodeGuard::~ExitCodeGuard() { guarded.store(nullptr); }

}  // namespace sluice
