#include "launch/allocation/allocation.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <charconv>
#include <csignal>
#include <cstring>
#include <deque>
#include <filesystem>

#include "launch/allocation/lent_input.h"
#include "launch/allocation/signal_queue.h"
#include "launch/allocation/srun_output.h"
#include "launch/ending.h"
#include "launch/process/errands.h"
#include "launch/process/file_limit.h"
#include "launch/process/pipe.h"
#include "launch/process/signals.h"
#include "launch/report/report_file.h"
#include "launch/run.h"
#include "os/argument_list.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/fatal_line.h"
#include "os/resource_limits.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;
using Command = std::vector<std::string>;

constexpr LineSink::Author kLauncher = 1;
constexpr Duration kLookEvery = 20ms;
// An interrupt waits this long for machines whose greeting may be on its way.
constexpr Duration kGreetingTimeout = 2s;
// Beyond the ranks' own time: for Slurm to deliver a signal, and for the machines to end.
constexpr Duration kSigtermSlack = 30s;
constexpr Duration kInterruptSlack = 10s;
// Between two tries at passing a signal on. It doubles, since an allocation has only so many steps.
constexpr Duration kShortestRetry = 500ms;
constexpr Duration kLongestRetry = 4s;
// For the other machines to give their own reasons, when one has failed before the join.
constexpr Duration kLastWords = 3s;
// For an srun that has been told to kill the job.
constexpr Duration kSrunEndLimit = 5s;
constexpr Duration kTimeoutWhenInterrupted = 1s;
constexpr Duration kLookAtBacklogsEvery = 250ms;
constexpr Duration kSlowReader =
    5s;  // for which it has held srun up, less the time that it has not

constexpr Duration kSuspiciousSilence = 3 * kSrunPulseInterval;
constexpr Duration kTryTerminalEvery = 250ms;

bool is_user_signal(int signal) { return signal == SIGUSR1 || signal == SIGUSR2; }

// In a session of its own, since it must not get the signals that are sent to our process group.
pid_t start_srun(const Command& command, std::array<int, 3> streams) {
  const std::vector<char*> arguments = os::pointers_to(command);
  Pipe trouble;
  const pid_t child = os::make_process();
  if (child == 0) {
    setsid();
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    for (int fd = 0; fd < 3; ++fd) dup2(streams.at(fd), fd);
    setrlimit(RLIMIT_NOFILE, &original_file_limit());  // Slurm gives it to the tasks
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execvp("srun", arguments.data());
    const int error = errno;
    std::ignore = write(trouble.writer.get(), &error, sizeof error);
    _exit(kExitNoProgram);
  }
  trouble.writer = {};
  if (int error = 0; read(trouble.reader.get(), &error, sizeof error) == sizeof error) {
    throw std::system_error(error, std::generic_category());
  }
  return child;
}

// Runs shell commands beside the job, on the node of each of these greetings, with the greeting's
// process id in $pid. Returns 0 if no process can be made just now.
pid_t start_step(const std::string& name, const std::string& commands,
                 const std::vector<std::string>& greetings, int output) try {
  std::string nodes;
  for (const std::string& greeting : greetings) {
    nodes += (nodes.empty() ? "" : ",") + greeting.substr(0, greeting.rfind('='));
  }
  const std::string script =
      R"(for each; do [ "${each%=*}" = "$SLURMD_NODENAME" ] && pid=${each##*=}; done; { )" +
      commands + "; } 2> /dev/null; exit 0";
  Command command{"srun",
                  "--overlap",
                  "--whole",
                  "--mem=0",
                  "--mpi=none",
                  "--input=none",
                  "--label",
                  "--job-name=" + name,
                  "--nodelist=" + nodes,
                  fmt::format("--nodes={}", greetings.size()),
                  fmt::format("--ntasks={}", greetings.size()),
                  "--ntasks-per-node=1",
                  "/bin/sh",
                  "-c",
                  script,
                  "sh"};
  command.insert(command.end(), greetings.begin(), greetings.end());
  return start_srun(command, {STDIN_FILENO, output, output});
} catch (const std::system_error&) {
  return 0;
}

// Only the machines that srun starts are told how many they are.
JobSettings spread_over(int nodes, JobSettings job) {
  job.shape.nodes = nodes;
  return job;
}

// Call run() once. It never returns, because its threads may be waiting for a reader.
class AllocationLauncher {
 public:
  AllocationLauncher(const RunOptions& options, int nodes) : options_(options), nodes_(nodes) {}

  [[noreturn]] void run(const Command& arguments) {
    start_job(arguments);
    {
      os::EventLoop loop;
      const SignalWatch signals(
          loop,
          {.on_interrupt = [this](int signal) { on_interrupt(signal); },
           .on_child_exited = [this](pid_t child, int status) { on_child_exited(child, status); },
           .on_user_signal = [this](int signal) { relay(signal); }});
      while (!srun_status_) {
        const bool has_signals = !to_relay_.empty() || !owed_.is_empty();
        loop.run_once(has_signals ? os::now() + kLookEvery : next_look_at_backlogs_);
        look_at_backlogs();
        address_signals();
        start_messenger();
        if (os::now() >= kill_at_) kill_job();
      }
    }
    _exit(conclude());
  }

 private:
  struct Stream {
    Backlog backlog;
    Errands copying;
    std::atomic<int> complete_machines = 0;
  };

  void start_job(const Command& arguments) {
    Command command{"srun",
                    fmt::format("--nodes={}", nodes_),
                    fmt::format("--ntasks={}", nodes_),
                    "--ntasks-per-node=1",
                    "--whole",
                    "--mpi=none",
                    "--export=ALL",
                    "--input=0",
                    "--label",
                    "--kill-on-bad-exit=0",
                    "--wait=0",  // a machine may still wait for filters when the others have ended
                    std::filesystem::read_symlink("/proc/self/exe")};
    // Jobs of one machine run side by side, as they do from a shell that is on the node.
    if (nodes_ == 1) command.insert(command.begin() + 1, "--overlap");
    command.insert(command.end(), arguments.begin(), arguments.end());
    Pipe input;
    Pipe output;
    Pipe error;
    // Outside our session srun would take a terminal's input even while we are in the background.
    const bool reads_terminal = isatty(STDIN_FILENO) != 0;
    const bool lends_input = InputLender::can_lend();
    try {
      srun_ =
          start_srun(command, {reads_terminal || lends_input ? input.reader.get() : STDIN_FILENO,
                               output.writer.get(), error.writer.get()});
    } catch (const std::system_error& why) {
      throw LaunchError(
          fmt::format("cannot run srun to reach the allocation's {} nodes: {}; give --local-nodes "
                      "1 to stay here",
                      nodes_, why.what()));
    }
    if (reads_terminal) std::thread(copy_input, std::move(input.writer)).detach();
    if (lends_input) std::thread(&InputLender::lend, &input_, std::move(input.writer)).detach();
    copy(output.reader.release(), STDOUT_FILENO, sinks_[0]);
    copy(error.reader.release(), STDERR_FILENO, error_sink_);
  }

  // In the background a read would stop this whole process, whether or not rank 0 wants input.
  // With SIGTTIN blocked it fails instead.
  static void copy_input(const os::FileDescriptor& pipe) {
    sigset_t background_read;
    sigemptyset(&background_read);
    sigaddset(&background_read, SIGTTIN);
    pthread_sigmask(SIG_BLOCK, &background_read, nullptr);
    std::array<char, 4 * kKiB> chunk;
    while (true) {
      const ssize_t count = read(STDIN_FILENO, chunk.data(), chunk.size());
      if (count < 0 && errno == EIO && tcgetpgrp(STDIN_FILENO) > 0) {
        std::this_thread::sleep_for(kTryTerminalEvery);
      } else if (count <= 0 ||
                 write_all(pipe.get(), {chunk.data(), static_cast<std::size_t>(count)}) != 0) {
        return;
      }
    }
  }

  void copy(int pipe, int destination, LineSink& sink) {
    Stream& stream = streams_.at(destination - STDOUT_FILENO);
    std::thread([this, pipe, destination, &stream] {
      SrunPacketReader news(std::bind_front(&AllocationLauncher::on_packet_arrived, this));
      stream.backlog.fill_from(pipe, [&](std::string_view bytes) {
        if (destination == STDERR_FILENO) news.take(bytes);
      });
    }).detach();
    stream.copying.add([this, destination, &sink, &stream] {
      const auto on_trouble = [this](int error) { on_output_lost(std::strerror(error)); };
      stream.complete_machines =
          SrunOutput(destination, sink, greetings_, on_trouble).run(stream.backlog);
    });
  }

  // On the thread that reads standard error from srun. That is ahead of our own reader, who may not
  // begin before we have taken all its input.
  void on_packet_arrived(int /*machine*/, SrunPacket kind, std::string_view body) {
    if (kind == SrunPacket::kText) return;
    if (kind == SrunPacket::kInputTally) return input_.on_tally_opened(body);
    if (kind == SrunPacket::kReport) {
      if (Json::accept(body)) report_ = body;
      return;
    }
    int number = 0;
    std::from_chars(body.data(), body.data() + body.size(), number);
    if (kind == SrunPacket::kInputRead) return input_.on_read(number);
    if (kind == SrunPacket::kHello) has_a_machine_joined_ = true;
    if (kind == SrunPacket::kFailure) worst_code_ = std::max(worst_code_.load(), number);
    if (kind == SrunPacket::kFailure || kind == SrunPacket::kGoodbye) has_a_machine_left_ = true;
    has_news_ = true;
  }

  void on_output_lost(const std::string& why) {
    if (has_lost_output_.exchange(true)) return;
    say("the ranks' output is being lost: " + why);
  }

  void on_child_exited(pid_t child, int wait_status) {
    if (child == srun_) srun_status_ = wait_status;
    if (child == messenger_) on_messenger_ended();
    if (child == tally_reader_) {
      tally_reader_ = 0;
      is_tally_out_of_reach_ = true;
    }
    if (child == examiner_) {
      examiner_ = 0;
      if (wait_status == 0 && is_same_silence_ && !has_killed_job_) {
        have_all_stopped_ = true;
        kill_job();
      }
    }
    if (child != lookout_) return;
    lookout_ = 0;
    if (wait_status != 0) return;  // another will try
    for (Stream& stream : streams_) stream.backlog.lift_limit();
  }

  void on_interrupt(int signal) {
    const bool is_first = interrupted_by_ == 0;
    if (is_first) {
      interrupted_by_ = signal;
      greeted_by_ = os::now() + kGreetingTimeout;
    }
    is_user_waiting_ = !is_first || signal != SIGTERM;
    if (is_user_waiting_) {
      // To the machines a second SIGTERM might look like an echo of the first.
      relay(is_first ? signal : SIGINT);
    } else {
      relay(relayed_sigterm());
    }
    kill_at_ = std::min(kill_at_, os::now() + (is_user_waiting_ ? kInterruptSlack
                                                                : options_.grace + kSigtermSlack));
  }

  void relay(int signal) {
    if (std::ranges::count(to_relay_, signal) == 0) to_relay_.push_back(signal);
  }

  void address_signals() {
    if (to_relay_.empty()) return;
    const std::vector<std::string> machines = greetings_.all();
    if (std::ssize(machines) < nodes_ && os::now() < greeted_by_) return;
    const int signal = to_relay_.front();
    to_relay_.pop_front();
    owed_.add(signal, machines);
    // If no rank has started, there is nothing to save.
    if (machines.empty() && !is_user_signal(signal)) kill_job();
  }

  // Slurm can only signal every process of a step, which kills wrapper scripts and filters. So a
  // step of its own, the messenger, signals just the `sluice run` on each node.
  void start_messenger() {
    if (owed_.is_empty() || messenger_ != 0 || os::now() < retry_at_) return;
    confirmations_ = os::FileDescriptor(memfd_create("confirmations", MFD_CLOEXEC));
    if (!confirmations_) return;
    messenger_ = start_step("sluice-signal", SignalQueue::kCommands, owed_.take_errands(),
                            confirmations_.get());
    if (messenger_ == 0) on_messenger_ended();
  }

  void on_messenger_ended() {
    messenger_ = 0;
    std::string printed(std::max<off_t>(lseek(confirmations_.get(), 0, SEEK_END), 0), '\0');
    std::ignore = pread(confirmations_.get(), printed.data(), printed.size(), 0);
    if (owed_.settle(printed)) {
      retry_after_ = {};
      return;
    }
    if (retry_after_ == Duration{}) {
      lines_to_say_.add([this] { say("Slurm has not passed a signal on yet; trying again"); });
    }
    retry_after_ = std::clamp(2 * retry_after_, kShortestRetry, kLongestRetry);
    retry_at_ = os::now() + retry_after_;
  }

  // It waits for the reader.
  void say(const std::string& line) {
    error_sink_.write(STDERR_FILENO, kLauncher, "sluice: " + line + "\n");
  }

  void look_at_backlogs() {
    if (os::now() < next_look_at_backlogs_) return;
    next_look_at_backlogs_ = os::now() + kLookAtBacklogsEvery;
    const bool is_held_up = streams_[0].backlog.is_full() || streams_[1].backlog.is_full();
    // Without the tally, we can get at a report on the input only by reading what is ahead of it.
    const bool needs_report = is_tally_out_of_reach_ && input_.awaited_tally();
    for (Stream& stream : streams_) stream.backlog.allow_more(needs_report);
    watch_for_slow_reader(is_held_up);
    watch_for_frozen_machines(is_held_up);
  }

  // Slurm sees nothing wrong with a frozen task, and srun would wait for ever. So once a machine
  // has left, we stay only as long as another sends pulses. Counting looks leaves out
  // any time for which we were paused ourselves, and pulses may also be queued behind a slow
  // reader.
  void watch_for_frozen_machines(bool is_held_up) {
    if (has_news_.exchange(false) || is_held_up) {
      silent_for_ = {};
      examine_at_ = kSuspiciousSilence;
      is_same_silence_ = false;
    }
    if (has_killed_job_) return;
    silent_for_ += kLookAtBacklogsEvery;
    // A machine sends no pulses during the join.
    const bool have_all_joined = std::ssize(greetings_.all()) >= nodes_;
    if (!has_a_machine_left_) {
      if (have_all_joined) examine_silent_machines();
      return;
    }
    const Duration patience = options_.job.silence_limit.with_slack() + options_.grace +
                              (have_all_joined ? Duration{} : options_.start_timeout());
    // The others would wait in vain for one that has left before the join.
    if (silent_for_ < (has_a_machine_joined_ ? patience : kLastWords)) return;
    has_given_up_machines_ = true;
    kill_job();
  }

  // All machines also fall silent when srun is stopped or cut off from them. So a step of its own,
  // the examiner, must find that each has been stopped, and has not run for as long as the limit.
  void examine_silent_machines() {
    const SilenceLimit limit = options_.job.silence_limit;
    if (silent_for_ < examine_at_ || examiner_ != 0 || limit.chosen == SilenceLimit::kOff) return;
    const os::FileDescriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
    if (!nowhere) return;
    is_same_silence_ = true;
    examine_at_ = 2 * silent_for_;  // an allocation has only so many steps
    const std::string commands = fmt::format(
        "look() {{ grep -e ^State -e ctxt_switches /proc/$pid/status; }}; before=$(look); "
        "case $before in *'(stopped)'*) sleep {} ;; *) exit 1 ;; esac && "
        "[ \"$(look)\" = \"$before\" ] || exit 1",
        std::chrono::ceil<std::chrono::seconds>(limit.with_slack() + options_.grace).count());
    examiner_ = start_step("sluice-stopped", commands, greetings_.all(), nowhere.get());
  }

  void watch_for_slow_reader(bool is_held_up) {
    held_up_for_ = std::max(
        Duration{}, held_up_for_ + (is_held_up ? kLookAtBacklogsEvery : -kLookAtBacklogsEvery));
    if (held_up_for_ < kSlowReader) return;
    held_up_for_ = {};
    if (lookout_ == 0) start_lookout();
    if (tally_reader_ == 0) start_tally_reader();
  }

  // srun drops whatever we have not read a minute after its last task has exited. So another step,
  // the lookout, waits for that moment. We then take all the rest into memory, which is no more
  // than Slurm's buffers and sockets held.
  void start_lookout() {
    const std::vector<std::string> machines = greetings_.all();
    const os::FileDescriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
    if (machines.empty() || !nowhere) return;
    lookout_ =
        start_step("sluice-wait", "trap '' USR1 USR2 TERM; while kill -0 $pid; do sleep 3; done",
                   machines, nowhere.get());
  }

  // Machine 0's reports on the input may be stuck behind the output. See lent_input.h.
  void start_tally_reader() try {
    const std::optional<std::string> place = input_.awaited_tally();
    if (!place) return;
    Pipe reports;
    tally_reader_ = start_step("sluice-input", "trap '' USR1 USR2 TERM; cat /proc/$pid", {*place},
                               reports.writer.get());
    std::thread([this, pipe = std::move(reports.reader)] {
      SrunPacketReader news(std::bind_front(&AllocationLauncher::on_packet_arrived, this));
      std::array<char, kKiB> chunk;
      while (true) {
        const ssize_t count = TEMP_FAILURE_RETRY(read(pipe.get(), chunk.data(), chunk.size()));
        if (count <= 0) return;
        news.take({chunk.data(), static_cast<std::size_t>(count)});
      }
    }).detach();
  } catch (const std::exception&) {
    // Descriptors or threads have run out. The job is sound, and can still wait for its reader.
  }

  void kill_job() {
    if (srun_status_) return;  // its id is no longer its own
    kill(srun_, std::exchange(has_killed_job_, true) ? SIGKILL : SIGTERM);
    kill_at_ = os::now() + kSrunEndLimit;
  }

  // False if the user has not let us wait for a slow reader.
  bool wait_for_output(const Ending& ending) const {
    // Ranks that have saved their state after SIGTERM may well exit with a code of their own.
    const bool has_grace = !is_user_waiting_ && !has_killed_job_ &&
                           ending.exit_code != os::exit_code_for_signal(SIGTERM);
    const Duration limit =
        std::max(kTimeoutWhenInterrupted, has_grace ? options_.grace : Duration{});
    Time deadline = ending.interrupted ? os::now() + limit : kNever;
    for (const Stream& stream : streams_) {
      while (!stream.copying.are_done_within(kLookEvery)) {
        if (os::now() >= deadline) return false;
        if (wait_for_interrupt({}) == 0) continue;
        deadline = os::now() + (has_had_only_a_sigterm() ? options_.grace : Duration{});
      }
    }
    return true;
  }

  void write_missing_report(const Ending& ending) const try {
    const std::string& path = options_.report_path;
    // A named pipe may have lost its reader with machine 0.
    if (std::error_code missing; !descriptor_named(path) && std::filesystem::exists(path, missing))
      return;
    write_report(path, report_json({.job = spread_over(nodes_, options_.job),
                                    .elapsed = os::now() - began_,
                                    .exit_code = ending.exit_code,
                                    .failure = JobFailure{0, ending.exit_code, ending.cause}}));
  } catch (const LaunchError&) {
    // The path may be meant for machine 0's host.
  }

  void print_report(Ending& ending) {
    const auto error = std::make_shared<int>();
    const auto print = [this, ending, error] {
      const int fd = descriptor_named(options_.report_path).value_or(STDOUT_FILENO);
      const std::string json = corrected_report(*report_, ending.exit_code, ending.cause);
      *error = fd == STDOUT_FILENO   ? sinks_[0].write(fd, kLauncher, json)
               : fd == STDERR_FILENO ? error_sink_.write(fd, kLauncher, json)
                                     : write_all(fd, json);
      if (*error != 0) say(fmt::format("cannot write the report: {}", std::strerror(*error)));
    };
    if (do_last_errand(ending, print) && *error != 0 && ending.exit_code == 0)
      ending.exit_code = kExitFailure;
  }

  void wait_for_steps(Duration limit) const {
    const Time deadline = os::now() + limit;
    for (const pid_t step : {messenger_, lookout_, tally_reader_, examiner_}) {
      while (step != 0 && waitpid(step, nullptr, WNOHANG) == 0 && os::now() < deadline)
        std::this_thread::sleep_for(kLookEvery);
    }
  }

  int conclude() {
    for (const pid_t step : {messenger_, lookout_, tally_reader_, examiner_}) {
      if (step != 0) kill(step, SIGTERM);
    }
    Ending ending{os::exit_code_of(*srun_status_)};
    ending.interrupted = is_user_waiting_ || (interrupted_by_ != 0 && ending.exit_code != 0);
    const bool has_copied_all = wait_for_output(ending);
    ending.interrupted |= !has_copied_all;
    // Without a lookout, srun may have dropped some.
    const bool is_whole = std::ranges::all_of(
        streams_, [this](const Stream& stream) { return stream.complete_machines == nodes_; });
    std::string line;
    // srun's code is the highest of its tasks', which may be that of an agent that was killed.
    if (worst_code_ != 0) ending.exit_code = worst_code_;
    bool is_report_ours = false;
    if (have_all_stopped_) {
      ending.exit_code = kExitFailure;
      ending.cause =
          "every machine has been stopped for more than " + options_.job.silence_limit.text();
      line = os::fatal_line(ending.cause);
      is_report_ours = true;
    } else if (has_given_up_machines_ && !has_a_machine_joined_) {
      line = "a machine has failed before the job began, so srun has ended the others";
    } else if (has_given_up_machines_ && worst_code_ != 0) {
      line =
          "a machine was still silent after the job had failed, so srun has killed what was left";
    } else if (has_given_up_machines_ && is_whole && !has_lost_output_) {
      ending.exit_code = 0;  // every machine had done all its work
    } else if (has_given_up_machines_) {
      ending.exit_code = kExitFailure;
      line = ending.cause =
          "the ranks have finished, but a machine fell silent and srun has killed it, so output "
          "may be lost";
    } else if (has_killed_job_) {
      ending = {os::exit_code_for_signal(interrupted_by_), true,
                interruption_cause(interrupted_by_)};
      line = os::fatal_line(ending.cause);
    } else if (ending.exit_code != 0 && worst_code_ == 0 && interrupted_by_ == 0 &&
               (!is_whole || WIFSIGNALED(*srun_status_))) {
      // No machine has lived to give a cause.
      ending.cause = "srun " + os::describe_exit(*srun_status_);
      if (WIFSIGNALED(*srun_status_)) ending.exit_code = kExitFailure;
      line = os::fatal_line(ending.cause);
      is_report_ours = streams_[1].complete_machines == 0;
    } else if (ending.exit_code == 0 && (has_lost_output_ || !is_whole)) {
      ending = {kExitFailure, ending.interrupted, kOutputWasLost};
      if (!has_lost_output_) line = ending.cause;
    } else if (ending.exit_code == 0 && input_.error() != 0) {
      ending.exit_code = kExitFailure;
      line = ending.cause =
          fmt::format("rank 0's input was cut short: {}", std::strerror(input_.error()));
    }
    if (has_copied_all && report_) is_report_ours = false;
    // Machine 0 does not know if another has lost output, or a wrapper, after the job's end.
    if (ending.exit_code != 0 && !options_.report_path.empty()) {
      do_last_errand(ending, [this, ending, is_report_ours] {
        if (is_report_ours) write_missing_report(ending);
        correct_report(options_.report_path, ending.exit_code, ending.cause);
      });
    }
    if (line.empty() && !has_copied_all && has_had_only_a_sigterm()) line = kOutputWasLost;
    // Otherwise it would get stuck behind the same reader.
    const bool is_error_free =
        !output_and_error_are_one_file() && streams_[1].copying.are_done_within({});
    if (!line.empty() && (has_copied_all || is_error_free)) {
      do_last_errand(ending, [this, line] { say(line); });
    }
    if (has_copied_all && report_) print_report(ending);
    wait_for_steps(ending.interrupted ? kTimeoutWhenInterrupted : kSrunEndLimit);
    return ending.exit_code;
  }

  const RunOptions& options_;
  const int nodes_;
  const Time began_ = os::now();
  InputLender input_;
  std::array<LineSink, 2> sinks_;
  LineSink& error_sink_ = sinks_[output_and_error_are_one_file() ? 0 : 1];
  std::atomic<bool> has_lost_output_ = false;
  Greetings greetings_;
  std::array<Stream, 2> streams_;
  std::optional<std::string> report_;  // for a descriptor of ours; read it once they have ended

  pid_t srun_ = 0;
  std::optional<int> srun_status_;
  pid_t messenger_ = 0;       // one at a time, so that signals keep their order
  std::deque<int> to_relay_;  // until the machines have greeted us
  SignalQueue owed_;
  os::FileDescriptor confirmations_;  // the messenger's output
  Duration retry_after_{};
  Time retry_at_{};
  Errands lines_to_say_;
  Time greeted_by_ = kNever;  // a user signal waits for as long as the join takes
  pid_t lookout_ = 0;
  pid_t tally_reader_ = 0;
  bool is_tally_out_of_reach_ = false;
  Duration held_up_for_{};
  Time next_look_at_backlogs_{};
  int interrupted_by_ = 0;
  bool is_user_waiting_ = false;
  Time kill_at_ = kNever;  // in case no messenger gets through
  bool has_killed_job_ = false;
  std::atomic<int> worst_code_ = 0;  // of the machines that have said that they fail
  std::atomic<bool> has_a_machine_joined_ = false;
  std::atomic<bool> has_a_machine_left_ = false;
  std::atomic<bool> has_news_ = false;
  Duration silent_for_{};
  bool has_given_up_machines_ = false;
  pid_t examiner_ = 0;
  Duration examine_at_ = kSuspiciousSilence;  // in the silence
  bool is_same_silence_ = false;              // as when the examiner was started
  bool have_all_stopped_ = false;
};

}  // namespace

void run_in_allocation(const RunOptions& options, int nodes, const Command& arguments) {
  prepare_process();
  const char* const labels = std::getenv(kLabelVariable);
  setenv(kBelowSrunVariable, labels ? labels : "", 1);
  // These would have srun write our packets somewhere else, or in another way.
  for (const char* name : {"SLURM_STDOUTMODE", "SLURM_STDERRMODE", "SLURM_UNBUFFEREDIO",
                           "SRUN_OUTPUT", "SRUN_ERROR"}) {
    unsetenv(name);
  }
  // These place ranks, and would have srun start several of us on a node.
  for (const char* name : {"SLURM_HOSTFILE", "SLURM_DISTRIBUTION", "SLURM_ARBITRARY_NODELIST"}) {
    unsetenv(name);
  }
  // srun refuses these beside our --whole and --overlap.
  for (const char* name : {"SLURM_EXACT", "SLURM_EXCLUSIVE"}) unsetenv(name);
  // Machine 0 does not share our output, so it would replace that file.
  if (std::error_code missing;
      is_regular_file(std::filesystem::symlink_status(options.report_path, missing)) &&
      is_stream(options.report_path)) {
    throw LaunchError(fmt::format(
        "the report {} is also the file for the job's output; give --report /dev/stdout",
        options.report_path));
  }
  try {
    if (!options.report_path.empty())
      claim_report_path(options.report_path, spread_over(nodes, options.job));  // srun may fail
  } catch (const LaunchError&) {
    // Machine 0 may be another host, and is the one to judge any path but a descriptor's.
    if (descriptor_named(options.report_path)) throw;
  }
  hold_signals();
  AllocationLauncher(options, nodes).run(arguments);
}

}  // namespace sluice::launch
