#include "launch/hosted/hosted_supervisor.h"

#include <poll.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdio>

#include "launch/net/sockets.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/fatal_line.h"
#include "pmi/meeting.h"
#include "protocol/common/liveness.h"

namespace sluice::launch {
namespace {

// When one agent ends, the launcher may stop listening to all of them.
constexpr Duration kAnnouncersHeadStart = std::chrono::milliseconds(250);
constexpr Duration kDeputyTimeout = std::chrono::seconds(5);
constexpr Duration kEchoTimeout = std::chrono::seconds(1);
// After a failure, survivors wait no longer than this for the report, and for the line.
constexpr Duration kWritersHeadStart = std::chrono::seconds(2);
constexpr Duration kLinesHeadStart = std::chrono::milliseconds(500);  // on the news of a lost rank
constexpr Duration kLongestPause = std::chrono::milliseconds(10);     // between turns of the agent

// The kernel still takes calls for a suspended agent, and refuses them for one that has left.
// Returns 0 or the error.
int try_call(const os::SocketAddress& agent) try {
  constexpr int kTimeoutMs = 500;
  const os::FileDescriptor call = start_connecting(agent);
  pollfd answer{.fd = call.get(), .events = POLLOUT};
  if (poll(&answer, 1, kTimeoutMs) != 1) return ETIMEDOUT;
  int error = 0;
  socklen_t length = sizeof error;
  getsockopt(call.get(), SOL_SOCKET, SO_ERROR, &error, &length);
  return error;
} catch (const std::system_error& error) {
  return error.code().value();
}

AgentSetup for_hosting(AgentSetup setup, std::function<void()> after_rank_gone,
                       std::function<void(const std::string&)> say) {
  setup.say = std::move(say);
  setup.after_rank_gone = std::move(after_rank_gone);
  setup.is_supervised = setup.job.shape.nodes > 1;  // by the other machines
  if (setup.is_supervised && setup.self == 0) setup.deputy = setup.addresses[deputy_of(setup.job)];
  setup.owner_fails_ranks = true;
  return setup;
}

}  // namespace

HostedSupervisor::HostedSupervisor(const RunOptions& options, AgentSetup setup, RankLines& ranks,
                                   ExitGuard& exit_guard, HostedLease& lease, os::EventLoop& loop)
    : options_(options),
      self_(setup.self),
      other_speaker_(setup.addresses[self_ == 0 ? deputy_of(setup.job) : 0]),
      final_report_(options, self_),
      ranks_(ranks),
      exit_guard_(exit_guard),
      lease_(lease),
      loop_(loop),
      agent_(for_hosting(
                 std::move(setup), [this] { announce_before_telling(); },
                 std::bind_front(&HostedSupervisor::say, this)),
             loop),
      status_service_(options, std::bind_front(&HostedSupervisor::say, this), agent_, loop) {
  status_service_.pass_wishes_to(std::bind_front(&HostedControl::on_wish, &control_));
}

void HostedSupervisor::run() {
  agent_.machine().hold_end();
  ranks_.welcome(agent_.inherited_descriptors(), loop_,
                 std::bind_front(&Agent::on_rank_left, &agent_));
  // A rank's heartbeat counts only once it has joined.
  Time joined_by = os::now() + options_.job.silence_limit.with_slack();
  do {
    agent_.turn(std::min({joined_by, countdown_.deadline(), launcher_watch_.look(),
                          control_.deadline(), grace_ends_at_}));
    if (joined_by != kNever && os::now() >= joined_by) {
      agent_.expect_ranks_to_have_joined();
      joined_by = kNever;
    }
    lease_.note_orphans(launcher_watch_.may_have_died());
    status_service_.turn();
    obey_order_to_stop();
    if (agent_.machine().awaits_only_release() && control_.close_account()) report_success();
    notice_failure();
  } while (!is_over());
  if (const std::optional<std::string> trouble = wait_for_report(kNever)) say(*trouble);
  const std::optional<JobFailure> shutdown = control_.verdict();
  if (shutdown && self_ == 0)
    say(shutdown->exit_code == kExitStopped ? shutdown->cause : os::fatal_line(shutdown->cause));
  wait_for(lines_to_say_, kNever);
  // MPI_Finalize still succeeds after a shutdown or such a loss, since a program may save its
  // results after it.
  const bool has_lost_output = !failed_ && agent_.has_lost_a_filter();
  if (has_lost_output) exit_guard_.on_failure(os::exit_code_for_signal(SIGPIPE));
  if (shutdown) exit_guard_.on_failure(shutdown->exit_code);
  const bool is_success = !failed_ && !has_lost_output && !shutdown;
  const std::optional<JobFailure>& failure = shutdown ? shutdown : agent_.machine().failure();
  status_service_.watchers().tell_end(is_success ? kEndedAtFinalize
                                      : failure  ? shell_exit_code(failure->exit_code)
                                                 : kExitFailure);
  Errands parting;
  parting.add([this] { lease_.end(); });
  if (is_success) parting.add([this] { exit_guard_.on_success(); });
  wait_for(parting, kNever);
  ranks_.say_farewell(!shutdown                               ? pmi::kFarewell
                      : shutdown->exit_code == kExitTimeLimit ? pmi::kFarewellAtTimeLimit
                      : shutdown->exit_code == kExitStopped   ? pmi::kFarewellAtStop
                                                              : pmi::kFarewellInShutdown);
  // An abort would cut a core dump short, and only the crashed rank's machine knows when that ends.
  const bool may_dump_elsewhere = failure && failure->blame == Blame::on_rank() &&
                                  failure->declared_by != self_ &&
                                  failure->exit_code > os::exit_code_for_signal(0) &&
                                  failure->exit_code != os::exit_code_for_signal(SIGKILL);
  if (!is_success) exit_guard_.see_failure_through(may_dump_elsewhere);
}

// The launcher may kill us as soon as a rank dies, so the cause is given before that.
void HostedSupervisor::obey_order_to_stop() {
  Machine& machine = agent_.machine();
  const auto fail = [&] {
    machine.fail(unless_finished_.cause, unless_finished_.exit_code, os::now());
    agent_.turn(Time{});
    notice_failure();
  };
  if (const std::optional<JobFailure> order = control_.take_order_to_stop()) {
    unless_finished_ = *order;
    if (ranks_.would_sigterm_kill_any()) fail();
    ranks_.signal_the_rest(SIGTERM);
    grace_ends_at_ = os::now() + options_.grace;
  }
  if (grace_ends_at_ == kNever || os::now() < grace_ends_at_) return;
  grace_ends_at_ = kNever;
  if (machine.has_ended() || machine.awaits_only_release()) return;
  fail();
  countdown_.kill_within({});
}

// No machine's ranks return from MPI_Finalize before the report is there.
void HostedSupervisor::report_success() {
  Machine& machine = agent_.machine();
  begin_report();
  while (!reporting_.are_done_within(kLongestPause)) {
    agent_.turn(Time{});
    if (machine.failure()) return;
  }
  if (const std::optional<std::string> trouble = std::exchange(report_trouble_, std::nullopt)) {
    report_has_failed_ = true;
    return machine.fail(*trouble, kExitFailure, os::now());
  }
  machine.release_end();
  agent_.turn(Time{});
}

// Slurm kills this agent as soon as the machine's last rank has gone. The deputy speaks for an
// agent that vanishes, but not for one that has told it the cause.
void HostedSupervisor::announce_before_telling() {
  const std::optional<JobFailure>& failure = agent_.machine().failure();
  if (failed_ || !failure || self_ != 0 || announcer_of(*failure, options_.job) != 0 ||
      !agent_.claim_announcement()) {
    return;
  }
  exit_guard_.on_failure(failure->exit_code);
  say(os::fatal_line(failure->cause));
  lines_to_say_.are_done_within(kLinesHeadStart);
}

void HostedSupervisor::notice_failure() {
  const std::optional<JobFailure>& failure = agent_.machine().failure();
  if (failed_ || !failure) return;
  const std::optional<bool> speaks = is_announcer(*failure);
  if (!speaks) return;
  failed_ = true;
  exit_guard_.on_failure(failure->exit_code);
  begin_report();
  if (const auto trouble = wait_for_report(os::now() + kWritersHeadStart)) say(*trouble);
  if (!*speaks) {
    stay_until_ = os::now() + kAnnouncersHeadStart;
  } else if (agent_.claim_announcement()) {
    say(os::fatal_line(failure->cause));
  }
  wait_for(lines_to_say_, os::now() + kWritersHeadStart);
  agent_.fail_ranks(failure->cause);
  countdown_.kill_within(options_.grace);
}

// All machines share one standard error, so only one speaks. If machine 0 blames itself, that is
// normally its deputy. But when the whole job has been suspended, every machine blames itself. So
// machine 0 waits to hear what the deputy thinks, and until then there is no answer. A deputy that
// says nothing has either given us up, spoken and left, or is still suspended. In doubt we speak,
// since two lines are better than none.
std::optional<bool> HostedSupervisor::is_announcer(const JobFailure& failure) {
  const NodeId announcer = announcer_of(failure, options_.job);
  if (announcer != self_ && self_ == deputy_of(options_.job)) return must_stand_in(failure);
  if (self_ != 0 || announcer == 0 || failure.declared_by != 0) return announcer == self_;
  if (const std::optional<JobFailure>& deputys = agent_.machine().other_speakers_failure()) {
    return announcer_of(*deputys, options_.job) == 0;
  }
  other_speaker_heard_by_ = std::min(other_speaker_heard_by_, os::now() + kDeputyTimeout);
  if (os::now() < other_speaker_heard_by_) return std::nullopt;
  return try_call(other_speaker_) != ECONNREFUSED;
}

// Machine 0 may have been lost along with the one that is blamed. If not, it repeats the news to
// us.
std::optional<bool> HostedSupervisor::must_stand_in(const JobFailure& failure) {
  if (failure.blame.kind != Blame::Kind::kMachine || failure.blame.machine == self_ ||
      agent_.machine().other_speakers_failure()) {
    return false;
  }
  other_speaker_heard_by_ = std::min(other_speaker_heard_by_, os::now() + kEchoTimeout);
  if (os::now() < other_speaker_heard_by_) return std::nullopt;
  return try_call(other_speaker_) != 0;
}

bool HostedSupervisor::is_over() {
  if (agent_.machine().failure() && !failed_) return false;
  if (countdown_.advance([this] { ranks_.signal_the_rest(SIGKILL); }))
    return !agent_.machine().owes_news();
  return ranks_.all_have_left() && os::now() >= stay_until_ &&
         agent_.machine().exit_code().has_value();
}

void HostedSupervisor::say(const std::string& line) {
  lines_to_say_.add([line] { dprintf(STDERR_FILENO, "sluice: %s\n", line.c_str()); });
}

void HostedSupervisor::begin_report() {
  if (options_.report_path.empty() || report_has_failed_) return;
  Report report = status_service_.report_so_far();
  if (!report.failure && self_ == 0) report.failure = control_.verdict();
  report.exit_code = report.failure ? report.failure->exit_code : 0;
  report.ends_at_finalize = !report.failure;
  if (self_ == 0) report.measurements = status_service_.measurements();
  reporting_.add([this, report] { report_trouble_ = final_report_.write(report); });
}

void HostedSupervisor::wait_for(const Errands& errands, Time deadline) {
  while (!errands.are_done_within(kLongestPause) && os::now() < deadline) agent_.turn(Time{});
}

// Returns what went wrong, and only once.
std::optional<std::string> HostedSupervisor::wait_for_report(Time deadline) {
  wait_for(reporting_, deadline);
  if (!reporting_.are_done_within({})) return std::nullopt;
  return std::exchange(report_trouble_, std::nullopt);
}

}  // namespace sluice::launch
