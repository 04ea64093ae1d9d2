#include "launch/machine/kept_agent.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <csignal>
#include <filesystem>

#include "launch/node/orphans_wait.h"
#include "launch/process/presence.h"
#include "launch/process/surroundings.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

// A connection of the keeper's must close when the keeper dies. What the user has given to
// `sluice run` stays open for the ranks.
void close_keepers_descriptors(const std::vector<int>& kept) {
  std::vector<int> open;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    open.push_back(std::stoi(entry.path().filename()));
  }
  for (const int fd : open) {
    if (fcntl(fd, F_GETFD) == FD_CLOEXEC && std::ranges::count(kept, fd) == 0) close(fd);
  }
}

class KeptAgent : private Overseer {
 public:
  KeptAgent(const RunOptions& options, NodeId self, os::FileDescriptor to_keeper)
      : options_(options),
        self_(self),
        connection_(loop_, std::move(to_keeper), SecureConnection::Role::kCaller, kLocalKey,
                    {[this](const Message& frame) { on_frame(frame); },
                     [this](const auto&) { on_closed(); }}) {
    line_.attach(connection_);
    line_.send_pulse({});  // the keeper may speak only after us
  }

  void run(const Launch& launch, AgentSetup setup) {
    launch.console.speak_through(
        [this](const std::string& lines) { line_.send(Word::kLines, lines); });
    console_ = &launch.console;
    grace_without_keeper_ = setup.grace;
    orphan_sign_.emplace(launch.options);
    NodeSupervisor& supervisor =
        supervisor_.emplace(launch, std::move(setup), loop_, static_cast<Overseer&>(*this));
    const bool has_report = self_ == 0 && !launch.options.report_path.empty();
    // In case this machine is lost.
    if (has_report && supervisor.status_service()) {
      supervisor.status_service()->pass_figures_to([this](const Report& report) {
        if (line_.unconfirmed() == 0) line_.send(Word::kReport, report_json(report));
      });
    }
    UserSignals& signals = supervisor.user_signals();
    signals.tell_of_takers([this](int signal) {
      heeded_signals_.insert(signal);
      line_.send(Word::kAccount, account());
    });
    const Outcome outcome = supervisor.run();
    RanksAccount last = account();
    last.unheeded_signals = signals.undelivered();
    last.ignored_signals = signals.ignored();
    last.outcome = outcome;
    line_.send(Word::kAccount, last);
    if (has_report) line_.send(Word::kReport, report_json(supervisor.report(outcome)));
  }

  // The job's set-up has worked once, so at a restart it is this machine that is unfit.
  void fail(const std::exception& error, bool is_restart) {
    const std::string cause =
        fmt::format("machine {} ({}): {}", self_, os::host_name(), error.what());
    const Blame blame = is_restart ? Blame::on_machine(self_) : Blame{};
    line_.send(Word::kAccount,
               RanksAccount{.failure = launchers_failure(cause, blame, exit_code_for(error))});
  }

  void finish() {
    supervisor_.reset();
    orphan_sign_.reset();
    while (is_open_ && !connection_.was_greeted()) loop_.run_once(kNever);
    connection_.hang_up();
    while (is_open_) loop_.run_once(kNever);
  }

 private:
  Duties duties() const override {
    const bool is_alone = options_.job.shape.nodes == 1;
    return {.is_on_lease = options_.restarts > 0,
            .is_whole_job_here = options_.has_front() ? options_.has_local_nodes() : is_alone,
            .pools_its_end = !options_.has_front() && !is_alone};
  }

  // Until its links are up, a machine that is cut off takes minutes to fail. Without a front no
  // lease would end its ranks before the others restart.
  bool may_start_ranks() override {
    return options_.has_front() ||
           (supervisor_->has_all_links() && orphans_.have_left(*supervisor_, *console_));
  }

  // We may get one signal twice, from its sender and from our keeper, so others count them.
  void on_interrupt(int signal) override {
    // The kernel hangs up on stopped processes whose keeper has died. That is a loss, not the user.
    if (signal != SIGHUP || getppid() == keeper_) supervisor_->interrupt(signal);
  }

  bool has_command_had_sigterm() const override { return has_had_relayed_sigterm(); }

  void on_failure(const JobFailure& failure, bool is_news) override {
    RanksAccount failed = account();
    failed.failure = failure;
    if (is_news) line_.send(Word::kAccount, failed);
  }

  RanksAccount account() const {
    RanksAccount all = supervisor_->account();
    all.heeded_signals = heeded_signals_;
    return all;
  }

  void on_frame(const Message& frame) {
    line_.on_frame(frame, [this](Word word, const Message& body) {
      if (!supervisor_) return;
      if (word == Word::kLeave) supervisor_->leave();
      if (word == Word::kStop) supervisor_->stop(body.get<StopRequests>());
      if (word == Word::kSpares && supervisor_->status_service())
        supervisor_->status_service()->set_spares_left(body.get<std::int32_t>());
      if (word != Word::kFailure) return;
      const auto failure = body.get<JobFailure>();
      // The agent adds when it has seen that.
      const std::string what = failure.cause.substr(0, failure.cause.find("; seen by "));
      supervisor_->fail(what, failure.exit_code, failure.blame);
    });
  }

  void on_closed() {
    is_open_ = false;
    if (!supervisor_) return;
    orphan_sign_->put_up();  // the sweeper wakes only when we are gone too
    supervisor_->kill_ranks_within(grace_without_keeper_);
    supervisor_->fail(fmt::format("the keeper of machine {} has died", self_), kExitFailure,
                      Blame::on_machine(self_));
  }

  const RunOptions& options_;
  const NodeId self_;
  const pid_t keeper_ = getppid();
  Console* console_ = nullptr;
  OrphansWait orphans_{options_};
  std::set<int> heeded_signals_;
  os::EventLoop loop_;
  SecureConnection connection_;
  Line line_;
  Duration grace_without_keeper_{};
  bool is_open_ = true;
  std::optional<OrphanSign> orphan_sign_;
  std::optional<NodeSupervisor> supervisor_;
};

}  // namespace

void become_kept_agent(const RunOptions& options, AgentSetup setup, Console& console,
                       RankSessions& sessions, os::FileDescriptor to_keeper) try {
  prctl(PR_SET_NAME, "sluice-agent");
  std::vector<int> kept{to_keeper.get(),     setup.listener.get(),   console.intake(),
                        sessions.lifeline(), sessions.tethers_end(), Presence::descriptor()};
  for (const os::FileDescriptor& listener : setup.cards.more_listeners)
    kept.push_back(listener.get());
  close_keepers_descriptors(kept);
  std::vector<Program> programs;
  KeptAgent agent(options, setup.self, std::move(to_keeper));
  try {
    if (options.obstacle) throw LaunchError(*options.obstacle);
    take_on_fronts_surroundings(options, setup.self);
    programs = find_programs(options, setup.self);
    agent.run({options, programs, console, sessions}, std::move(setup));
  } catch (const std::exception& error) {
    agent.fail(error, options.attempt > 0);
  }
  agent.finish();
  _exit(0);
} catch (const std::exception&) {
  _exit(kExitFailure);  // the stack above is the keeper's
}

}  // namespace sluice::launch
