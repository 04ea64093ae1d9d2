#include "launch/starters/signal_step.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "launch/process/pipe.h"
#include "launch/process/signals.h"
#include "launch/process/surroundings.h"
#include "launch/starters/preemption.h"
#include "os/argument_list.h"
#include "os/close_range.h"
#include "os/exit_status.h"
#include "os/resource_limits.h"
#include "pmi/client.h"

namespace sluice::launch {
namespace {

constexpr std::array kSignals{SIGTERM, SIGUSR1, SIGUSR2};
// Most short jobs so cost Slurm nothing, and they have nothing to lose.
constexpr int kDelayMs = 500;
constexpr int kFarewellMs = 2000;

os::FileDescriptor line_to_relay;  // nothing is sent: each side sees the other hang up

std::string line_for(int signal) { return "sluice has had " + os::signal_name(signal); }

bool needs_a_step(const RunOptions& options) {
  const bool is_in_step = pmi::number_in("SLURM_STEP_ID") && pmi::number_in("SLURM_STEP_NUM_TASKS");
  return pmi::number_in("SLURM_JOB_ID") && pmi::number_in("SLURM_JOB_NUM_NODES") && !is_in_step &&
         options.starter != StarterKind::kSrun;
}

// It takes nothing from the script's other steps, and none of the settings that are meant for them.
std::vector<std::string> srun_command() {
  std::vector<std::string> words{"srun",         "--job-name=sluice-signals",
                                 "--nodes=1",    "--ntasks=1",
                                 "--overlap",    "--gres=none",
                                 "--mem=0",      "--cpu-bind=none",
                                 "--mpi=none",   "--chdir=/",
                                 "--export=ALL", "--quiet"};
  if (const char* const node = std::getenv(kSlurmNodeVariable))
    words.push_back(std::string("--nodelist=") + node);
  words.insert(words.end(), {own_program_as_called(), kListenerCommand});
  return words;
}

std::vector<std::string> srun_environment() {
  constexpr std::array kNeeded{"SLURM_JOB_ID=", "SLURM_CONF",
                               "SLURM_JWT=", "SLURM_CLUSTER_NAME=", "SLURM_WORKING_CLUSTER="};
  std::vector<std::string> entries;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view entry = *each;
    const auto begins_with = [entry](const char* text) { return entry.starts_with(text); };
    if (!(begins_with("SLURM_") || begins_with("SRUN_")) ||
        std::ranges::any_of(kNeeded, begins_with))
      entries.emplace_back(entry);
  }
  return entries;
}

pid_t start_srun(const Pipe& input, const Pipe& output) {
  const std::vector<std::string> words = srun_command();
  const std::vector<std::string> environment = srun_environment();
  const pid_t srun = os::make_process();
  if (srun != 0) return srun;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(input.reader.get(), STDIN_FILENO);
  dup2(output.writer.get(), STDOUT_FILENO);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execvpe("srun", os::pointers_to(words).data(), os::pointers_to(environment).data());
  _exit(kExitNoProgram);
}

bool wait_for(int descriptor, int milliseconds) {
  pollfd watched{.fd = descriptor, .events = POLLIN};
  return poll(&watched, 1, milliseconds) > 0;
}

// `lifeline` hangs up when the job has ended.
void relay(pid_t job, int lifeline) {
  if (wait_for(lifeline, kDelayMs)) return;
  Pipe input;
  Pipe output;
  const pid_t srun = start_srun(input, output);
  output.writer = {};
  std::string line;
  bool has_had_sigterm = false;
  std::array<pollfd, 2> watched{{{lifeline, POLLIN}, {output.reader.get(), POLLIN}}};
  while (poll(watched.data(), watched.size(), -1) > 0 && watched[0].revents == 0) {
    char next = 0;
    if (read(output.reader.get(), &next, 1) != 1) break;
    if (next != '\n') {
      line += next;
      continue;
    }
    for (const int signal : kSignals) {  // a site's prolog may print other lines
      if (!line.ends_with(line_for(signal))) continue;
      // A job without steps runs on through its GraceTime, at whose end Slurm requeues it.
      if (signal == SIGTERM && !std::exchange(has_had_sigterm, true) && is_being_preempted())
        continue;
      kill(job, signal == SIGTERM ? relayed_sigterm() : relayed_user_signal(signal));
    }
    line.clear();
  }
  input.writer = {};
  if (!wait_for(output.reader.get(), kFarewellMs)) kill(srun, SIGTERM);
  alarm(kFarewellMs / 1000);
  waitpid(srun, nullptr, 0);
}

// It is no child of the job's, and holds none of its files.
[[noreturn]] void become_relay(pid_t job, int lifeline) {
  try {
    if (os::make_process() != 0) _exit(0);
    setsid();
    prctl(PR_SET_NAME, "sluice-relay");
    hold_signals();
    const int nothing = open("/dev/null", O_RDWR);
    for (int fd = 0; fd <= STDERR_FILENO; ++fd) dup2(nothing, fd);
    os::close_from_to(STDERR_FILENO + 1, lifeline - 1);
    os::close_from(lifeline + 1);
    relay(job, lifeline);
  } catch (const std::exception&) {
    // The job still gets what Slurm sends to the script's processes.
  }
  _exit(0);
}

}  // namespace

void have_slurms_signals_relayed(const RunOptions& options) {
  if (!needs_a_step(options)) return;
  int ends[2];
  os::checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends), "making a socket");
  line_to_relay = os::FileDescriptor(ends[0]);
  const os::FileDescriptor lifeline(ends[1]);
  const pid_t job = getpid();
  const pid_t child = os::make_process();
  if (child == 0) become_relay(job, lifeline.get());
  waitpid(child, nullptr, 0);
}

void end_relay_of_slurms_signals() {
  if (!line_to_relay) return;
  shutdown(line_to_relay.get(), SHUT_WR);
  wait_for(line_to_relay.get(), kFarewellMs);
}

void listen_to_slurm() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : kSignals) sigaddset(&signals, signal);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  const os::FileDescriptor source(os::checked(signalfd(-1, &signals, 0), "watching signals"));
  std::array<pollfd, 2> watched{{{STDIN_FILENO, POLLIN}, {source.get(), POLLIN}}};
  while (poll(watched.data(), watched.size(), -1) > 0 && watched[0].revents == 0) {
    signalfd_siginfo info{};
    os::checked(read(source.get(), &info, sizeof info), "reading a signal");
    // Another sender is shutting this host down, which need not be the job's end.
    if (static_cast<pid_t>(info.ssi_pid) != getppid()) continue;
    dprintf(STDOUT_FILENO, "%s\n", line_for(static_cast<int>(info.ssi_signo)).c_str());
  }
}

}  // namespace sluice::launch
