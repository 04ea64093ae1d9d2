#include "launch/hosted/hosted_agent.h"

#include <sodium.h>
#include <sys/socket.h>

#include "launch/hosted/hosted_supervisor.h"
#include "launch/hosted/invitation.h"
#include "launch/hosted/leave_rank.h"
#include "launch/join/join_guest.h"
#include "launch/join/join_host.h"
#include "launch/process/file_limit.h"
#include "launch/report/report.h"
#include "launch/run.h"
#include "pmi/meeting.h"
#include "pmi/placement.h"

namespace sluice::launch {
namespace {

void become_agent() {
  leave_rank("sluice-agent",
             [](pid_t agent) { send(pmi::kFirstRankSocket, &agent, sizeof agent, MSG_NOSIGNAL); });
  raise_file_limit();
  if (sodium_init() < 0) throw LaunchError("libsodium cannot start");
}

// One machine's start-up and run. It speaks to the launcher in the name of its first rank.
class HostedMachine {
 public:
  HostedMachine(pmi::Client& launcher, const OptionReader& read_options)
      : launcher_(launcher),
        placement_(std::getenv(pmi::kMappingVariable), launcher.size()),
        self_(placement_.shape.node_of(placement_.ids.at(launcher.rank()))),
        options_(read_options(placement_.shape)),
        ranks_(placement_.shape, self_) {}

  void start() {
    if (self_ == 0 && !options_.report_path.empty()) check_report_path(options_.report_path);
    if (self_ == 0 && options_.metrics) listen_for_metrics(*options_.metrics);  // only to try
    launcher_.put(pmi::agent_key(self_), ranks_.socket_name());
    offer_host(launcher_, self_);
    launcher_.barrier(options_.start_timeout());
    AgentSetup setup = placement_.shape.nodes == 1 ? only_machine(options_) : join();
    ranks_.gather(options_.start_timeout());
    ranks_.share_their_cores();
    setup.rank_pids = ranks_.pids();
    // Not from /proc: reading a process's command line waits for its page faults.
    if (const char* program = std::getenv(pmi::kProgramVariable)) {
      options_.applications = {{.command = {program}}};
    }
    if (!std::ranges::is_sorted(placement_.ids)) setup.world_ranks = placement_.world_ranks;
    supervisor_.emplace(options_, std::move(setup), ranks_, loop_);
  }

  HostedSupervisor& supervisor() { return *supervisor_; }

 private:
  AgentSetup join() {
    if (self_ != 0) {
      launcher_.barrier(options_.start_timeout());
      options_.join = read_invitation(launcher_, self_);
      return join_as_guest(options_, loop_);
    }
    Invitation invitation(launcher_, placement_, options_);
    options_.join = invitation.own_options();
    host_.emplace(options_, loop_);
    invitation.send(host_->port());
    launcher_.barrier(options_.start_timeout());
    return host_->gather();
  }

  pmi::Client& launcher_;
  const pmi::Placement placement_;
  const NodeId self_;
  RunOptions options_;
  os::EventLoop loop_;
  RankLines ranks_;
  std::optional<JoinHost> host_;
  std::optional<HostedSupervisor> supervisor_;
};

}  // namespace

void run_hosted_agent(const OptionReader& read_options) {
  if (!std::getenv(pmi::kMappingVariable)) {
    throw LaunchError("MPI_Init starts `sluice agent` by itself; see sluice --help", kExitBadUsage);
  }
  pmi::Client launcher;
  std::optional<HostedMachine> machine;
  try {
    become_agent();
    machine.emplace(launcher, read_options).start();
  } catch (const pmi::ProcessLost& loss) {
    pmi::refuse_job(launcher, loss);
  } catch (const std::exception& error) {
    const auto* refusal = dynamic_cast<const LaunchError*>(&error);
    pmi::refuse_job(launcher, launcher.rank() == 0 ? 0 : 1, error.what(),
                    refusal ? refusal->exit_code : kExitFailure);
  }
  close(launcher.socket());
  // Until now, the launcher was to kill us along with the ranks. From now on we see them die, and
  // must outlive them to say so.
  setsid();
  machine->supervisor().run();
  _exit(0);
}

}  // namespace sluice::launch
