#include "launch/hosted/exit_keeper.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "launch/hosted/exit_trap.h"
#include "launch/run_options.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "os/resource_limits.h"
#include "pmi/meeting.h"
#include "protocol/common/liveness.h"

namespace sluice::launch {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(20);
constexpr int kLine = pmi::kLentLauncherSocket - 1;

bool has_ended(pid_t process, const os::FileDescriptor& handle) {
  if (handle) return os::wait_for_input(handle.get(), Time{});
  return os::state_of(process).life == os::ProcessState::Life::kEnded;
}

// Others must see the agent's sockets and pipes close when it dies.
void keep_only_the_launchers_socket_and(int line) {
  dup2(line, kLine);
  for (int stream = 0; stream < kLine; ++stream) close(stream);
  closefrom(pmi::kLentLauncherSocket + 1);
}

// The trap's thread uses what is here, so this never returns.
[[noreturn]] void keep(const pmi::Client& launcher, pid_t wrapper, pid_t rank, Duration patience) {
  const os::FileDescriptor wrappers_handle = os::open_process(wrapper);
  const os::FileDescriptor ranks_handle = os::open_process(rank);
  const auto is_gone = [&] { return has_ended(wrapper, wrappers_handle); };
  // No rank of a sound job ends while we live.
  trap_successful_exit_when(
      [&] {
        return is_gone() || has_ended(rank, ranks_handle) || os::wait_for_input(kLine, Time{});
      },
      wrapper);
  send(kLine, "", 1, MSG_NOSIGNAL);
  pollfd hang_up{.fd = kLine};
  TEMP_FAILURE_RETRY(poll(&hang_up, 1, -1));
  if (is_gone()) _exit(0);

  const bool is_trapped = trap_successful_exit(wrapper) || os::is_traced_by(getpid(), wrapper);
  if (!is_trapped || !os::has_one_thread(wrapper)) kill(wrapper, SIGSTOP);
  for (const Time deadline = os::now() + patience; os::now() < deadline;) {
    if (os::wait_for_input(launcher.socket(), os::now() + kLookInterval) || is_gone()) break;
  }
  if (is_gone()) _exit(0);
  launcher.abort(kExitFailure);
  os::wait_for_input(launcher.socket(), os::now() + kDefaultSilenceLimit);
  if (!is_gone()) kill(wrapper, SIGKILL);
  _exit(0);
}

}  // namespace

ExitKeeper::ExitKeeper(const pmi::Client& launcher, pid_t wrapper, pid_t rank, Duration patience) {
  SLUICE_CHECK(launcher.socket() == pmi::kLentLauncherSocket);
  int ends[2];
  os::checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "starting a helper");
  line_ = os::FileDescriptor(ends[0]);
  os::FileDescriptor its_end(ends[1]);
  std::signal(SIGCHLD, SIG_DFL);  // so that its id stays its own until we collect it
  process_ = os::make_process();
  if (process_ == 0) {
    prctl(PR_SET_NAME, "sluice-keeper");
    keep_only_the_launchers_socket_and(its_end.get());
    keep(launcher, wrapper, rank, patience);
  }
  its_end = {};
  char is_ready = 0;
  TEMP_FAILURE_RETRY(recv(line_.get(), &is_ready, 1, 0));
}

bool ExitKeeper::hold_on_to(pid_t wrapper) const {
  shutdown(line_.get(), SHUT_WR);
  return os::is_traced_by(process_, wrapper);
}

ExitKeeper::~ExitKeeper() {
  kill(process_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_, nullptr, 0));
}

}  // namespace sluice::launch
