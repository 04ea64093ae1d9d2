#include "launch/node/node_supervisor.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/quantity.h"
#include "launch/binding/binding.h"
#include "launch/process/filters.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/process_state.h"
#include "protocol/common/liveness.h"
#include "shm/segment.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

constexpr Time kAtOnce{};
constexpr Duration kSpawnSlice = 5ms;  // between two turns of the service
constexpr Duration kSpawnRetry = 10ms;

std::unique_ptr<NodeService> make_service(const RunOptions& options, AgentSetup setup,
                                          std::span<const os::CpuSet> rank_cpus,
                                          os::EventLoop& loop) {
  setup.rank_cpus.assign(rank_cpus.begin(), rank_cpus.end());
  return options.library == Library::kSystem ? make_pmi_service(options, std::move(setup), loop)
                                             : make_agent_service(std::move(setup), loop);
}

const Program& program_of(const Launch& launch, RankId rank) {
  return launch.programs[launch.options.application_of(rank)];
}

// The signal that has killed a process, or one whose code it passed on, if a job may outlive that
// signal; or else 0.
int survivable_signal_of(int wait_status) {
  const int signal = os::exit_code_of(wait_status) - os::exit_code_for_signal(0);
  return signal == SIGTERM || signal == SIGUSR1 || signal == SIGUSR2 ? signal : 0;
}

}  // namespace

NodeSupervisor::NodeSupervisor(const Launch& launch, AgentSetup setup, os::EventLoop& loop,
                               FailureHandler on_failure)
    : launch_(launch),
      loop_(loop),
      self_(setup.self),
      host_names_(setup.host_names),
      final_report_(launch.options, self_),
      on_failure_(std::move(on_failure)),
      began_(os::now()),
      rank_cpus_(bind_ranks(launch.options, launch.programs, setup)),
      service_(make_service(launch.options, std::move(setup), rank_cpus_, loop)),
      signals_(loop, {[this](int signal) { on_interrupt(signal); },
                      [this](pid_t child, int status) { on_child_exited(child, status); },
                      [this](pid_t child, bool stopped) {
                        on_child_stopped_or_continued(child, stopped);
                      },
                      [this](int signal) { on_user_signal(signal); }}),
      trap_(std::in_place, loop, std::bind_front(&NodeSupervisor::on_other_mpi, this)),
      first_rank_(launch.options.job.shape.first_rank(self_)),
      end_rank_(launch.options.job.shape.first_rank(self_ + 1)),
      exec_errors_(end_rank_ - first_rank_),
      wrappers_(launch.options.job.silence_limit),
      hidden_mpi_(launch.options, launch.programs),
      filters_(launch.options) {
  if (Machine* machine = service_->machine()) {
    status_service_.emplace(launch.options, std::bind_front(&Console::say, &launch.console),
                            *machine, loop);
  }
}

Ending NodeSupervisor::run() {
  do {
    const Time next_start = start_ranks();
    const Time next_look =
        std::min({look_below_wrappers(), look_for_hidden_mpi(), watch_filters()});
    service_->turn(std::min({next_start, next_look, check_stopped_at_, user_signals_.deadline(),
                             countdown_.deadline()}));
    if (check_stopped_at_ != kNever && os::now() >= check_stopped_at_) {
      check_stopped_ranks();
      service_->turn(kAtOnce);
    }
    if (status_service_) status_service_->turn();
    if (trap_ && service_->has_started()) on_started();
    if (user_signals_.is_due()) user_signals_.deliver(recipients());
    if (service_->is_terminating()) begin_termination();
    notice_failure();
  } while (!is_over());
  return conclude();
}

void NodeSupervisor::fail(const std::string& what, int exit_code) {
  if (!service_->failure()) service_->fail(what, exit_code);
}

// Returns when to call it again.
Time NodeSupervisor::start_ranks() {
  if (next_rank_ == end_rank_ || failed_) return kNever;
  try {
    const Time slice_end = os::now() + kSpawnSlice;
    do {
      if (!start_next_rank()) return os::now() + kSpawnRetry;
    } while (next_rank_ < end_rank_ && os::now() < slice_end);
  } catch (const std::system_error& error) {
    fail_to_start(next_rank_, error.what());
  }
  return kAtOnce;
}

void NodeSupervisor::fail_to_start(RankId rank, std::string_view why) {
  fail(fmt::format("rank {} could not be started ({})", rank, why), kExitNoProgram);
}

RankStreams NodeSupervisor::open_streams() {
  const auto open = [this] {
    return RankStreams{.has_input = next_rank_ == 0, .output = Pipe(), .error = Pipe()};
  };
  try {
    return open();
  } catch (const std::system_error&) {
    loop_.drop_strangers();
    return open();
  }
}

bool NodeSupervisor::start_next_rank() {
  const RankStreams streams = open_streams();
  if (!launch_.console.adopt(streams)) return false;
  filters_.note_own_pipes(streams);
  RankInheritance inheritance = service_->prepare(next_rank_);
  if (!rank_cpus_.empty()) inheritance.cpus = rank_cpus_[next_rank_ - first_rank_];
  if (!rank_cpus_.empty() && !launch_.options.bind_to) {
    inheritance.environment.push_back(
        fmt::format("{}={}", shm::kLooseBindingVariable, inheritance.cpus.list()));
  }
  std::ranges::move(place_variables(launch_.options.job.shape, next_rank_),
                    std::back_inserter(inheritance.environment));
  if (trap_) std::ranges::move(trap_->environment(), std::back_inserter(inheritance.environment));
  const pid_t child = spawn_rank(program_of(launch_, next_rank_), streams, inheritance,
                                 exec_errors_[next_rank_ - first_rank_]);
  service_->on_rank_started(next_rank_, child);
  running_[child] = next_rank_++;
  return true;
}

void NodeSupervisor::on_child_exited(pid_t child, int wait_status) {
  if (const auto rank = running_.extract(child)) {
    stopped_.erase(rank.mapped());
    if (const int error = exec_errors_[rank.mapped() - first_rank_]) {
      fail_to_start(rank.mapped(), fmt::format("{}: {}", program_of(launch_, rank.mapped()).path,
                                               std::strerror(error)));
    }
    if (wait_status == 0 && !service_->has_started()) {
      if (const auto cause = hidden_mpi_.blame(rank.mapped())) fail(*cause, kExitFailure);
    }
    if (outlive_wrapper(rank.mapped(), wait_status)) return;
    if (is_terminating_ && WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM) {
      fail_as_interrupted(SIGTERM);
    }
    service_->on_rank_exited(rank.mapped(), wait_status);
  } else if (child == launch_.console.forwarder()) {
    fail(forwarder_death_cause(wait_status), kExitFailure);
  } else {
    filters_.on_child_exited(child, wait_status);
  }
}

// Before MPI_Init and after MPI_Finalize a rank has no heartbeat, so only its parent can tell.
void NodeSupervisor::on_child_stopped_or_continued(pid_t child, bool is_stopped) {
  const auto rank = running_.find(child);
  if (rank == running_.end()) return;
  stopped_.erase(rank->second);
  if (!is_stopped) return;
  const Time limit = stopped_[rank->second] =
      os::now() + launch_.options.job.silence_limit.with_slack();
  check_stopped_at_ = std::min(check_stopped_at_, limit);
}

void NodeSupervisor::check_stopped_ranks() {
  const Time now = os::now();
  signals_.poll();  // we may have been paused ourselves while a rank was continued
  check_stopped_at_ = kNever;
  for (const auto& [rank, limit] : stopped_) {
    if (limit > now) {
      check_stopped_at_ = std::min(check_stopped_at_, limit);
    } else {
      fail_as_stopped(rank);
    }
  }
}

// Returns when to call it again.
Time NodeSupervisor::look_below_wrappers() {
  if (service_->failure() || service_->watches_heartbeats()) return kNever;
  const std::optional<RankId> rank = wrappers_.find_stopped(running_);
  if (!rank) return wrappers_.deadline();
  fail_as_stopped(*rank);
  return kAtOnce;
}

void NodeSupervisor::fail_as_stopped(RankId rank) {
  fail(fmt::format("rank {} has been stopped for more than {}", rank,
                   launch_.options.job.silence_limit.text()),
       kExitFailure);
}

// Returns when to call it again. It goes on after a failure, of which such a program never hears.
Time NodeSupervisor::look_for_hidden_mpi() {
  if (!trap_) return kNever;
  const std::optional<std::string> cause = hidden_mpi_.look(running_);
  if (!cause) return hidden_mpi_.deadline();
  on_other_mpi(*cause);
  return kAtOnce;
}

// Returns when to call it again.
Time NodeSupervisor::watch_filters() {
  if (failed_) return kNever;
  const bool are_in_mpi = service_->watches_heartbeats();
  const Time due = filters_.deadline(are_in_mpi);
  if (due != kNever && os::now() >= due) look_at_filters(are_in_mpi);
  return filters_.deadline(are_in_mpi);
}

void NodeSupervisor::look_at_filters(bool are_in_mpi) {
  std::vector<FilterWatch::Rank> ranks;
  ranks.reserve(running_.size());
  for (const auto& [child, rank] : running_)
    ranks.push_back({child, process_to_signal(child, rank)});
  filters_.look(ranks, are_in_mpi);
}

// Nothing here has got past MPI_Init, so a grace would only keep the user waiting.
void NodeSupervisor::on_other_mpi(const std::string& cause) {
  fail(cause, kExitFailure);
  countdown_.kill_within({});
}

void NodeSupervisor::on_interrupt(int signal) {
  descendants_.stop_sparing_core_dumps();
  if (interrupted_by_ != 0) {
    // A local agent may get one signal twice, from its sender and from the launcher. So there it is
    // the launcher that counts them.
    if (launch_.options.local_nodes) return;
    fail_as_interrupted(interrupted_by_);
    countdown_.kill_within({});
    return;
  }
  interrupted_by_ = signal;
  if (signal == SIGTERM && (is_terminating_ || !service_->failure())) {
    return is_terminating_ ? pass_on_sigterm() : begin_termination();
  }
  fail_as_interrupted(signal);
  pass_on(signal);
  countdown_.kill_within(kInterruptGrace);
}

// A scheduler sends SIGTERM ahead of its time limit so that the program can write a checkpoint,
// which takes all of its ranks and a working MPI. So the job fails only when the grace is over.
void NodeSupervisor::begin_termination() {
  if (std::exchange(is_terminating_, true)) return;
  note_signal(SIGTERM);
  if (service_->has_started()) {
    service_->begin_termination();
    if (self_ == 0 && !service_->failure()) {
      launch_.console.say(
          fmt::format("SIGTERM: the ranks have {} to finish; a second signal ends the job at once",
                      format_duration(launch_.options.grace)));
    }
  } else {
    fail_as_interrupted(SIGTERM);
  }
  pass_on_sigterm();
  countdown_.kill_within(launch_.options.grace);
}

void NodeSupervisor::fail_as_interrupted(int signal) {
  fail(interruption_cause(signal), os::exit_code_for_signal(signal));
}

// A wrapper script would die of the signal, and its program would never see it.
pid_t NodeSupervisor::process_to_signal(pid_t child, RankId rank) {
  const pid_t program = service_->wrapped_program(rank);
  return program != 0 ? program : child;
}

void NodeSupervisor::on_started() {
  trap_.reset();
  for (const auto& [child, rank] : running_) {
    if (service_->wrapped_program(rank) != 0) wrapped_.insert(rank);
  }
  look_at_filters(false);  // the last look for new ones until MPI_Finalize
  user_signals_.on_job_started();
}

void NodeSupervisor::note_signal(int signal) {
  latest_signal_ = signal;
  filters_.on_signal(signal);
  filters_.add_suspects(awaited_);
  service_->expect_lost_filters();
}

void NodeSupervisor::on_user_signal(int signal) {
  note_signal(signal);
  user_signals_.pass_on(signal, recipients());
}

std::vector<UserSignals::Recipient> NodeSupervisor::recipients() {
  std::vector<UserSignals::Recipient> all;
  for (const auto& [child, rank] : running_) {
    const pid_t program = service_->wrapped_program(rank);
    all.push_back(
        {.child = child, .program = program != 0 || wrapped_.contains(rank) ? program : child});
  }
  return all;
}

void NodeSupervisor::pass_on(int signal) {
  for (const auto& [child, rank] : running_) kill(process_to_signal(child, rank), signal);
}

// Each rank is sent it once at most. If we have only heard of it from another machine, ranks that
// it would kill are left out: they are survivors, and are owed an error from their next MPI call.
void NodeSupervisor::pass_on_sigterm() {
  for (const auto& [child, rank] : running_) {
    const pid_t process = process_to_signal(child, rank);
    const bool is_due = interrupted_by_ == SIGTERM || os::state_of(process).expects_sigterm;
    if (is_due && sent_sigterm_.insert(rank).second) kill(process, SIGTERM);
  }
}

// A scheduler signals every process, and so kills wrapper scripts. One that catches the signal
// exits with the code of the inner wrapper that did not. The orphaned program, or a wrapper that is
// left above it, is now our child and takes the wrapper's place. False if there is no such program.
bool NodeSupervisor::outlive_wrapper(RankId rank, int wait_status) {
  const int signal = survivable_signal_of(wait_status);
  if (signal == 0) return false;
  const pid_t program = service_->wrapped_program(rank);
  if (program == 0 || !service_->has_started() || service_->failure()) return false;
  const pid_t successor = os::task_of(program, getpid());
  if (successor == 0) return false;
  running_[successor] = rank;
  has_lost_a_wrapper_ = true;
  signal == SIGTERM ? begin_termination() : note_signal(signal);
  return true;
}

void NodeSupervisor::notice_failure() {
  if (failed_ || !service_->failure()) return;
  failed_ = true;
  countdown_.kill_within(launch_.options.grace);
  if (service_->claim_announcement()) on_failure_(*service_->failure());
}

bool NodeSupervisor::is_over() {
  const auto kill_ranks = [this] {
    if (is_terminating_) fail_as_interrupted(SIGTERM);
    for (const auto& [child, rank] : running_) {
      if (!descendants_.must_spare(child)) kill(child, SIGKILL);
    }
  };
  if (!countdown_.advance(kill_ranks)) return running_.empty() && service_->exit_code().has_value();
  if (!must_stay_for_neighbours()) return true;
  descendants_.kill_first_generation();  // only we may outstay the grace
  return false;
}

// Whoever has sent a signal will not wait, and the launcher of local nodes ends them all together.
bool NodeSupervisor::must_stay_for_neighbours() {
  if (interrupted_by_ != 0 || is_terminating_ || launch_.options.local_nodes) return false;
  const Machine* machine = service_->machine();
  return machine && machine->owes_news();
}

Ending NodeSupervisor::conclude() {
  const std::optional<JobFailure>& failure = service_->failure();
  Ending ending{.exit_code = shell_exit_code(
                    failure ? failure->exit_code : service_->exit_code().value_or(kExitFailure)),
                .interrupted = interrupted_by_ != 0 && failed_};
  tell_of_losses(ending);
  Report report{.job = launch_.options.job,
                .host_names = host_names_,
                .elapsed = os::now() - began_,
                .exit_code = ending.exit_code,
                .failure = failure};
  if (status_service_ && self_ == 0) report.measurements = status_service_->measurements();
  loop_.drop_strangers();                        // the report needs a descriptor
  awaited_ = unfinished_children(descendants_);  // they may die during the report
  final_report_.write_at_the_end(report, ending, launch_.console);
  let_filters_finish(ending);
  notice_late_losses(ending);
  tell_of_unfinished_program(ending);
  tell_of_losses(ending);
  return ending;
}

void NodeSupervisor::tell_of_unfinished_program(Ending& ending) {
  if (ending.exit_code != 0) return;
  const std::optional<JobFailure> failure = service_->find_unfinished_program();
  if (!failure) return;
  ending.exit_code = shell_exit_code(failure->exit_code);
  ending.cause = failure->cause;
  launch_.console.say(ending.cause);
}

// A signal is left pending, since it must still end the wait for the output or the report.
void NodeSupervisor::notice_late_losses(const Ending& ending) {
  sigset_t pending;
  sigpending(&pending);
  for (const int signal : {SIGUSR1, SIGUSR2, SIGTERM}) {
    if (sigismember(&pending, signal) == 1) note_signal(signal);
  }
  // An interrupt comes too late to fail the ranks, but not too late to kill their filters.
  if (ending.interrupted) filters_.on_interrupt(awaited_);
  filters_.collect_the_ended();
}

// Whatever a wrapper was to do after its program has not been done, and what a filter held is gone.
void NodeSupervisor::tell_of_losses(Ending& ending) {
  if (ending.exit_code != 0) return;
  for (const ino_t pipe : service_->unread_pipes()) filters_.on_unread_pipe_at_exit(pipe);
  const bool is_latest_to_blame = has_lost_a_wrapper_ || service_->has_lost_a_filter();
  if (const int signal = is_latest_to_blame ? latest_signal_ : filters_.deadly_signal()) {
    ending.exit_code = os::exit_code_for_signal(signal);
    ending.cause =
        fmt::format("the ranks have finished, but {} had killed {}", os::signal_name(signal),
                    has_lost_a_wrapper_ ? "a wrapper" : "a filter of their output");
  } else if (filters_.failure()) {
    ending.exit_code = kExitFailure;
    ending.cause =
        fmt::format("the ranks have finished, but their output may be lost, because its filter {}",
                    *filters_.failure());
  } else {
    return;
  }
  launch_.console.say(ending.cause);
}

// After a failure or an interrupt they get only a moment, to pass on the ranks' last words.
void NodeSupervisor::let_filters_finish(Ending& ending) {
  if (ending.interrupted && failed_) return;
  const auto wait_until = [this](Time deadline) {
    return wait_for_filters(descendants_, launch_.console,
                            std::max(launch_.options.grace, kLeastFilterPatience), deadline,
                            awaited_);
  };
  const bool is_hurried = failed_ || ending.interrupted;
  FilterWait wait = wait_until(is_hurried ? os::now() + kFarewellLimit / 2 : countdown_.deadline());
  if (wait.interrupted_by == SIGTERM && interrupted_by_ == 0 && !is_hurried) {
    note_signal(SIGTERM);
    countdown_.kill_within(launch_.options.grace);  // as the ranks would have had
    wait = wait_until(countdown_.deadline());
    // It must end the wait for a stalled reader too, unless the job was terminating anyway.
    if (has_had_only_a_sigterm() && !is_terminating_) put_back_the_sigterm();
  }
  if (wait.interrupted_by != 0) {
    ending.interrupted = true;
    descendants_.stop_sparing_core_dumps();
  }
  if (!wait.unfinished || failed_) return;
  ending.cause = fmt::format(
      "{} outlived its rank and has been killed, so output may be lost; have the rank end it or "
      "wait for it",
      *wait.unfinished);
  launch_.console.say(ending.cause);
  if (ending.exit_code == 0) ending.exit_code = kExitFailure;
}

}  // namespace sluice::launch
