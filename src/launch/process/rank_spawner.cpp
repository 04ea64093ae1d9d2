#include "launch/process/rank_spawner.h"

#include <sys/wait.h>

#include <csignal>

#include "launch/process/file_limit.h"
#include "os/argument_list.h"

namespace sluice::launch {
namespace {

// All that the child needs, made beforehand: it borrows our memory, so it must not allocate.
struct Plan {
  const char* path;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int standard_streams[3];
  std::vector<int> kept;
  rlimit file_limit;
  volatile int error = 0;
};

// posix_spawn would do, if it could set a resource limit.
[[gnu::noinline, gnu::no_sanitize("address", "thread")]] pid_t vfork_and_exec(Plan& plan) {
  const pid_t child = vfork();
  if (child != 0) return child;
  for (int fd = 0; fd < 3; ++fd) dup2(plan.standard_streams[fd], fd);
  for (const int fd : plan.kept) fcntl(fd, F_SETFD, 0);
  setrlimit(RLIMIT_NOFILE, &plan.file_limit);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execve(plan.path, plan.arguments.data(), plan.environment.data());
  plan.error = errno;
  _exit(kExitNoProgram);
}

}  // namespace

pid_t spawn_rank(const Program& program, RankId rank, const RankStreams& streams,
                 const RankInheritance& inheritance) {
  std::vector<std::string> environment = program.environment;
  for (const std::string& entry : inheritance.environment) set_variable(environment, entry);
  const os::FileDescriptor nothing(
      os::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), "opening /dev/null"));

  Plan plan{.path = program.path.c_str(),
            .arguments = os::pointers_to(program.arguments),
            .environment = os::pointers_to(environment),
            .standard_streams = {rank == 0 ? STDIN_FILENO : nothing.get(),
                                 streams.output.writer.get(), streams.error.writer.get()},
            .kept = inheritance.descriptors,
            .file_limit = original_file_limit()};
  if (inheritance.handed_over) plan.kept.push_back(inheritance.handed_over.get());
  // A rank holds the reading ends of its own pipes. So even if all our processes are killed, it can
  // print without dying of SIGPIPE, and gets to handle the error.
  plan.kept.push_back(streams.output.reader.get());
  plan.kept.push_back(streams.error.reader.get());

  const pid_t child = os::checked(vfork_and_exec(plan), "making a process");
  if (plan.error != 0) {
    waitpid(child, nullptr, 0);
    throw std::system_error(plan.error, std::generic_category(), program.path);
  }
  return child;
}

}  // namespace sluice::launch
