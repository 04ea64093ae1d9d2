#include "launch/run.h"

#include <fmt/format.h>
#include <sodium.h>

#include <csignal>
#include <thread>

#include "launch/allocation/lent_input.h"
#include "launch/join/join.h"
#include "launch/join/join_host.h"
#include "launch/join/launch_notes.h"
#include "launch/local_nodes/local_nodes.h"
#include "launch/net/sockets.h"
#include "launch/node/node_supervisor.h"
#include "launch/process/file_limit.h"
#include "launch/process/signals.h"
#include "launch/report/report_delivery.h"
#include "launch/report/report_file.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

// Not even one rank can start with fewer.
constexpr std::size_t kLeastFileLimit = 17;

bool is_machine_zero(const RunOptions& options) { return !options.join || options.join->self == 0; }

// It goes on through any wait for a core dump, a filter or a file server.
void send_pulses(const Console& console) {
  while (true) {
    std::this_thread::sleep_for(kSrunPulseInterval);
    console.send_to_sruns_parent(SrunPacket::kPulse, "");
  }
}

[[noreturn]] void run_with_console(const RunOptions& options, const std::vector<Program>& programs,
                                   const std::function<Ending(const Launch&)>& run) {
  const ReportDelivery report(is_machine_zero(options) ? options.report_path : "");
  RunOptions for_job = options;
  if (is_machine_zero(options)) for_job.report_path = report.path_for_job();
  hold_signals();
  Console console(options.is_below_srun);
  Ending ending;
  std::optional<InputBorrower> input;
  try {
    if (options.is_below_srun) std::thread(send_pulses, std::cref(console)).detach();
    if (options.is_below_srun && is_machine_zero(options)) {
      input.emplace([&console](std::size_t bytes) {
        console.send_to_sruns_parent(SrunPacket::kInputRead, std::to_string(bytes));
      });
    }
    ending = run({for_job, programs, console});
  } catch (const std::exception& error) {
    ending = {.exit_code = kExitFailure, .cause = error.what()};
    console.say(ending.cause);
  }
  const bool output_is_whole = console.finish(ending.interrupted, options.grace);
  const bool has_grace_run_out =
      !ending.interrupted && console.was_interrupted() && has_had_only_a_sigterm();
  ending.interrupted |= console.was_interrupted();
  if (!output_is_whole && ending.exit_code == 0) {
    ending.exit_code = kExitFailure;
    ending.cause = kOutputWasLost;
  }
  // Of other losses the forwarder has told. This line would get stuck behind the same reader.
  if (!output_is_whole && has_grace_run_out && !output_and_error_are_one_file() &&
      !options.is_below_srun) {
    do_last_errand(ending, [&console] {
      console.print(STDERR_FILENO, fmt::format("sluice: {}\n", kOutputWasLost));
    });
  }
  report.finish(ending, console);
  if (options.is_below_srun) {
    do_last_errand(ending, [&console, &input, code = ending.exit_code] {
      if (input) input->report();
      if (code == 0) return console.say_goodbye_to_srun();
      console.send_to_sruns_parent(SrunPacket::kFailure, std::to_string(code));
    });
  }
  _exit(ending.exit_code);
}

[[noreturn]] void run_this_machine(const RunOptions& options, const std::vector<Program>& programs,
                                   AgentSetup setup, os::EventLoop& loop,
                                   JoinHost* host = nullptr) {
  run_with_console(options, programs, [&](const Launch& launch) {
    const auto say = [&](const JobFailure& failure) {
      launch.console.say_job_failed(failure.cause);
    };
    NodeSupervisor supervisor(launch, std::move(setup), loop, say);
    if (std::optional<StatusService>& status_service = supervisor.status_service();
        host && status_service) {
      host->pass_status_requests_to(std::bind_front(&StatusService::on_request, &*status_service));
      host->check_wholeness_with(
          std::bind_front(&StatusService::ask_whether_whole, &*status_service));
    }
    Ending ending = supervisor.run();
    if (ending.exit_code == 0 && !is_machine_zero(options))
      remove_note(last_job_note(*options.join));
    return ending;
  });
}

// A job of one machine needs the port of --join only for `sluice status`, and so can do without it.
std::unique_ptr<JoinHost> open_port_for_status(const RunOptions& options, os::EventLoop& loop) try {
  if (!options.join) return nullptr;
  auto host = std::make_unique<JoinHost>(options, loop);
  host->gather();
  return host;
} catch (const LaunchError& error) {
  dprintf(STDERR_FILENO, "sluice: `sluice status --join` will not find this job: %s\n",
          error.what());
  return nullptr;
}

}  // namespace

void prepare_process() {
  // Were a standard stream closed, a socket of ours would take its number. Writing to a closed
  // output must still fail, but `2>&-` is a common way to ask for silence.
  for (int fd = 0; fd <= STDERR_FILENO; ++fd) {
    if (fcntl(fd, F_GETFD) >= 0) continue;
    os::checked(open("/dev/null", fd == STDOUT_FILENO ? O_RDONLY : O_RDWR), "opening /dev/null");
  }
  std::signal(SIGINT, SIG_DFL);  // a shell ignores it for background commands
  let_interrupts_end_a_first_process();
  hold_user_signals();
  hold_write_signals();
  if (const std::size_t limit = raise_file_limit(); limit < kLeastFileLimit) {
    throw LaunchError(
        fmt::format("`ulimit -n` allows {} open files, and sluice run needs at least {}; raise it",
                    limit, kLeastFileLimit));
  }
  start_libsodium();
}

void check_report_and_metrics(const RunOptions& options) {
  if (!options.report_path.empty()) claim_report_path(options.report_path, options.job);
  if (options.metrics) listen_for_metrics(*options.metrics);  // only to try
}

AgentSetup only_machine(const RunOptions& options) {
  AgentSetup setup{.job = options.job,
                   .addresses = {loopback_address()},
                   .host_names = {os::host_name()},
                   .grace = options.grace};
  randombytes_buf(setup.key.data(), setup.key.size());
  return setup;
}

void run_job(const RunOptions& options) try {
  prepare_process();
  if (is_machine_zero(options)) check_report_and_metrics(options);
  const std::vector<Program> programs = find_programs(options);
  if (options.is_below_srun && is_machine_zero(options)) InputBorrower::announce_tally();

  if (options.local_nodes) run_with_console(options, programs, run_local_nodes);
  os::EventLoop loop;
  if (options.job.shape.nodes == 1) {
    const std::unique_ptr<JoinHost> host = open_port_for_status(options, loop);
    run_this_machine(options, programs, only_machine(options), loop, host.get());
  }
  if (!is_machine_zero(options)) {
    run_this_machine(options, programs, join_as_guest(options, loop), loop);
  }
  JoinHost host(options, loop);  // stays on the loop for the whole job
  run_this_machine(options, programs, host.gather(), loop, &host);
} catch (const std::exception& error) {
  if (options.is_below_srun) {  // there is no console yet
    write_all(STDERR_FILENO,
              srun_packet(SrunPacket::kFailure, std::to_string(exit_code_for(error))));
  }
  throw;
}

}  // namespace sluice::launch
