// `sluice`, which is also `mpiexec` and `mpirun` when it is called by those names.
#include <fmt/format.h>

#include <filesystem>

#include "cli/check/check_command.h"
#include "cli/run/mpiexec_command.h"
#include "cli/run/run_command.h"
#include "cli/subcommand.h"
#include "launch/hosted/hosted.h"
#include "launch/option_values.h"
#include "launch/process/program.h"
#include "launch/process/signals.h"
#include "launch/run.h"
#include "launch/starters/signal_step.h"
#include "launch/starters/starter.h"
#include "launch/status/stacks/stacks.h"
#include "os/close_range.h"
#include "pmi/meeting.h"

namespace sluice::cli {
namespace {

using Arguments = std::vector<std::string>;

constexpr const char* kHelp =
    R"(Sluice: an MPI runtime whose receivers can overflow and lose nothing.

Usage: sluice COMMAND [ARG...]

  run         Run an MPI program, as in: sluice run -n 64 ./migrate
  status      Show what a running job is doing, and waiting for
  drain       Move a running job off one of its hosts, as in: sluice drain node17
  stop        End a running job, from any of its machines
  finished    Remove a finished job's checkpoints here, after another launcher ran it
  report      Sum up what sluice run --report wrote, or draw it with --html
  check       Check and time the path of large messages between two machines
  --libdir    Print the folder for LD_LIBRARY_PATH, to run under another launcher
  --version   Print the version

Examples:
  sluice run -n 64 --pool 1M --report run.json ./migrate
  export LD_LIBRARY_PATH=$(sluice --libdir) LD_AUDIT=$(sluice --libdir)/libsluice-redirect.so
  srun --mpi=pmi2 --kill-on-bad-exit -n 4096 ./migrate
  SLUICE_POOL=1M mpiexec.mpich -hosts a,b -n 64 ./migrate

See also: sluice COMMAND --help, man sluice
)";

void run(const RunRequest& request) {
  if (const auto options = parse_run_command(request)) launch::run_job(*options);
}

void mpiexec(const Arguments& arguments) {
  if (const auto request = translate_mpiexec(arguments)) run(*request);
}

// A helper that a rank starts may outlive it, and must not keep its pipes and locks.
void close_the_programs_files() { os::close_from(pmi::kLentLauncherSocket + 1); }

void dispatch(const std::string& own_name, const Arguments& arguments) {
  if (own_name.starts_with("mpiexec") || own_name.starts_with("mpirun")) {
    mpiexec(arguments);
    return;
  }
  const std::string command = arguments.empty() ? "" : arguments.front();
  if (command == "run") {
    run({.arguments = {arguments.begin() + 1, arguments.end()}});
  } else if (command == launch::kKeeperCommand) {
    launch::run_keeper();
  } else if (command == launch::kListenerCommand) {
    launch::listen_to_slurm();
  } else if (command == "status") {
    show_status({arguments.begin() + 1, arguments.end()});
  } else if (command == "drain") {
    drain_host({arguments.begin() + 1, arguments.end()});
  } else if (command == "stop") {
    stop_job({arguments.begin() + 1, arguments.end()});
  } else if (command == "finished") {
    declare_finished({arguments.begin() + 1, arguments.end()});
  } else if (command == "report") {
    show_report({arguments.begin() + 1, arguments.end()});
  } else if (command == "check") {
    check_path({arguments.begin() + 1, arguments.end()});
  } else if (command == pmi::kAgentCommand) {
    close_the_programs_files();
    launch::run_hosted_agent(options_from_environment);
  } else if (command == pmi::kBridgeCommand) {
    close_the_programs_files();
    launch::run_pmix_bridge();
  } else if (command == pmi::kGuardCommand) {
    close_the_programs_files();
    launch::run_wrapper_guard();
  } else if (command == pmi::kSentinelCommand) {
    close_the_programs_files();
    launch::run_sentinel();
  } else if (command == launch::kStacksCommand) {
    launch::print_stacks({arguments.begin() + 1, arguments.end()});
  } else if (command == "--libdir") {
    fmt::print("{}\n", launch::own_library_directory());
  } else if (command == "--version") {
    fmt::print("Sluice {}\n", launch::version());
  } else if (command == "--help" || command == "-h" || command == "help") {
    fmt::print("{}", kHelp);
  } else {
    launch::refuse_usage(
        (command.empty() ? "name a command" : fmt::format("unknown command '{}'", command)) +
        "; see sluice --help");
  }
}

}  // namespace
}  // namespace sluice::cli

int main(int argc, char** argv) {
  try {
    sluice::cli::dispatch(std::filesystem::path(argv[0]).filename(), {argv + 1, argv + argc});
    sluice::cli::flush_output();
    return 0;
  } catch (const std::exception& error) {
    // The exit code must get through even if the line cannot, and fmt::print would throw.
    sluice::launch::hold_write_signals();
    std::fprintf(stderr, "sluice: %s\n", error.what());
    return sluice::launch::exit_code_for(error);
  }
}
