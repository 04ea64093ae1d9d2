#include "launch/hosted/hosted_supervisor.h"

#include <cstdio>

#include "launch/launch.h"
#include "launch/status/status_socket.h"
#include "os/clock.h"
#include "protocol/liveness.h"

namespace sluice::launch {
namespace {

// When one agent ends, the launcher may stop listening to all of them.
constexpr Duration kAnnouncersHeadStart = std::chrono::milliseconds(250);

AgentSetup for_hosting(AgentSetup setup) {
  setup.is_supervised = setup.job.shape.nodes > 1;  // by the other machines
  setup.owner_fails_ranks = true;
  return setup;
}

void say(const std::string& line) { dprintf(STDERR_FILENO, "sluice: %s\n", line.c_str()); }

}  // namespace

HostedSupervisor::HostedSupervisor(const RunOptions& options, AgentSetup setup, RankLines& ranks,
                                   os::EventLoop& loop)
    : options_(options),
      place_{job_id_of(setup.key), setup.self, setup.host_names},
      deputy_(options, setup.self),
      ranks_(ranks),
      loop_(loop),
      agent_(for_hosting(std::move(setup)), loop),
      observatory_(options, say, place_, agent_.machine(), loop) {}

void HostedSupervisor::run() {
  ranks_.welcome(agent_.inherited_descriptors(), loop_,
                 [this](RankId rank) { agent_.on_rank_left(rank); });
  Time joined_by = os::now() + kSilenceLimit;  // a rank's heartbeat counts only once it has joined
  do {
    agent_.turn(std::min({joined_by, kill_at_, leave_at_}));
    if (joined_by != kNever && os::now() >= joined_by) {
      agent_.expect_ranks_to_have_joined();
      joined_by = kNever;
    }
    observatory_.turn();
    notice_verdict();
  } while (!is_over());
  if (const auto trouble = failed_ ? std::nullopt : write_report()) {
    say(os::fatal_line(*trouble));
    agent_.fail_ranks(*trouble);
  }
  ranks_.say_farewell();
}

void HostedSupervisor::notice_verdict() {
  const std::optional<Verdict>& verdict = agent_.machine().verdict();
  if (failed_ || !verdict) return;
  failed_ = true;
  kill_at_ = os::now() + options_.grace;
  if (const auto trouble = write_report()) say(*trouble);
  // All machines share one standard error, so only one speaks.
  if (announcer_of(*verdict, options_.job.shape) != place_.self) {
    stay_until_ = os::now() + kAnnouncersHeadStart;
  } else if (agent_.claim_announcement()) {
    say(os::fatal_line(verdict->cause));
  }
  agent_.fail_ranks(verdict->cause);
}

bool HostedSupervisor::is_over() {
  if (kill_at_ != kNever && os::now() >= kill_at_) {
    ranks_.kill_the_rest();
    kill_at_ = kNever;
    leave_at_ = os::now() + kFarewellLimit;
  }
  if (leave_at_ != kNever && os::now() >= leave_at_) return true;
  return ranks_.all_have_left() && os::now() >= stay_until_ &&
         agent_.machine().exit_code().has_value();
}

std::optional<std::string> HostedSupervisor::write_report() try {
  const bool is_ours = place_.self == 0 || deputy_.must_write(agent_.machine().verdict());
  if (!is_ours || options_.report_path.empty()) return std::nullopt;
  Report report = observatory_.report_so_far();
  report.exit_code = report.verdict ? report.verdict->exit_code : 0;
  if (place_.self == 0) report.measurements = observatory_.measurements();
  launch::write_report(options_.report_path, report);
  return std::nullopt;
} catch (const LaunchError& error) {
  return error.what();
}

}  // namespace sluice::launch
