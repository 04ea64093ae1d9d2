#include "pmi/speaker.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "os/clock.h"
#include "os/close_range.h"
#include "os/local_socket.h"
#include "os/process_state.h"
#include "os/unwanted_sockets.h"

namespace sluice::pmi {
namespace {

// By then every other process that waits has seen the same trouble, and has left.
constexpr Duration kLongestClaim = std::chrono::seconds(30);

std::string name_of_claim(pid_t launcher) {
  struct stat pids {};
  stat("/proc/self/ns/pid", &pids);
  return fmt::format("sluice-speaker-{}-{}", pids.st_ino, launcher);
}

// The speaker exits at once, and the launcher may be slow to end the rest. So a process that holds
// nothing else keeps the name until the launcher has gone.
void keep_claim(const os::FileDescriptor& claim, pid_t launcher) {
  // Not fork(), which would run the program's handlers.
  if (syscall(SYS_clone, long{SIGCHLD}, 0L, 0L, 0L, 0L) != 0) return;
  prctl(PR_SET_NAME, "sluice-claim");
  dup2(claim.get(), 0);
  os::close_from(1);
  const os::FileDescriptor end = os::open_process(launcher);
  if (end || errno != ESRCH) os::wait_for_input(end.get(), os::now() + kLongestClaim);
  _exit(0);
}

// Any user can take an abstract name.
bool is_claimed_by_own_user(const std::string& name) try {
  os::FileDescriptor holder = os::connect_locally(name, SOCK_NONBLOCK);
  if (os::peer_of(holder.get()).is_own_user) return true;
  os::discard_socket(std::move(holder));
  return false;
} catch (const std::system_error&) {
  return false;
}

bool become_speaker(pid_t launcher) {
  if (launcher == 0) return true;
  const std::string name = name_of_claim(launcher);
  try {
    keep_claim(os::listen_locally(name), launcher);
    return true;
  } catch (const std::system_error&) {
    return !is_claimed_by_own_user(name);
  }
}

}  // namespace

void speak_for_host(pid_t launcher, const std::string& line) {
  if (become_speaker(launcher)) {
    dprintf(STDERR_FILENO, "sluice: %s\n", line.c_str());
    // MPICH's mpiexec drops output that it has not read by the time that it hears of an abort.
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  } else {
    std::this_thread::sleep_for(std::chrono::seconds(4));  // lest the speaker be killed too early
  }
}

}  // namespace sluice::pmi
