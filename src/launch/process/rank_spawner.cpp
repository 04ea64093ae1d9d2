#include "launch/process/rank_spawner.h"

#include <csignal>

#include "launch/process/birthmark.h"
#include "launch/process/file_limit.h"
#include "launch/process/signals.h"
#include "os/ancestors.h"
#include "os/argument_list.h"
#include "os/clock.h"
#include "os/output_pipes.h"
#include "os/resource_limits.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

// All that the child needs, made beforehand: we may have other threads, so it must not allocate.
struct Plan {
  const char* path;
  const char* directory;  // empty for our own
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int standard_streams[3];
  std::vector<int> kept;
  rlimit file_limit;
  os::CpuSet cpus;
  bool shares_our_session;
  bool ignores_hangup;
};

// It ends its allocation by SIGHUP to the terminal's processes, which we turn into SIGTERM.
bool is_below_salloc() {
  static const bool is_below =
      std::getenv("SLURM_JOB_ID") && os::nearest_slurm_parent() == os::SlurmParent::kSalloc;
  return is_below;
}

[[noreturn]] void become_rank(const Plan& plan, ExecError& error) {
  if (!plan.shares_our_session) setsid();
  birthmark_of_ranks().put_on_this_process();
  for (int fd = 0; fd < 3; ++fd) dup2(plan.standard_streams[fd], fd);
  for (const int fd : plan.kept) fcntl(fd, F_SETFD, 0);
  setrlimit(RLIMIT_NOFILE, &plan.file_limit);
  plan.cpus.confine_calling_thread();
  if (plan.ignores_hangup) std::signal(SIGHUP, SIG_IGN);
  leave_schedulers_signals_to_us();
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (*plan.directory == 0 || chdir(plan.directory) == 0) {
    execve(plan.path, plan.arguments.data(), plan.environment.data());
  }
  error = errno;
  _exit(kExitNoProgram);
}

}  // namespace

pid_t spawn_rank(const Program& program, const RankStreams& streams,
                 const RankInheritance& inheritance, ExecError& exec_error) {
  std::vector<std::string> environment = program.environment;
  for (const std::string& entry : inheritance.environment) set_variable(environment, entry);
  set_variable(environment,
               os::name_output_pipes(streams.output.writer.get(), streams.error.writer.get()));
  const os::FileDescriptor nothing(
      os::checked(open("/dev/null", O_RDONLY | O_CLOEXEC), "opening /dev/null"));

  Plan plan{.path = program.path.c_str(),
            .directory = program.directory.c_str(),
            .arguments = os::pointers_to(program.arguments),
            .environment = os::pointers_to(environment),
            .standard_streams = {streams.has_input ? STDIN_FILENO : nothing.get(),
                                 streams.output.writer.get(), streams.error.writer.get()},
            .kept = inheritance.descriptors,
            .file_limit = original_file_limit(),
            .cpus = inheritance.cpus,
            .shares_our_session = inheritance.shares_our_session,
            .ignores_hangup = inheritance.shares_our_session && is_below_salloc()};
  if (inheritance.handed_over) plan.kept.push_back(inheritance.handed_over.get());

  // Not vfork or posix_spawn, which wait for the exec. On a slow file server that can take longer
  // than an agent may be silent.
  const Time began = os::now();
  const pid_t child = os::make_process();
  if (child == 0) become_rank(plan, exec_error);
  // A fork takes the lock of each mapped file, which all of a crowded host's agents and ranks
  // share.
  os::count_as_wait_for_processor(os::now() - began);
  return child;
}

}  // namespace sluice::launch
