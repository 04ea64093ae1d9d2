#include "os/unseen_command.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "os/argument_list.h"
#include "os/close_range.h"
#include "os/file_descriptor.h"

// The name that sanitizers do not intercept. They would take the call for a fork.
extern "C" int clone_plainly(int (*)(void*), void* stack, int flags, void*, ...) __asm__("__clone");

namespace sluice::os {
namespace {

constexpr std::size_t kStackBytes = 64 * kKiB;
constexpr timespec kPause{.tv_nsec = 10'000'000};

struct Plan {
  char* const* arguments;
  char* const* environment;
  int output;
  std::int64_t most_pauses;
  const std::atomic<bool>* must_stop;
  std::byte* commands_stack;
};

// These two processes share our memory while we stand still, so they make only system calls.
__attribute__((no_sanitize("address", "thread"))) int become_command(void* argument) {
  const Plan& plan = *static_cast<const Plan*>(argument);
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_execve, plan.arguments[0], plan.arguments, plan.environment);
  return 1;
}

// A process that has called exec always tells its parent of its end. So this one stands between.
__attribute__((no_sanitize("address", "thread"))) int watch_command(void* argument) {
  const Plan& plan = *static_cast<const Plan*>(argument);
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  syscall(SYS_prctl, PR_SET_CHILD_SUBREAPER, 1);  // or a launcher would get the orphans
  syscall(SYS_prctl, PR_SET_NAME, "sluice-asker");
  syscall(SYS_dup3, plan.output, STDOUT_FILENO, 0);
  syscall(SYS_fcntl, STDOUT_FILENO, F_SETFD, 0);
  close_from(STDERR_FILENO);
  syscall(SYS_close, STDIN_FILENO);
  for (int i = 0; i < 2; ++i) syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR);
  const pid_t command = clone_plainly(become_command, plan.commands_stack,
                                      CLONE_VM | CLONE_VFORK | SIGCHLD, argument);
  if (command < 0) return 1;
  for (std::int64_t pauses = 0;;) {
    const long ended = syscall(SYS_wait4, -command, nullptr, WNOHANG, nullptr);
    if (ended < 0) return 0;
    if (ended > 0) continue;
    if (++pauses > plan.most_pauses || *plan.must_stop) syscall(SYS_kill, -command, SIGKILL);
    syscall(SYS_nanosleep, &kPause, nullptr);
  }
}

}  // namespace

std::string output_of_unseen(const std::string& command,
                             const std::vector<std::string>& environment, Duration limit,
                             const std::atomic<bool>& must_stop) {
  const std::vector<std::string> words{"/bin/sh", "-c", command};
  const std::vector<char*> arguments = pointers_to(words);
  const std::vector<char*> variables = pointers_to(environment);
  const FileDescriptor output(checked(memfd_create("answer", MFD_CLOEXEC), "making a file"));
  std::vector<std::byte> stacks(2 * kStackBytes);
  Plan plan{.arguments = arguments.data(),
            .environment = variables.data(),
            .output = output.get(),
            .most_pauses = limit / Duration(kPause.tv_nsec),
            .must_stop = &must_stop,
            .commands_stack = stacks.data() + kStackBytes};
  const pid_t watcher = checked(
      clone_plainly(watch_command, stacks.data() + stacks.size(), CLONE_VM | CLONE_VFORK, &plan),
      "starting a command");
  waitpid(watcher, nullptr, static_cast<int>(__WCLONE));
  std::string text(checked(lseek(output.get(), 0, SEEK_END), "measuring its output"), '\0');
  text.resize(checked(pread(output.get(), text.data(), text.size(), 0), "reading its output"));
  return text;
}

}  // namespace sluice::os
