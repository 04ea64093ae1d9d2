// In a Slurm allocation, one step has a keeper on each node as its task.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <iterator>
#include <sstream>

#include "launch/process/surroundings.h"
#include "launch/starters/commands.h"
#include "launch/starters/earlier_steps.h"
#include "launch/starters/lent_descriptors.h"
#include "launch/starters/process_hold.h"
#include "launch/starters/starter.h"
#include "os/clock.h"
#include "os/exit_status.h"
#include "pmi/client.h"

namespace sluice::launch {
namespace {

constexpr const char* kInvitationVariable = "SLUICE_INVITATION";
constexpr Duration kRecountInterval = std::chrono::seconds(20);
constexpr Duration kPauseAfterMiss = std::chrono::seconds(3);

// srun must not see these, but the ranks get them as the user had them. They are settings for one
// rank, and our one task on a node holds all of its ranks.
constexpr std::array kVariablesForRanksOnly{
    "SRUN_CPUS_PER_TASK",   "SLURM_CPUS_PER_TASK",   "SLURM_TRES_PER_TASK",
    "SLURM_GPUS_PER_TASK",  "SLURM_NTASKS_PER_CORE", "SLURM_NTASKS_PER_SOCKET",
    "SLURM_NTASKS_PER_GPU", "SLURM_CPU_BIND",        "SLURM_MEM_BIND",
    "SLURM_GPU_BIND",       "SLURM_TRES_BIND",       "SLURM_HINT"};

std::string hidden_name(const char* variable) { return std::string("SLUICE_HIDDEN_") + variable; }

void rename_variable(const std::string& from, const std::string& to) {
  const char* const value = std::getenv(from.c_str());
  value ? setenv(to.c_str(), value, 1) : unsetenv(to.c_str());
  unsetenv(from.c_str());
}

void prepare_environment() {
  for (const char* name : kVariablesForRanksOnly) rename_variable(name, hidden_name(name));
  // These would have srun write its messages somewhere else.
  for (const char* name : {"SLURM_STDOUTMODE", "SLURM_STDERRMODE", "SRUN_OUTPUT", "SRUN_ERROR"})
    unsetenv(name);
  // These place ranks, and would have srun start several keepers on a node.
  for (const char* name : {"SLURM_HOSTFILE", "SLURM_DISTRIBUTION", "SLURM_ARBITRARY_NODELIST"})
    unsetenv(name);
  // srun refuses these beside our --whole and --overlap.
  for (const char* name : {"SLURM_EXACT", "SLURM_EXCLUSIVE"}) unsetenv(name);
}

// A line for each job of our array, which begins with its id.
std::string ask_squeue_for(std::string_view field) {
  return fmt::format("{}squeue -h -j \"$SLURM_JOB_ID\" -o '%A {}' 2> /dev/null",
                     kWithoutSqueueFilters, field);
}

// Under --no-kill, Slurm takes a lost node out of the job, and a step that needs it waits for ever.
int nodes_for_step(const RunOptions& options) {
  if (options.keepers() == 1) return 1;
  std::istringstream jobs(output_of(ask_squeue_for("%D")));
  for (int job = 0, left = 0; jobs >> job >> left;) {
    if (job != pmi::number_in("SLURM_JOB_ID")) continue;  // another of its array
    if (left >= options.job.shape.nodes) return std::min(left, options.keepers());
    throw LaunchError(fmt::format("the job needs {} nodes, and its allocation has only {} left",
                                  options.job.shape.nodes, left),
                      kExitLostMachine);
  }
  return options.keepers();
}

// The allocation's, as far as Slurm knows.
std::set<std::string> names_of_nodes() {
  std::istringstream names(
      output_of(ask_squeue_for("%N") +
                " | while read -r job nodes; do [ \"$job\" != \"$SLURM_JOB_ID\" ] || "
                "scontrol show hostnames \"$nodes\"; done 2> /dev/null"));
  return {std::istream_iterator<std::string>(names), {}};
}

// As in "srun: error: Task launch for StepId=1.0 failed on node n3: Socket timed out".
std::optional<std::string> node_missed_in(std::string_view line) {
  constexpr std::string_view kBefore = " failed on node ";
  const std::size_t at = line.find(kBefore);
  if (at == std::string_view::npos || line.find("Task launch for ") > at) return std::nullopt;
  line.remove_prefix(at + kBefore.size());
  return std::string(line.substr(0, line.find(':')));
}

// srun exits with the low byte of Slurm's error. These are a failure to connect, send or receive,
// and a timeout.
bool has_missed_a_node(int wait_status) {
  return std::ranges::any_of(std::array{1001, 1002, 1003, 5004}, [wait_status](int error) {
    return WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == error % 256;
  });
}

// srun has the whole step killed if its connection to any node breaks, or a node does not answer
// the launch, whatever its options say. The job needs nothing more from it once the keepers have
// called. So it is kept stopped from then on, unless the step may have ended.
class SrunStarter : public Starter {
 public:
  SrunStarter(const RunOptions& options, Invitation invitation, int messages)
      : options_(options), invitation_(std::move(invitation)), srun_(messages) {
    prepare_environment();
    vouch_for_own_step(options);
    const int nodes = nodes_for_step(options);
    if (nodes < options.keepers()) {
      earlier_steps_.look();
      must_overlap_ = may_overlap(nodes);
    }
    start_step(nodes);
  }

  ~SrunStarter() override { let_srun_run(); }

  void on_first_call(KeeperId /*keeper*/) override {
    // It must have sent its launch to every node, and have taken their answers.
    stop_at_ = os::now() + (++calls_ == nodes_ ? kHeartbeatInterval : 4 * kHeartbeatInterval);
  }

  void on_message(std::string_view line) override {
    if (const std::optional<std::string> node = node_missed_in(line)) missed_.insert(*node);
  }

  std::optional<std::string> obstacle() const override {
    const std::optional<std::string> step = earlier_steps_.orphan();
    if (!step) return std::nullopt;
    return fmt::format("the ranks of step {}, which has lost its sluice run", *step);
  }

  void advance(Controller& controller) override {
    const Time now = os::now();
    if (now >= retry_at_ && !controller.is_over()) try_again(controller);
    if (calls_ == 0 && !controller.is_over()) {
      if (now >= first_look_at_) {
        first_look_at_ = kNever;
        earlier_steps_.glance();  // an orphan's time runs from now
      }
      if (now >= std::min(recount_at_, earlier_steps_.next_change())) recount_nodes(controller);
      controller.begin_no_attempt_before(earlier_steps_.cancelled_ranks_are_gone_at());
    }
    if (controller.is_over() || controller.may_all_have_died(now)) return let_srun_run();
    if (controller.attempts() == 0 || now < stop_at_ || process_ == 0) return;
    hold_.hold(process_);
    stop_at_ = now + kPulseInterval;  // Slurm continues every process of a job that it resumes
  }

  void on_child_exited(const EndedChild& child, Controller& controller) override {
    if (!srun_.on_exited(child.pid) || child.pid != process_) return;
    process_ = 0;
    const std::string cause = "srun " + os::describe_exit(child.wait_status);
    if (controller.attempts() == 0 && has_missed_a_node(child.wait_status)) {
      first_miss_at_ = std::min(first_miss_at_, os::now());
      if (os::now() - first_miss_at_ >=
          std::min(options_.job.silence_limit.deadline(), options_.start_timeout()))
        lasting_miss_ = cause;
      retry_at_ = os::now() + kPauseAfterMiss;  // by when we have read its messages, too
      return controller.await_keepers_anew();
    }
    if (controller.attempts() == 0 || controller.is_over() || WIFSIGNALED(child.wait_status))
      return controller.fail_for_good(launchers_failure(cause));
    controller.on_all_gone(cause);  // it exits with its last task
  }

  bool has_processes() const override { return srun_.any_left(); }

 private:
  void start_step(int nodes) try {
    std::vector<std::string> command{
        "srun",
        fmt::format("--nodes={}", nodes),
        fmt::format("--ntasks={}", nodes),
        "--ntasks-per-node=1",
        "--whole",
        "--cpu-bind=none",  // the site's default may be one core for a task
        "--mpi=none",
        "--export=ALL",
        "--input=none",
        "--no-kill",  // these three leave a lost node to us
        "--kill-on-bad-exit=0",
        "--wait=0"};
    // Jobs of one machine run side by side, as they do from a shell that is on the node.
    if (nodes == 1 || must_overlap_) command.emplace_back("--overlap");
    if (!left_out_.empty())
      command.push_back(fmt::format("--exclude={}", fmt::join(left_out_, ",")));
    if (options_.is_step_on_own_node()) {
      command.push_back(fmt::format("--nodelist={}", std::getenv(kSlurmNodeVariable)));
      lend_descriptors();
    }
    command.insert(command.end(), {own_program_as_called(), kKeeperCommand});
    setenv(kInvitationVariable, Message(invitation_).dump().c_str(), 1);
    process_ = srun_.start(command, "");
    nodes_ = nodes;
    missed_.clear();
  } catch (const std::system_error& why) {
    throw LaunchError(fmt::format(
        "cannot run srun to reach the allocation's {} nodes: {}; give --local-nodes 1 to stay here",
        nodes, why.code().message()));
  }

  // Slurm may never see the end of an earlier step that has lost a node.
  bool may_overlap(int nodes) const {
    return !earlier_steps_.orphan() &&
           (nodes < options_.keepers() || earlier_steps_.are_only_dead_ones_left());
  }

  int count_nodes() const {
    if (left_out_.empty()) return nodes_for_step(options_);
    const std::set<std::string> names = names_of_nodes();
    if (names.empty()) return nodes_;
    const auto left = static_cast<int>(std::ranges::count_if(
        names, [this](const std::string& name) { return !left_out_.contains(name); }));
    if (left >= options_.job.shape.nodes) return std::min(left, options_.keepers());
    throw LaunchError(fmt::format("the job needs {} nodes, and srun cannot reach {}",
                                  options_.job.shape.nodes, fmt::join(left_out_, ", ")),
                      kExitLostMachine);
  }

  // One node would fail each new step, so we do without it as if Slurm had given it up.
  void leave_out_missed_nodes(const std::string& cause) {
    const std::size_t before = left_out_.size();
    for (const std::string& name : names_of_nodes()) {
      if (missed_.contains(name)) left_out_.insert(name);
    }
    if (left_out_.size() == before || options_.keepers() == 1)
      throw LaunchError(cause, kExitLostMachine);
    first_miss_at_ = kNever;
  }

  // Slurm may give a node up while our step waits for it.
  void recount_nodes(Controller& controller) try {
    const int nodes = count_nodes();
    earlier_steps_.look();
    recount_at_ = os::now() + kRecountInterval;
    const bool is_blocked = nodes < nodes_ || (!must_overlap_ && may_overlap(nodes));
    if (!is_blocked || process_ == 0) return;
    must_overlap_ |= !earlier_steps_.orphan();
    kill(process_, SIGKILL);
    start_step(nodes);
  } catch (const LaunchError& error) {
    controller.fail_for_good(launchers_failure(error.what(), {}, kExitLostMachine));
  }

  void try_again(Controller& controller) try {
    retry_at_ = stop_at_ = kNever;
    calls_ = 0;
    ++invitation_.generation;
    must_overlap_ = true;
    if (lasting_miss_) leave_out_missed_nodes(*std::exchange(lasting_miss_, std::nullopt));
    start_step(count_nodes());
  } catch (const LaunchError& error) {
    controller.fail_for_good(launchers_failure(error.what(), {}, error.exit_code));
  }

  void let_srun_run() {
    if (process_ != 0) hold_.release(process_);
  }

  const RunOptions& options_;
  Invitation invitation_;
  Commands srun_;
  pid_t process_ = 0;  // until it has ended
  int nodes_ = 0;
  int calls_ = 0;
  EarlierSteps earlier_steps_;
  std::set<std::string> missed_;  // by the latest step
  std::set<std::string> left_out_;
  std::optional<std::string> lasting_miss_;  // how srun has ended, when we no longer just try again
  Time first_look_at_ = os::now() + kPulseInterval;
  Time recount_at_ = os::now() + kRecountInterval;
  Time stop_at_ = kNever;
  Time first_miss_at_ = kNever;
  Time retry_at_ = kNever;
  ProcessHold hold_;
  bool must_overlap_ = false;
};

}  // namespace

std::unique_ptr<Starter> start_by_srun(const RunOptions& options, const Invitation& invitation,
                                       int messages) {
  return std::make_unique<SrunStarter>(options, invitation, messages);
}

// An older srun says the first even of our --cpu-bind=none. The second signal is ours. It says the
// others even of the moment that Slurm needs to hear of the last step's end, and the front tells of
// a long wait itself.
bool is_noise_of_srun(std::string_view line) {
  return line == "srun: cluster configuration lacks support for cpu binding\n" ||
         line == "srun: got SIGCONT\n" ||
         line.ends_with(
             " step creation temporarily disabled, retrying (Requested nodes are busy)\n") ||
         line.starts_with("srun: Step created for ");
}

std::optional<Invitation> invitation_from_srun() {
  char* const text = std::getenv(kInvitationVariable);
  if (!text) return std::nullopt;
  auto invitation = Message::parse(text).get<Invitation>();
  explicit_bzero(text, std::strlen(text));  // or /proc would still show the secret
  unsetenv(kInvitationVariable);
  forget_who_vouches();
  invitation.keeper = pmi::number_in("SLURM_PROCID").value_or(0);
  for (const char* name : kVariablesForRanksOnly) rename_variable(hidden_name(name), name);
  borrow_descriptors();
  return invitation;
}

}  // namespace sluice::launch
