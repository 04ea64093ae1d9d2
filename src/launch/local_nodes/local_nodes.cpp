#include "launch/local_nodes/local_nodes.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>

#include "launch/local_nodes/local_board.h"
#include "launch/net/sockets.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/host_name.h"
#include "os/resource_limits.h"

namespace sluice::launch {
namespace {

// An agent that is still there this long after its ranks were due to be killed is stuck or stopped.
constexpr Duration kAgentEndLimit = kFarewellLimit + std::chrono::seconds(1);
constexpr Duration kOtherMachinesHeadStart = std::chrono::seconds(5);

Ending serve_as_agent(const Launch& launch, LocalBoard& board, NodeId self,
                      os::FileDescriptor listener) {
  const JobSettings& job = launch.options.job;
  os::EventLoop loop;
  const auto on_failure = [&](const JobFailure& failure) {
    if (board.launcher_is_alive()) {
      board.post_failure(failure);
    } else if (self == 0) {
      launch.console.say_job_failed(failure.cause);
    }
  };
  NodeSupervisor supervisor(launch,
                            {.job = job,
                             .self = self,
                             .key = board.key(),
                             .listener = std::move(listener),
                             .addresses = {board.addresses().begin(), board.addresses().end()},
                             .host_names = std::vector(job.shape.nodes, os::host_name()),
                             .nodes_on_host = job.shape.nodes,
                             .grace = launch.options.grace,
                             .is_supervised = true,
                             .start_timeout = launch.options.start_timeout()},
                            loop, on_failure);
  board.watch_alarm(loop,
                    [&](const JobFailure& why) { supervisor.fail(why.cause, why.exit_code); });
  if (std::optional<StatusService>& status_service = supervisor.status_service();
      status_service && self == 0 && !launch.options.report_path.empty()) {
    status_service->pass_figures_to(std::bind_front(&LastFigures::store, &board.last_figures()));
  }
  Ending ending = supervisor.run();
  if (!ending.cause.empty()) board.post_ending_cause(ending.cause);
  if (supervisor.were_ranks_interrupted()) board.mark_ranks_interrupted();
  board.mark_ended(self);  // before any wait for a core dump, which the launcher may take over
  return ending;
}

[[noreturn]] void become_agent(const Launch& launch, LocalBoard& board, NodeId self,
                               os::FileDescriptor listener) {
  prctl(PR_SET_NAME, "sluice-agent");
  Ending ending{kExitFailure};
  try {
    if (!board.wait_for_start()) _exit(kExitFailure);
    ending = serve_as_agent(launch, board, self, std::move(listener));
  } catch (const std::exception& error) {
    board.post_failure({self, kExitFailure, fmt::format("machine {}: {}", self, error.what())});
  }
  launch.console.finish(ending.interrupted, launch.options.grace);
  _exit(ending.exit_code);
}

// The process that the user started. It forks an agent for each machine, each of which runs a
// NodeSupervisor, and takes no part in the job itself. It tells the user of the first failure that
// any agent posts, passes signals on, and ends the job if an agent dies. Call run() once.
class LocalLauncher {
 public:
  explicit LocalLauncher(const Launch& launch)
      : launch_(launch), board_(launch.options.job.shape.nodes) {}

  Ending run() {
    start_agents();
    os::EventLoop loop;
    SignalWatch signals(
        loop,
        {.on_interrupt = [this](int signal) { on_interrupt(signal); },
         .on_child_exited = [this](pid_t child, int status) { on_child_exited(child, status); },
         .on_child_stopped_or_continued =
             [this](pid_t child, bool is_stopped) {
               on_child_stopped_or_continued(child, is_stopped);
             },
         .on_user_signal = [this](int signal) { pass_on(signal); }});
    board_.watch_failures(loop, [this](const JobFailure& failure) { on_failure(failure); });
    while (is_waiting() && (os::now() < countdown_.deadline() || is_only_output_left())) {
      loop.run_once(
          std::min(is_only_output_left() ? kNever : countdown_.deadline(), first_stop_limit()));
      const Time now = os::now();
      signals.poll();  // we may have been paused ourselves while an agent was continued
      give_up_stopped_agents(now);
    }
    loop.run_once(Time{});  // a failure posted just before the last exit
    descendants_.kill_all();
    return conclude();
  }

 private:
  // Each listener is closed here once its agent has it, so we need only a few descriptors.
  void start_agents() {
    const NodeId nodes = launch_.options.job.shape.nodes;
    for (NodeId node = 0; node < nodes; ++node) {
      os::FileDescriptor listener;
      if (nodes > 1) {
        listener = listen_on(loopback_address());
        board_.addresses()[node] = local_address(listener.get());
      }
      const pid_t agent = os::make_process();
      if (agent == 0) become_agent(launch_, board_, node, std::move(listener));
      agents_[agent] = node;
    }
    board_.start();
  }

  // A dead agent's ranks become our children, and get their grace like any others.
  bool is_waiting() const { return !agents_.empty() || (alarm_ && descendants_.any_left()); }

  // The ranks have finished within their grace, which is no limit on a slow reader. An agent that
  // is still here waits for that reader with a line of its own.
  bool is_only_output_left() const {
    return !failure_ && !alarm_ && !is_interrupted_again_ && interrupted_by_ == SIGTERM &&
           std::ranges::all_of(agents_,
                               [this](const auto& each) { return board_.has_ended(each.second); });
  }

  void on_child_exited(pid_t child, int wait_status) {
    if (const auto agent = agents_.extract(child)) {
      stopped_.erase(child);
      if (!board_.has_ended(agent.mapped())) {
        raise_alarm(fmt::format("the agent of machine {} {}", agent.mapped(),
                                os::describe_exit(wait_status)));
      } else if (exit_code_ == 0) {
        exit_code_ = os::exit_code_of(wait_status);
      }
    } else if (child == launch_.console.forwarder()) {
      raise_alarm(forwarder_death_cause(wait_status));
    }
  }

  // Other machines notice a stopped agent first. But there may be none, or none that still runs.
  void on_child_stopped_or_continued(pid_t child, bool is_stopped) {
    stopped_.erase(child);
    if (!is_stopped || !agents_.contains(child)) return;
    stopped_[child] =
        os::now() + launch_.options.job.silence_limit.with_slack() + kOtherMachinesHeadStart;
  }

  Time first_stop_limit() const {
    Time first = kNever;
    for (const auto& [agent, limit] : stopped_) first = std::min(first, limit);
    return first;
  }

  void give_up_stopped_agents(Time now) {
    std::erase_if(stopped_, [&](const auto& entry) {
      const auto& [agent, limit] = entry;
      if (limit > now) return false;
      if (failure_) return true;  // the countdown has begun
      raise_alarm(fmt::format("the agent of machine {} has been stopped for more than {}",
                              agents_.at(agent), launch_.options.job.silence_limit.text()));
      kill(agent, SIGKILL);
      return true;
    });
  }

  // The agents would notice a dead one only by its silence, ten seconds later.
  void raise_alarm(const std::string& cause) {
    if (alarm_) return;
    alarm_ = JobFailure{.exit_code = kExitFailure, .cause = cause};
    board_.raise_alarm(*alarm_);
    end_within(launch_.options.grace);
  }

  void on_failure(const JobFailure& failure) {
    if (failure_) return;
    failure_ = failure;
    launch_.console.say_job_failed(failure.cause);
    end_within(launch_.options.grace);
  }

  void on_interrupt(int signal) {
    is_interrupted_again_ = interrupted_by_ != 0;
    if (is_interrupted_again_) return countdown_.kill_within({});
    interrupted_by_ = signal;
    descendants_.stop_sparing_core_dumps();
    pass_on(signal);
    end_within(signal == SIGTERM ? launch_.options.grace : kInterruptGrace);
  }

  void pass_on(int signal) const {
    for (const auto& [agent, node] : agents_) kill(agent, signal);
  }

  void end_within(Duration grace) { countdown_.kill_within(grace + kAgentEndLimit); }

  Ending conclude() {
    // If no agent was left to declare the job failed for our reason, we do it ourselves.
    if (alarm_) on_failure(*alarm_);
    const bool finished_within_the_grace = interrupted_by_ == SIGTERM && agents_.empty();
    if (interrupted_by_ != 0 && !finished_within_the_grace) {
      on_failure(
          {0, os::exit_code_for_signal(interrupted_by_), interruption_cause(interrupted_by_)});
    }
    Ending ending{exit_code_, false, board_.ending_cause()};
    if (failure_)
      ending = {shell_exit_code(failure_->exit_code), interrupted_by_ != 0, failure_->cause};
    // If it came after the ranks' end, it is the wait for the reader that must answer it.
    if (finished_within_the_grace && !alarm_ && !board_.were_ranks_interrupted() &&
        has_had_only_a_sigterm()) {
      ending.interrupted = false;
      put_back_the_sigterm();
    }
    if (!board_.has_ended(0)) write_report_for_machine_zero(ending);
    return ending;
  }

  void write_report_for_machine_zero(Ending& ending) {
    const Report report{.job = launch_.options.job,
                        .host_names = std::vector(launch_.options.job.shape.nodes, os::host_name()),
                        .elapsed = os::now() - began_,
                        .exit_code = ending.exit_code,
                        .failure = failure_,
                        .measurements = board_.last_figures().load()};
    FinalReport(launch_.options, 0).write_at_the_end(report, ending, launch_.console);
  }

  const Launch& launch_;
  const Time began_ = os::now();
  Descendants descendants_;
  LocalBoard board_;
  std::unordered_map<pid_t, NodeId> agents_;
  std::unordered_map<pid_t, Time> stopped_;  // until when that is only delay
  std::optional<JobFailure> alarm_;          // what we told the agents
  std::optional<JobFailure> failure_;        // what we told the user
  int exit_code_ = 0;
  int interrupted_by_ = 0;
  bool is_interrupted_again_ = false;
  Countdown countdown_;  // we have no other machine to tell, so we leave as soon as we have killed
};

}  // namespace

Ending run_local_nodes(const Launch& launch) { return LocalLauncher(launch).run(); }

}  // namespace sluice::launch
