#include "launch/front/front.h"

#include <fmt/format.h>

#include <csignal>

#include "launch/join/join_host.h"
#include "launch/net/sockets.h"
#include "launch/process/surroundings.h"
#include "os/exit_status.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// For dismissed keepers to exit, and for srun or ssh to notice.
constexpr Duration kDismissalLimit = 10s;
constexpr Duration kRemovalLimit = 30s;  // before that, for them to remove their checkpoints

}  // namespace

Front::Front(const RunOptions& options, Console& console, RankSessions& sessions)
    : options_(options),
      console_(console),
      sessions_(sessions),
      door_(options),
      starter_(start_keepers()),
      watchers_(options.job_id, loop_, door_handlers()),
      controller_(controller_config(options, Controller::Post::kFront), *this, os::now()),
      switchboard_(loop_, std::move(door_), options.keepers(),
                   {[this](KeeperId keeper) {
                      if (!controller_.is_over()) starter_->on_first_call(keeper);
                    },
                    [this](KeeperId keeper) { return controller_.on_heard(keeper, os::now()); },
                    std::bind_front(&Front::on_word, this),
                    [this](KeeperId keeper) { controller_.on_line_closed(keeper); },
                    std::bind_front(&Front::on_successor, this),
                    [this](KeeperId keeper) {
                      if (dismissed_with_) removers_.erase(keeper);
                      sharers_.erase(keeper);
                    }}),
      whereabouts_(options.keepers()) {
  streams_.emplace(options, console, loop_,
                   messages_ ? std::move(messages_->reader) : os::FileDescriptor(),
                   [this](std::string_view line) {
                     if (starter_) starter_->on_message(line);
                   });
  controller_.start_clock(began_);
  watch_signals();
  if (options.has_local_nodes()) sessions.take_charge_of(0, options.job.shape.ranks);
  for (KeeperId keeper = 0; keeper < options.keepers(); ++keeper)
    switchboard_.line(keeper).send(Word::kJob, job_);
}

KeepersDoor::Handlers Front::door_handlers() {
  const auto on_wish = [this](const Wish& wish) { wish_ = wish; };
  const auto on_question = [this](Door& door, Door::Caller caller, const Message& request) {
    const bool has_ranks = streams_ && controller_.attempts() > 0 && !controller_.is_over();
    has_ranks ? questions_.add(door, caller, request)
              : answer_and_hang_up(door, caller, no_status());
  };
  return {.on_wish = on_wish, .on_question = on_question};
}

void Front::ask_keeper(NodeId machine, std::uint64_t number, const Message& request) {
  if (machine < std::ssize(controller_.roster()))
    switchboard_.line(controller_.roster()[machine])
        .send(Word::kQuestion, Message::array({number, request}));
}

void Front::watch_signals() {
  const auto on_interrupt = [this](int signal) {
    controller_.on_interrupt(signal, interruption_cause(signal), os::now());
  };
  const auto on_user_signal = [this](int signal) { controller_.on_user_signal(signal, os::now()); };
  signals_.emplace(loop_, SignalWatch::Handlers{
                              .on_interrupt = on_interrupt,
                              .on_child_exited = std::bind_front(&Front::on_child_exited, this),
                              .on_user_signal = on_user_signal});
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
  while (!(controller_.is_over() && streams_->has_forwarder_all_pipes()) &&
         !controller_.has_user_waited_enough(os::now())) {
    turn(controller_.deadline());
  }
  const Outcome outcome = final_outcome();
  if (outcome.kind == Outcome::Kind::kSpoilt) say(outcome.cause);
  if (const auto line = controller_.record().line_for_the_end(outcome, options_.restarts);
      !line.empty())
    say(line);
  const Report final_report = report(outcome);
  // The output or the report may yet fail. Nobody may have heard of a success by then, and no
  // checkpoint may have been removed.
  if (final_report.exit_code == 0)
    removers_ = controller_.keepers_in_reach_with(&Account::awaits_exit_code, os::now());
  if (final_report.exit_code == 0 && (is_any_keeper_watched_ || !removers_.empty())) {
    tell_keepers(Word::kOver);
  } else {
    dismiss_keepers(final_report.exit_code);
  }
  streams_.reset();
  signals_.reset();

  Ending ending{final_report.exit_code,
                controller_.interrupted_by() != 0 && outcome.kind == Outcome::Kind::kFailed};
  // If it came after the ranks' end, it is the wait for the reader that must answer it.
  if (!controller_.were_ranks_interrupted() && controller_.is_over() && has_had_only_a_sigterm()) {
    ending.interrupted = false;
    put_back_the_sigterm();
  } else if (is_user_in_a_hurry()) {
    ending.interrupted = true;
  }
  FinalReport(options_, 0).write_at_the_end(final_report, ending, console_);
  return ending;
}

void Front::turn(Time deadline) {
  loop_.run_once(std::min({deadline, streams_due_at_, os::now() + kHeartbeatInterval}));
  for (KeeperId keeper = 0; !options_.has_local_nodes() && keeper < options_.keepers(); ++keeper)
    sessions_.answer_for(keeper, controller_.end_of_open_lease(keeper));
  if (wish_) answer_wish();
  streams_due_at_ = streams_ ? streams_->advance() : kNever;
  if (!streams_) return;
  if (options_.restarts > 0 && !streams_->can_start_input_again() &&
      controller_.forbid_restarts()) {
    say("rank 0's input is too long to be read again, so the job will not be restarted");
  }
  if (os::now() > orphans_due_by_ && controller_.awaits_orphans())
    controller_.fail_for_good(launchers_failure(kOrphansStay));
  controller_.advance(os::now());
  if (!controller_.is_over()) starter_->advance(controller_);
  questions_.advance(os::now());
  if (const std::int32_t left = controller_.spares_left();
      std::exchange(spares_told_of_, left) != left)
    tell_machines(Word::kSpares, left);
  if (controller_.attempts() == 0 && start_notice_.take_turn(os::now())) tell_of_slow_start();
}

void Front::answer_wish() {
  const Wish wish = wish_.value();
  const std::optional<std::string> refusal = controller_.on_wish(wish, os::now());
  const WishAnswer answer{wish.number, refusal.value_or(""), controller_.why_wish_waits(wish)};
  if (refusal) wish_.reset();
  if (refusal || !answer.why_it_waits.empty()) watchers_.answer(answer);
}

std::optional<std::string> Front::obstacle_to_drain(const std::vector<KeeperId>& named) {
  const auto is_here = [this](KeeperId id) { return whereabouts_[id].network == own_network(); };
  if (std::ranges::none_of(named, is_here)) return std::nullopt;
  return "sluice run itself is on that host, and cannot move; use sluice stop, and run the job "
         "again "
         "from another";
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

void Front::on_successor(KeeperId keeper, std::int32_t generation) {
  Line& line = switchboard_.line(keeper);
  line.send(Word::kJob, pack(with_folder_as_it_is_now(options_)));
  if (dismissed_with_) return line.send(Word::kDismiss, *dismissed_with_);
  if (controller_.machine_of(keeper)) line.send(Word::kSucceed, whereabouts_[keeper].presence);
  controller_.on_successor(keeper, os::now());
  const std::string host = starter_->on_successor(keeper, generation);
  if (!host.empty() && std::exchange(hosts_.at(keeper), host) != host)
    say(fmt::format("{} has joined the job from the host file", host));
}

void Front::on_word(KeeperId keeper, Word word, const Message& body) {
  if (!streams_) return;  // only the dismissal is left
  const bool is_machine_zero = controller_.machine_of(keeper) == 0;
  switch (word) {
    case Word::kReady:
      body.get_to(whereabouts_[keeper]);
      return controller_.on_ready(
          keeper, is_loopback(os::SocketAddress::unpack(whereabouts_[keeper].link_address)));
    case Word::kUnfit:
      return controller_.on_gone(keeper, body.get<std::string>());
    case Word::kAccount:
      return controller_.on_account(keeper, body.get<Account>(), os::now());
    case Word::kKnocked: {
      const auto result = body.get<KnockResult>();
      return controller_.on_knocked(keeper, result.round, result.missed);
    }
    case Word::kData:
      return streams_->on_output(keeper, controller_.machine_of(keeper), switchboard_.line(keeper),
                                 body);
    case Word::kOrphans: {
      const Duration wait(body.get<Duration::rep>());
      if (wait != Duration{} && controller_.attempts() == 0) {
        if (orphans_due_by_ == kNever) say(kWaitsForOrphans);
        orphans_due_by_ =
            std::max(orphans_due_by_ == kNever ? Time{} : orphans_due_by_, os::now() + wait);
      }
      return controller_.on_orphans(keeper, wait != Duration{});
    }
    case Word::kStatus:
      return questions_.on_answer(body.at(0), body.at(1));
    case Word::kLines:
      return console_.quote(body.get<std::string>());
    case Word::kWatched:
      is_any_keeper_watched_ = !options_.has_local_nodes();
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
  if (child.pid != console_.forwarder()) return starter_->on_child_exited(child, controller_);
  controller_.fail_for_good(launchers_failure(forwarder_death_cause(child.wait_status)));
}

void Front::tell_machines(Word word, const Message& body) {
  for (const KeeperId keeper : controller_.roster()) switchboard_.line(keeper).send(word, body);
}

void Front::tell_keepers(Word word, const Message& body) {
  for (KeeperId keeper = 0; keeper < options_.keepers(); ++keeper)
    switchboard_.line(keeper).send(word, body);
}

void Front::begin_attempt() {
  // A forked keeper that is stopped or dead has no sweeper of its own to keep to its lease.
  const Record& record = controller_.record();
  if (record.attempt > 0) {
    say(record.line_for_restart(options_.restarts));
    sessions_.kill_all();
    starter_->before_restart();
  }
  machine_zeros_report_.clear();
  streams_->rewind_inherited_files();
  Orders orders{.attempt = record.attempt,
                .restarts_used = record.restarts_used,
                .seed = random_bytes(32),
                .elapsed_ns = (os::now() - began_).count(),
                .spares = options_.spares,
                .spares_left = controller_.spares_left(),
                .lost_machines = record.losses,
                .owed_signals = record.owed_signals,
                .may_be_replaced = controller_.may_replace_a_machine()};
  AddressBook book(options_.job);
  for (const KeeperId keeper : controller_.roster()) {
    const Whereabouts& where = whereabouts_[keeper];
    book.add(host_of(keeper), where.cores, where.link_address);
  }
  for (const KeeperId keeper : controller_.roster()) {
    orders.addresses = book.excerpt_for(orders.machine);
    switchboard_.line(keeper).send(Word::kBegin, orders);
    ++orders.machine;
  }
  streams_->start_input(switchboard_.line(controller_.roster().front()));
}

void Front::begin_round(const Survey& survey) {
  for (KeeperId keeper = 0; keeper < options_.keepers(); ++keeper) {
    KnockOrders orders{.round = survey.round()};
    for (const KeeperId target : survey.targets_of(keeper))
      orders.link_addresses[target] = whereabouts_[target].link_address;
    if (survey.asks(keeper)) switchboard_.line(keeper).send(Word::kKnock, orders);
  }
}

void Front::raise_alarm(const JobFailure& failure) {
  grace_ends_at_ = os::now() + options_.grace;
  console_.say_job_failed(failure.cause);
  tell_machines(Word::kFailure, failure);
}

std::string Front::host_of(KeeperId keeper) const {
  return hosts_.empty() ? whereabouts_[keeper].host_name : hosts_[keeper];
}

bool Front::is_called(KeeperId keeper, const std::string& host) const {
  return host == host_of(keeper) || host == whereabouts_[keeper].host_name;
}

// Local nodes play separate hosts, and so do containers with networks of their own.
bool Front::share_a_host(KeeperId one, KeeperId other) const {
  if (options_.has_local_nodes()) return one == other;
  return whereabouts_[one].network == whereabouts_[other].network;
}

Outcome Front::final_outcome() {
  Outcome outcome = controller_.outcome();
  outcome.exit_code = exit_code_after(controller_.interrupted_by(), outcome);
  if (!streams_->has_forwarder_all_pipes()) outcome.merge(Outcome::spoilt(kOutputWasLost));
  if (const int error = streams_->input_error()) {
    outcome.merge(
        Outcome::spoilt(fmt::format("rank 0's input was cut short: {}", std::strerror(error))));
  }
  return outcome;
}

void Front::await_sharing(int exit_code) {
  if (!is_code_of_a_stop(exit_code) && controller_.interrupted_by() != SIGTERM) return;
  sharers_ = controller_.keepers_in_reach_with(&Account::has_commit_to_share, os::now());
  const Time due_by = os::now() + options_.grace + kFarewellLimit;
  while (!sharers_.empty() && starter_->has_processes() && os::now() < due_by &&
         !is_user_in_a_hurry())
    turn(kNever);
}

void Front::dismiss_keepers(int exit_code) {
  dismissed_with_ = exit_code;
  tell_keepers(Word::kDismiss, exit_code);
  if (exit_code != 0) await_sharing(exit_code);
  // Once srun runs again it may have the step killed, in the middle of a removal.
  const Time removals_due_by = os::now() + kRemovalLimit;
  while (exit_code == 0 && !removers_.empty() && starter_->has_processes() &&
         os::now() < removals_due_by && controller_.interrupted_by() == 0)
    turn(kNever);
  starter_->advance(controller_);
  const Time soon = os::now() + kFarewellLimit;
  Time limit = controller_.is_any_out_of_reach(os::now()) ? soon : os::now() + kDismissalLimit;
  // The ranks of a forked keeper that has died are owed their grace.
  if (options_.has_local_nodes()) limit = std::max(limit, grace_ends_at_ + kMachineEndLimit);
  while (starter_->has_processes() &&
         os::now() < (controller_.interrupted_by() != 0 ? soon : limit))
    turn(kNever);
  starter_.reset();
}

void Front::tell_exit_code(int exit_code) {
  watchers_.tell_end(exit_code);
  if (!starter_) return;
  watch_signals();
  dismiss_keepers(exit_code);
}

Report Front::report(const Outcome& outcome) const {
  Report report = report_on(options_, outcome, os::now() - began_);
  report.attempts = controller_.attempts();
  report.lost_machines = controller_.losses();
  report.spares_left = controller_.spares_left();
  if (!machine_zeros_report_.empty()) report.from_machine_zero = Json::parse(machine_zeros_report_);
  return report;
}

}  // namespace sluice::launch
