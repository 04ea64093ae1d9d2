#include "rank/hosted/sentinel_line.h"

#include <sys/socket.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

#include "os/ancestors.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/kept_descriptor.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "pmi/meeting.h"
#include "pmi/pmix_claim.h"
#include "pmi/pmix_launcher.h"
#include "rank/hosted/exit_code.h"
#include "rank/hosted/helper_processes.h"
#include "rank/hosted/linkage.h"
#include "rank/nearest_launcher.h"
#include "rank/output_streams.h"

namespace sluice {
namespace {

// Never destroyed: its closing is how the sentinel learns of the process's end.
constinit os::KeptDescriptor* line = nullptr;
constinit pid_t watched = 0;  // a forked child has the line too
constinit pid_t sentinel = 0;

void tell(std::initializer_list<char> words) {
  if (!line) return;
  TEMP_FAILURE_RETRY(send(line->get(), words.begin(), words.size(), MSG_NOSIGNAL | MSG_DONTWAIT));
}

// Before Linux 6.15 the sentinel cannot read the code once our parent has collected us.
void tell_exit_code(int code, void* /*unused*/) {
  if (getpid() != watched) return;
  const int truth =
      code % 256 == 0 && has_sentinel_had_sigterm() ? os::exit_code_for_signal(SIGTERM) : code;
  tell({pmi::kIsExiting, static_cast<char>(truth)});
  if (truth != code) std::exit(truth);  // the C library goes on with the handlers that are left
}

// Then the library is in every command of a wrapper script.
bool is_only_preloaded() {
  const char* const preloaded = std::getenv("LD_PRELOAD");
  return preloaded && std::strstr(preloaded, "libmpi") && !is_linked_to_program();
}

[[gnu::constructor]] void post_sentinel() try {
  if (!std::getenv(pmi::kSocketVariable) && !has_pmix_launcher()) return;
  if (is_only_preloaded()) return;
  const Launcher nearest = nearest_launcher();
  const std::optional<int> socket =
      nearest == Launcher::kPmi ? pmi::number_in(pmi::kSocketVariable) : std::nullopt;
  if (!socket && nearest != Launcher::kPmix) return;
  const pid_t launcher = socket ? os::peer_of(*socket).pid : find_pmix_launcher();
  // A tool has the launcher's variables too, and may stop or fail as it likes.
  if (os::task_of(getpid(), launcher) == 0 || os::is_tool_of_a_rank(launcher)) return;
  // So may one that follows the task's MPI program.
  if (socket ? os::wait_for_input(*socket, os::now()) : is_pmix_task_claimed()) return;
  line = new os::KeptDescriptor(start_sentinel(launcher, socket));
  watched = getpid();
  recv(line->get(), &sentinel, sizeof sentinel, MSG_DONTWAIT);
  keep_first_streams();
  on_exit(tell_exit_code, nullptr);
} catch (const std::exception&) {  // MPI_Init will meet the same trouble, and can report it
  return;
}

}  // namespace

void tell_sentinel_of_call_to_launcher() { tell({pmi::kHasCalledLauncher}); }

bool has_sentinel_had_sigterm() {
  return line && sentinel != 0 && os::state_of(sentinel).has_pending(SIGTERM);
}

void dismiss_sentinel() {
  if (has_sentinel_had_sigterm()) {
    exit_as_stopped();
    setenv(pmi::kWasStoppedVariable, "1", 1);  // for the checkpoint library
  }
  tell({pmi::kDismissal});
  delete std::exchange(line, nullptr);
}

}  // namespace sluice
