#include "launch/front/front.h"

#include <fmt/format.h>

#include <csignal>

#include "launch/join/join_host.h"
#include "os/exit_status.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// Beyond the ranks' own time after an interrupt, for the machines to end.
constexpr Duration kMachineEndLimit = kFarewellLimit + 1s;
// For dismissed keepers to exit, and for srun or ssh to notice.
constexpr Duration kDismissalLimit = 10s;

Coordinator::Config coordination_of(const RunOptions& options) {
  return {.machines = options.job.shape.nodes,
          .spares = options.spares,
          .restarts = options.restarts,
          .silence_limit = options.job.silence_limit,
          .start_timeout = options.start_timeout(),
          .may_queue = options.starter == StarterKind::kSrun,
          .time_limit = options.time_limit};
}

}  // namespace

Front::Front(const RunOptions& options, Console& console, RankSessions& sessions)
    : options_(options),
      console_(console),
      sessions_(sessions),
      door_(options),
      starter_(start_keepers()),
      watchers_(options.job_id, loop_),
      coordinator_(coordination_of(options), *this, os::now()),
      switchboard_(loop_, std::move(door_), options.keepers(),
                   {[this](KeeperId keeper) {
                      if (!coordinator_.is_over()) starter_->on_first_call(keeper);
                    },
                    std::bind_front(&Front::on_heard, this), std::bind_front(&Front::on_word, this),
                    std::bind_front(&Coordinator::on_line_closed, &coordinator_),
                    [this](KeeperId keeper) {
                      switchboard_.line(keeper).send(Word::kJob, job_);
                      dismissed_with_
                          ? switchboard_.line(keeper).send(Word::kDismiss, *dismissed_with_)
                          : coordinator_.on_successor(keeper, os::now());
                    }}),
      whereabouts_(options.keepers()) {
  streams_.emplace(options, console, loop_,
                   messages_ ? std::move(messages_->reader) : os::FileDescriptor(),
                   [this](std::string_view line) {
                     if (starter_) starter_->on_message(line);
                   });
  watch_signals();
  if (options.has_local_nodes()) sessions.take_charge_of(0, options.job.shape.ranks);
  for (KeeperId keeper = 0; keeper < options.keepers(); ++keeper)
    switchboard_.line(keeper).send(Word::kJob, job_);
}

void Front::watch_signals() {
  signals_.emplace(loop_, SignalWatch::Handlers{
                              .on_interrupt = std::bind_front(&Front::on_interrupt, this),
                              .on_child_exited = std::bind_front(&Front::on_child_exited, this),
                              .on_user_signal = std::bind_front(&Front::on_user_signal, this)});
}

std::unique_ptr<Starter> Front::start_keepers() {
  if (options_.has_local_nodes())
    return start_by_fork(options_, door_.invitation, door_.listener.get(), console_, sessions_);
  const int messages = messages_.emplace().writer.get();
  return options_.starter == StarterKind::kSrun
             ? start_by_srun(options_, door_.invitation, messages)
             : start_by_ssh(options_, door_.invitation, messages);
}

Ending Front::run() {
  const auto kill_ranks = [this] {
    fail_as_interrupted();
    tell_machines(Word::kKill);
  };
  while (!(coordinator_.is_over() && streams_->has_forwarder_all_pipes()) &&
         !countdown_.advance(kill_ranks)) {
    turn(countdown_.deadline());
  }
  const Outcome outcome = final_outcome();
  if (outcome.kind == Outcome::Kind::kSpoilt) say(outcome.cause);
  const Report final_report = report(outcome);
  // The output or the report may yet fail, and a watcher must not have heard of a success by then.
  if (!is_any_keeper_watched_ || final_report.exit_code != 0)
    dismiss_keepers(final_report.exit_code);
  streams_.reset();
  signals_.reset();

  Ending ending{final_report.exit_code,
                interrupted_by_ != 0 && outcome.kind == Outcome::Kind::kFailed};
  // If it came after the ranks' end, it is the wait for the reader that must answer it.
  if (!were_ranks_interrupted_ && coordinator_.is_over() && has_had_only_a_sigterm()) {
    ending.interrupted = false;
    put_back_the_sigterm();
  } else if (interrupted_by_ != 0 && !has_had_only_a_sigterm()) {
    ending.interrupted = true;
  }
  FinalReport(options_, 0).write_at_the_end(final_report, ending, console_);
  return ending;
}

void Front::turn(Time deadline) {
  loop_.run_once(std::min({deadline, streams_due_at_, os::now() + kHeartbeatInterval}));
  for (KeeperId keeper = 0; !options_.has_local_nodes() && keeper < options_.keepers(); ++keeper)
    sessions_.answer_for(keeper, end_of_open_lease(keeper));
  streams_due_at_ = streams_ ? streams_->advance() : kNever;
  if (!streams_) return;
  if (options_.restarts > 0 && !streams_->can_start_input_again() &&
      coordinator_.forbid_restarts()) {
    say("rank 0's input is too long to be read again, so the job will not be restarted");
  }
  if (os::now() > orphans_due_by_ && coordinator_.awaits_orphans())
    coordinator_.fail_for_good(launchers_failure(kOrphansStay));
  coordinator_.advance(os::now());
  starter_->advance(coordinator_);
  if (const std::int32_t left = coordinator_.spares_left();
      std::exchange(spares_told_of_, left) != left)
    tell_machines(Word::kSpares, left);
  if (coordinator_.attempts() == 0 && start_notice_.take_turn(os::now())) tell_of_slow_start();
}

// Our SIGTERM stretches it to cover the grace, and so may a keeper's own.
Time Front::end_of_open_lease(KeeperId keeper) const {
  const Time end = coordinator_.end_of_open_lease(keeper);
  if (end == Time{} || (interrupted_by_ != SIGTERM && !is_any_machine_terminated_)) return end;
  return end + std::max(options_.grace - lease_term(options_.job.silence_limit), Duration{});
}

void Front::tell_of_slow_start() {
  std::vector<NodeId> awaited;
  for (KeeperId keeper = 0; keeper < options_.keepers(); ++keeper) {
    if (whereabouts_[keeper].cores.boot_id.empty()) awaited.push_back(keeper);
  }
  if (awaited.empty()) return;
  const bool is_queued =
      options_.starter == StarterKind::kSrun && std::ssize(awaited) == options_.keepers();
  say(start_notice_.line(
      "the start waits for " +
      (is_queued ? starter_->obstacle().value_or("Slurm; another step may hold the nodes")
                 : name_machines(awaited))));
}

bool Front::on_heard(KeeperId keeper) {
  const Time now = os::now();
  const Time before = std::exchange(heard_at_[keeper], now);
  if (coordinator_.machine_of(keeper) && now - before > options_.job.silence_limit.chosen) {
    for (const auto& [signal, came_at] : latest_signals_) {
      if (came_at > before) signals_met_a_fault_[signal] = now;
    }
  }
  return coordinator_.on_heard(keeper, now);
}

void Front::on_word(KeeperId keeper, Word word, const Message& body) {
  if (!streams_) return;  // only the dismissal is left
  const bool is_machine_zero = coordinator_.machine_of(keeper) == 0;
  switch (word) {
    case Word::kReady:
      body.get_to(whereabouts_[keeper]);
      return coordinator_.on_ready(
          keeper, is_loopback(os::SocketAddress::unpack(whereabouts_[keeper].link_address)));
    case Word::kUnfit:
      return coordinator_.on_gone(keeper, body.get<std::string>());
    case Word::kFailure:
      return coordinator_.on_failure(keeper, body.get<JobFailure>());
    case Word::kKnocked: {
      const auto result = body.get<KnockResult>();
      return coordinator_.on_knocked(keeper, result.round, result.missed);
    }
    case Word::kEnded:
      return coordinator_.on_ended(keeper, body.get<Outcome>());
    case Word::kData:
      return streams_->on_output(keeper, coordinator_.machine_of(keeper), switchboard_.line(keeper),
                                 body);
    case Word::kTerminated:
      is_any_machine_terminated_ |= coordinator_.machine_of(keeper).has_value();
      return coordinator_.on_terminated(keeper, body.get<bool>(), os::now());
    case Word::kStopped:
      return coordinator_.on_stopped(keeper, body.get<StopRequests>(), os::now());
    case Word::kHearsay:
      return coordinator_.on_hearsay(keeper, body.get<NodeId>(), os::now());
    case Word::kUnheeded:
      if (coordinator_.machine_of(keeper)) signals_for_next_attempt_.insert(body.get<int>());
      return;
    case Word::kIgnored:
    case Word::kHeeded:
      if (coordinator_.machine_of(keeper))
        (word == Word::kIgnored ? ignored_signals_ : heeded_signals_).insert(body.get<int>());
      return;
    case Word::kSignalled:
      return on_keepers_signal(keeper, body.get<int>());
    case Word::kOrphans:
      if (orphans_due_by_ == kNever && coordinator_.attempts() == 0) {
        orphans_due_by_ = os::now() + longest_wait_for_orphans(options_);
        say(kWaitsForOrphans);
      }
      return coordinator_.on_orphans(keeper, body.get<bool>());
    case Word::kLines:
      return console_.quote(body.get<std::string>());
    case Word::kWatched:
      is_any_keeper_watched_ = !options_.has_local_nodes();
      return;
    case Word::kInterrupted:
      were_ranks_interrupted_ = true;
      return;
    default:
      break;
  }
  if (!is_machine_zero) return;
  if (word == Word::kReport) body.get_to(machine_zeros_report_);
  if (word == Word::kTaken) streams_->on_input_taken(body);
  if (word == Word::kInputRead) streams_->on_input_read(body.get<std::size_t>());
}

void Front::on_child_exited(const EndedChild& child) {
  sessions_.forget_if_empty(child.group);
  if (child.pid != console_.forwarder()) return starter_->on_child_exited(child, coordinator_);
  coordinator_.fail_for_good(launchers_failure(forwarder_death_cause(child.wait_status)));
}

void Front::on_interrupt(int signal) {
  if (interrupted_by_ != 0) return countdown_.kill_within({});
  interrupted_by_ = signal;
  tell_machines(Word::kSignal, signal);
  if (signal != SIGTERM || !coordinator_.is_running()) fail_as_interrupted();
  coordinator_.on_users_interrupt();
  countdown_.kill_within((signal == SIGTERM ? options_.grace : kInterruptGrace) + kMachineEndLimit);
}

void Front::fail_as_interrupted() {
  coordinator_.fail_for_good(launchers_failure(interruption_cause(interrupted_by_), {},
                                               os::exit_code_for_signal(interrupted_by_)));
}

// It may ask for a checkpoint, which takes every rank. So unless all machines of a sound attempt
// confirm it, the next attempt gets it too.
void Front::on_user_signal(int signal) {
  if (coordinator_.is_running()) tell_machines(Word::kSignal, signal);
  if (!coordinator_.is_sound()) {
    signals_for_next_attempt_.insert(signal);
    return;
  }
  latest_signals_[signal] = os::now();
  for (const KeeperId keeper : coordinator_.roster())
    words_up_to_signal_[{signal, keeper}] = switchboard_.line(keeper).sent();
}

// A scheduler signals all machines at about the same time, so the first word of it counts.
void Front::on_keepers_signal(KeeperId keeper, int signal) {
  if (!coordinator_.is_sound()) {
    signals_for_next_attempt_.insert(signal);
    return;
  }
  Time& came_at = keepers_signals_[signal];
  heard_at_[keeper] = latest_signals_[signal] = os::now();
  if (heard_at_[keeper] > came_at + kSignalSpread) came_at = heard_at_[keeper];
}

void Front::tell_machines(Word word, const Message& body) {
  for (const KeeperId keeper : coordinator_.roster()) switchboard_.line(keeper).send(word, body);
}

void Front::begin_attempt() {
  // A forked keeper that is stopped or dead has no sweeper of its own to keep to its lease.
  if (coordinator_.attempts() > 1) {
    sessions_.kill_all();
    starter_->before_restart();
  }
  machine_zeros_report_.clear();
  is_any_machine_terminated_ = false;
  streams_->rewind_inherited_files();
  Orders orders{.attempt = coordinator_.attempts() - 1,
                .seed = random_bytes(32),
                .elapsed_ns = (os::now() - began_).count(),
                .spares = options_.spares,
                .spares_left = coordinator_.spares_left(),
                .lost_machines = lost_machines()};
  AddressBook book(options_.job);
  for (const KeeperId keeper : coordinator_.roster()) {
    const Whereabouts& where = whereabouts_[keeper];
    book.add(host_of(keeper), where.cores, os::SocketAddress::unpack(where.link_address));
  }
  for (const KeeperId keeper : coordinator_.roster()) {
    orders.addresses = book.excerpt_for(orders.machine);
    switchboard_.line(keeper).send(Word::kBegin, orders);
    ++orders.machine;
  }
  streams_->start_input(switchboard_.line(coordinator_.roster().front()));
  for (const int signal : std::exchange(ignored_signals_, {})) {
    if (!heeded_signals_.contains(signal)) signals_for_next_attempt_.insert(signal);
  }
  heeded_signals_.clear();
  for (const int signal : std::exchange(signals_for_next_attempt_, {})) on_user_signal(signal);
}

void Front::begin_round(const Survey& survey) {
  for (KeeperId keeper = 0; keeper < options_.keepers(); ++keeper) {
    KnockOrders orders{.round = survey.round()};
    for (const KeeperId target : survey.targets_of(keeper))
      orders.link_addresses[target] = whereabouts_[target].link_address;
    if (!orders.link_addresses.empty()) switchboard_.line(keeper).send(Word::kKnock, orders);
  }
}

void Front::raise_alarm(const JobFailure& failure) {
  grace_ends_at_ = os::now() + options_.grace;
  console_.say_job_failed(failure.cause);
  tell_machines(Word::kFailure, failure);
  // A long cut or stop is fatal even if it has healed, and the machine has confirmed the signal.
  for (const auto& [signal, healed_at] : std::exchange(signals_met_a_fault_, {})) {
    if (os::now() - healed_at < options_.job.silence_limit.deadline())
      signals_for_next_attempt_.insert(signal);
  }
  for (const auto& [signal, came_at] : std::exchange(keepers_signals_, {})) {
    for (const KeeperId keeper : coordinator_.roster()) {
      if (heard_at_[keeper] < came_at) signals_for_next_attempt_.insert(signal);
    }
  }
  for (const auto& [sent, words] : std::exchange(words_up_to_signal_, {})) {
    const auto [signal, keeper] = sent;
    if (!switchboard_.line(keeper).is_confirmed(words)) signals_for_next_attempt_.insert(signal);
  }
}

std::string Front::host_of(KeeperId keeper) const {
  return options_.hosts.empty() ? whereabouts_[keeper].host_name : options_.hosts[keeper];
}

// Local nodes play separate hosts, and so do containers with networks of their own.
bool Front::share_a_host(KeeperId one, KeeperId other) const {
  if (options_.has_local_nodes()) return one == other;
  return whereabouts_[one].network == whereabouts_[other].network;
}

Outcome Front::final_outcome() {
  Outcome outcome = coordinator_.outcome();
  outcome.exit_code = exit_code_after(interrupted_by_, outcome);
  if (!streams_->has_forwarder_all_pipes()) outcome.merge(Outcome::spoilt(kOutputWasLost));
  if (const int error = streams_->input_error()) {
    outcome.merge(
        Outcome::spoilt(fmt::format("rank 0's input was cut short: {}", std::strerror(error))));
  }
  return outcome;
}

void Front::dismiss_keepers(int exit_code) {
  dismissed_with_ = exit_code;
  for (KeeperId keeper = 0; keeper < options_.keepers(); ++keeper)
    switchboard_.line(keeper).send(Word::kDismiss, exit_code);
  const Time soon = os::now() + kFarewellLimit;
  Time limit = coordinator_.is_any_out_of_reach(os::now()) ? soon : os::now() + kDismissalLimit;
  // The ranks of a forked keeper that has died are owed their grace.
  if (options_.has_local_nodes()) limit = std::max(limit, grace_ends_at_ + kMachineEndLimit);
  while (starter_->has_processes() && os::now() < (interrupted_by_ != 0 ? soon : limit))
    turn(kNever);
  starter_.reset();
}

void Front::tell_watchers(int exit_code) {
  watchers_.tell_end(exit_code);
  if (!starter_) return;
  watch_signals();
  dismiss_keepers(exit_code);
}

std::vector<LostMachine> Front::lost_machines() const {
  std::vector<LostMachine> lost;
  for (const Loss& loss : coordinator_.losses()) {
    lost.push_back({loss.attempt, loss.machine, host_of(loss.keeper)});
  }
  return lost;
}

Report Front::report(const Outcome& outcome) const {
  Report report = report_on(options_, outcome, os::now() - began_);
  report.attempts = coordinator_.attempts();
  report.lost_machines = lost_machines();
  report.spares_left = coordinator_.spares_left();
  if (!machine_zeros_report_.empty()) report.from_machine_zero = Json::parse(machine_zeros_report_);
  return report;
}

}  // namespace sluice::launch
