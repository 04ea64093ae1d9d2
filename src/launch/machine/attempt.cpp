#include "launch/machine/attempt.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include "launch/checkpoint_desk.h"
#include "launch/machine/kept_agent.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "os/host_name.h"
#include "os/resource_limits.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// An agent normally hears of another's failure over its links, in that one's own words.
constexpr Duration kLinksHeadStart = 1s;
// An agent that is still there this long after the grace is stuck or stopped.
constexpr Duration kAgentEndLimit = kLinksHeadStart + kFarewellLimit + 1s;
// Other machines notice a stopped agent too. But there may be none, or none that still runs.
constexpr Duration kOtherMachinesHeadStart = 5s;
// A keeper that runs gives the true cause before the kernel kills the ranks.
constexpr Duration kKeepersHeadStart = 1s;

std::optional<Fuse> make_fuse(Time lease_end) {
  if (lease_end == kNever) return std::nullopt;
  return std::optional<Fuse>(std::in_place, lease_end + kKeepersHeadStart);
}

}  // namespace

JobFailure end_of_lease(const RunOptions& options, NodeId machine) {
  const std::string what = options.restarts == 0
                               ? "was stopped for more than " + options.job.silence_limit.text()
                           : options.has_front() ? "has lost touch with the job's front"
                                                 : "has lost touch with the other machines";
  return launchers_failure(fmt::format("machine {} ({}) {}", machine, os::host_name(), what),
                           Blame::on_machine(machine));
}

Attempt::Attempt(const RunOptions& options, AgentSetup setup, Console& console,
                 RankSessions& sessions, os::EventLoop& loop, Time lease_end,
                 const std::set<int>& owed_signals, Listener to_front)
    : options_(options),
      machine_(setup.self),
      sessions_(sessions),
      to_front_(std::move(to_front)),
      lease_end_(lease_end),
      fuse_(make_fuse(lease_end)) {
  if (fuse_) {
    setup.lease_end = &fuse_->blows_at();
    sessions.tether_ranks_to(fuse_->pipe_for_ranks());
  }
  int ends[2];
  os::checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends),
              "making a socket");
  os::FileDescriptor ours(ends[0]);
  os::FileDescriptor agents(ends[1]);
  agent_ = os::make_process();
  if (agent_ == 0) {
    // If we sent them, they could come after the job's start, and kill ranks that are not ready.
    for (const int signal : owed_signals) kill(getpid(), signal);
    become_kept_agent(options, std::move(setup), console, sessions, std::move(agents));
  }
  for (const int signal : owed_signals) note_user_signal(signal);
  account_.signals_obeyed = static_cast<std::int32_t>(owed_signals.size());
  sessions.tether_ranks_to({});
  const auto on_closed = [this](const auto&) {
    to_agent_.detach();
    connection_.reset();
  };
  connection_.emplace(
      loop, std::move(ours), SecureConnection::Role::kAnswerer, kLocalKey,
      SecureConnection::Handlers{[this](const Message& frame) { on_frame(frame); }, on_closed});
}

void Attempt::renew_lease(Time end) {
  lease_end_ = end;
  if (fuse_) fuse_->blow_at(end + kKeepersHeadStart);
}

void Attempt::on_frame(const Message& frame) {
  if (!std::exchange(has_agent_spoken_, true)) {
    to_agent_.attach(*connection_);
    if (account_.signals_obeyed > 0) to_front_(Word::kAccount, {});
  }
  to_agent_.on_frame(frame, [this](Word word, const Message& body) {
    word == Word::kAccount ? on_agents_account(body.get<RanksAccount>()) : to_front_(word, body);
  });
  to_agent_.send_pulse({});
}

void Attempt::on_agents_account(RanksAccount account) {
  const std::optional<JobFailure> failure = std::exchange(account.failure, account_.failure);
  const std::optional<Outcome> outcome = std::exchange(account.outcome, std::nullopt);
  account.attempt = account_.attempt;
  account.signals_obeyed = account_.signals_obeyed;
  account_ = std::move(account);
  if (failure && !has_failed()) note_failure(*failure);
  if (outcome) {
    has_agent_ended_ = true;
    outcome_.merge(*outcome);
  }
  to_front_(Word::kAccount, {});
}

void Attempt::note_failure(const JobFailure& failure) {
  account_.failure = failure;
  outcome_.merge(Outcome::of(failure));
  kill_within(options_.grace + kAgentEndLimit);
}

void Attempt::declare(const JobFailure& failure) {
  if (has_failed()) return;
  note_failure(failure);
  tell_agent_at_ =
      failure.declared_by == kDeclaredByLauncher ? Time{} : os::now() + kLinksHeadStart;
  to_front_(Word::kAccount, {});
}

void Attempt::blame_agent(const std::string& what) {
  declare(launchers_failure(
      fmt::format("the agent of machine {} {}; seen by its keeper at {:.1f} s into the job",
                  machine_, what, in_seconds(os::now() - began_)),
      Blame::on_machine(machine_)));
}

void Attempt::pass_on(int signal) {
  signal == SIGUSR1 || signal == SIGUSR2 ? note_user_signal(signal)
                                         : descendants_.stop_sparing_core_dumps();
  if (!agents_status_) kill(agent_, signal == SIGTERM ? relayed_sigterm() : signal);
}

void Attempt::obey(int signal) {
  pass_on(signal);
  if (signal != SIGUSR1 && signal != SIGUSR2) return;
  ++account_.signals_obeyed;
  to_front_(Word::kAccount, {});
}

// A drained machine must not count among those that have had SIGTERM.
void Attempt::leave(Leave why) {
  if (why == Leave::kDrained) to_agent_.send(Word::kLeave);
  if (why > Leave::kDrained) pass_on(SIGTERM);
}

void Attempt::tell_of_spares(std::int32_t left) {
  post_spares_left(options_.restarts_used < options_.restarts ? left : 0);
  to_agent_.send(Word::kSpares, left);
}

void Attempt::relay_user_signal(int signal) {
  note_user_signal(signal);
  if (!agents_status_) kill(agent_, relayed_user_signal(signal));
}

void Attempt::note_user_signal(int signal) {
  signalled_at_[signal] = os::now();
  if (agents_status_ || stopped_at_ != kNever) missed_signals_.insert(signal);
}

void Attempt::kill_within(Duration time) { kill_at_ = std::min(kill_at_, os::now() + time); }

void Attempt::on_child_exited(const EndedChild& child) {
  sessions_.forget_if_empty(child.group);
  if (child.pid == agent_ && !agents_status_) agents_status_ = child.wait_status;
}

void Attempt::on_child_stopped_or_continued(pid_t child, bool is_stopped) {
  if (child != agent_) return;
  const Time now = os::now();
  if (now - std::exchange(stopped_at_, is_stopped ? now : kNever) <
      options_.job.silence_limit.chosen)
    missed_signals_.clear();
  for (const auto& [signal, came_at] : signalled_at_) {
    if (is_stopped && now < came_at + kPulseInterval) missed_signals_.insert(signal);
  }
  stopped_until_ =
      is_stopped ? now + options_.job.silence_limit.with_slack() + kOtherMachinesHeadStart : kNever;
}

Time Attempt::deadline() const {
  return std::min({tell_agent_at_, stopped_until_,
                   is_killing_ ? os::now() + kPulseInterval : std::min(kill_at_, lease_end_)});
}

void Attempt::kill_what_is_left() {
  descendants_.kill_first_generation();
  // Without a spare, only this machine can save the job, and its file server may come back.
  const bool is_needed = options_.restarts_used < options_.restarts && options_.spares == 0;
  const std::string line = descendants_.abandon_the_stuck(
      is_needed ? longest_separation(SilenceLimit{}) : Descendants::kTimeToDie);
  if (!line.empty()) to_front_(Word::kLines, fmt::format("sluice: {}\n", line));
}

std::optional<Outcome> Attempt::advance(Time now) {
  if (now >= lease_end_ && has_finished()) {
    kill_within(kFarewellLimit);
  } else if (now >= lease_end_) {
    declare(end_of_lease(options_, machine_));
    is_killing_ = true;
  }
  // One that has exited may have left its last words in the socket.
  const bool is_agent_gone = agents_status_ && (!connection_ || WIFSIGNALED(*agents_status_));
  if (is_agent_gone && !has_agent_ended_) blame_agent(os::describe_exit(*agents_status_));
  if (now >= stopped_until_) {
    stopped_until_ = kNever;
    if (!has_failed() && !agents_status_) kill(agent_, SIGKILL);
    blame_agent("has been stopped for more than " + options_.job.silence_limit.text());
  }
  if (now >= tell_agent_at_) {
    tell_agent_at_ = kNever;
    to_agent_.send(Word::kFailure, account_.failure.value());
  }
  // A dead agent's ranks have become our children, and get their grace like any others.
  is_killing_ |= now >= kill_at_ || (is_agent_gone && has_agent_ended_);
  if (is_killing_) kill_what_is_left();
  if (fuse_) fuse_->tie_descendants();
  if (!is_agent_gone || descendants_.any_left()) return std::nullopt;
  account_.unheeded_signals.merge(missed_signals_);
  return outcome_;
}

}  // namespace sluice::launch
