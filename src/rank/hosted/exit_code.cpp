#include "rank/hosted/exit_code.h"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "os/exit_status.h"
#include "os/loaded_file.h"
#include "os/redefinition.h"
#include "rank/hosted/dead_filter.h"
#include "rank/loader_lock.h"

namespace sluice {
namespace {

std::atomic<const Attachment*> guarded = nullptr;
std::atomic<bool> is_hosted = false;
std::atomic<pid_t> cut_short =
    0;  // this process, if a shutdown or the time limit has ended its job
std::atomic<int> code_if_cut_short = 0;
std::atomic<bool> has_corrected_quick_exit = false;

// A signal handler may call it, and so may a forked child.
int corrected(int code) {
  if (code % 256 != 0) return code;
  if (has_printed_to_a_dead_filter()) return os::exit_code_for_signal(SIGPIPE);
  if (cut_short.load() == getpid()) return code_if_cut_short.load();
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

// The C library's own, which a preloaded one may look up by name and so reach us again.
std::atomic<void (*)(int)> c_librarys_exit = nullptr;

void instead_of_c_librarys_exit(int code) { c_librarys_exit.load()(corrected(code)); }

// Tells our code from one that a later handler gives. The kernel keeps only the low byte.
constexpr int kCorrectionMark = 0x5100'0000;

// No handler can make sure that it runs last. So we start over with the true code, and the C
// library goes on with those that are left. One of them may yet call MPI_Finalize.
void correct_quick_exit_code(void* /*unused*/, int code) {
  stop_putting_off_death_by_dead_filter();
  if (const int truth = corrected(code); truth != code) {
    has_corrected_quick_exit.store(true);
    std::quick_exit(truth | kCorrectionMark);
  }
}

void take_back_correction_of_quick_exit(void* /*unused*/, int code) {
  if (code - code % 256 == kCorrectionMark) std::quick_exit(corrected(EXIT_SUCCESS));
}

// The GNU C library tells such a handler the code, after an argument that is always null.
void on_quick_exit(void (*handler)(void*, int)) {
  std::at_quick_exit(reinterpret_cast<void (*)()>(handler));
}

[[gnu::constructor]] void register_quick_handler() { on_quick_exit(correct_quick_exit_code); }

// _exit() runs no handlers, so we stand in for it in each file but our own.
void rebind_exits(const dl_phdr_info& loaded) try {
  const os::LoadedFile file(loaded);
  if (file.has_dynamic_section(_DYNAMIC)) return;
  file.rebind("_exit", instead_of_posix_exit);
  file.rebind("_Exit", instead_of_c_exit);
} catch (const std::bad_alloc&) {  // the job can do without
  return;
}

// Files that are loaded later find the two names, which are one function, in the C library.
void redefine_exits() {
  void* const c_library = dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  void* const original = c_library ? dlsym(c_library, "_exit") : nullptr;
  if (!original) return;
  c_librarys_exit.store(reinterpret_cast<void (*)(int)>(original));
  os::redefine(original, reinterpret_cast<void*>(instead_of_c_librarys_exit));
}

void stand_in_for_exits() {
  redefine_exits();
  static std::atomic<std::uint64_t> files_seen = 0;
  while (!os::visit_new_files(files_seen, rebind_exits)) continue;
}

struct sigaction programs_sigterm {};
std::atomic<pid_t> finalized_rank = 0;

void note_sigterm() {
  if (finalized_rank.load() == getpid()) exit_as_stopped();
}

// The agent leaves at MPI_Finalize, and the program may be asked to stop as it writes its result.
// Our handler is of the same kind as the program's, which may save and restore it.
void watch_programs_sigterm() {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  if (action.sa_handler == SIG_DFL || action.sa_handler == SIG_IGN ||
      finalized_rank.exchange(getpid()) != 0)
    return;
  programs_sigterm = action;
  if ((action.sa_flags & SA_SIGINFO) != 0) {
    action.sa_sigaction = [](int signal, siginfo_t* info, void* context) {
      note_sigterm();
      programs_sigterm.sa_sigaction(signal, info, context);
    };
  } else {
    action.sa_handler = [](int signal) {
      note_sigterm();
      programs_sigterm.sa_handler(signal);
    };
  }
  sigaction(SIGTERM, &action, nullptr);
}

}  // namespace

void exit_as_stopped() {
  code_if_cut_short.store(os::exit_code_for_signal(SIGTERM));
  cut_short.store(getpid());
}

ExitCodeGuard::ExitCodeGuard(const Attachment& attachment) {
  if (!attachment.agent_line()) return;
  guarded.store(&attachment);
  if (!is_hosted.exchange(true)) run_without_hanging_on_the_loader(stand_in_for_exits);
}

ExitCodeGuard::~ExitCodeGuard() {
  const Attachment* const attachment = guarded.exchange(nullptr);
  if (const int code = attachment ? attachment->agent_line()->code_if_cut_short() : 0) {
    code_if_cut_short.store(code);
    cut_short.store(getpid());
  } else if (attachment) {
    watch_programs_sigterm();
  }
  // It runs as soon as the handler that has called MPI_Finalize returns.
  if (has_corrected_quick_exit.load()) on_quick_exit(take_back_correction_of_quick_exit);
}

}  // namespace sluice
