#include "launch/starters/earlier_steps.h"

#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "launch/starters/commands.h"
#include "os/clock.h"
#include "os/host_name.h"
#include "os/process_environment.h"
#include "os/process_state.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

// The front's process, and the nanoseconds for which its ranks can outlive it.
constexpr const char* kFrontVariable = "SLUICE_FRONT";
// For keepers to end their ranks after the grace, and for Slurm to kill a step.
constexpr Duration kTimeToEndRanks = std::chrono::seconds(7);
constexpr Duration kTimeToCancel = std::chrono::seconds(2);

// 0 if it is on another host.
pid_t srun_of(const std::string& step) {
  const std::string own_host = os::host_name();
  const std::string own = "SrunHost:Pid=" + own_host.substr(0, own_host.find('.'));
  const std::size_t srun = std::min(step.find(own + ":"), step.find(own + "."));
  if (srun == std::string::npos) return 0;
  return std::atoi(step.c_str() + step.find(':', srun + own.size()) + 1);
}

// A stranger may have been given its id. A site may have renamed it, and /proc may hide it.
bool may_be_an_srun(pid_t process) {
  if (kill(process, 0) != 0) return false;
  const std::string name = os::name_of(process);
  return name.empty() || name.find("srun") != std::string::npos ||
         os::variable_of(process, "SLURM_JOB_ID").has_value();
}

// The last task has the id of the whole array, whose steps are listed as ARRAY_TASK.STEP.
bool is_of_another_array_task(const std::string& id) {
  const char* const own = std::getenv("SLURM_ARRAY_TASK_ID");
  return own && id.find('_') != std::string::npos &&
         id.find(fmt::format("_{}.", own)) == std::string::npos;
}

// Nothing unless a front has started it, and has died.
std::optional<Duration> afterlife_of_ranks(pid_t srun) {
  std::istringstream words(os::variable_of(srun, kFrontVariable).value_or(""));
  pid_t front = 0;
  Duration::rep afterlife = 0;
  if (!(words >> front >> afterlife)) return std::nullopt;
  const std::uint64_t born = os::birth_of(srun);
  const bool has_a_stranger_its_id = born != 0 && os::birth_of(front) > born;
  if (os::state_of(front).life != os::ProcessState::Life::kEnded && !has_a_stranger_its_id)
    return std::nullopt;
  return Duration(afterlife);
}

}  // namespace

void vouch_for_own_step(const RunOptions& options) {
  const SilenceLimit limit = options.job.silence_limit;
  const Duration to_notice =
      limit.chosen == SilenceLimit::kOff ? kDefaultSilenceLimit : limit.with_slack();
  const Duration afterlife = to_notice + options.grace + kTimeToEndRanks;
  setenv(kFrontVariable, fmt::format("{} {}", getpid(), afterlife.count()).c_str(), 1);
}

void forget_who_vouches() { unsetenv(kFrontVariable); }

void EarlierSteps::ask(const std::string& scontrol) {
  std::istringstream steps(output_of(
      "{ " + scontrol + " --oneliner show step \"$SLURM_JOB_ID\"; } 2> /dev/null < /dev/null"));
  is_any_dead_ = is_any_alive_ = false;
  awaited_.clear();
  for (std::string step; std::getline(steps, step);) {
    if (std::isdigit(static_cast<unsigned char>(step[step.find('.') + 1])) == 0)
      continue;  // "batch"
    const std::size_t begin = step.find('=') + 1;
    const std::string id =
        step.substr(begin, step.find_first_not_of("0123456789._", begin) - begin);
    if (is_of_another_array_task(id)) continue;
    const pid_t srun = srun_of(step);
    bool is_alive = srun == 0 || may_be_an_srun(srun);
    // Without its step's number, the id would cancel the whole allocation.
    const bool names_a_step = id.find('.') < id.size() - 1 && !id.empty();
    if (const auto afterlife = afterlife_of_ranks(srun); afterlife && names_a_step) {
      Orphan& orphan = orphans_.try_emplace(id, Orphan{os::now() + *afterlife}).first->second;
      is_alive = outwait(id, orphan);
      if (is_alive) awaited_[id] = orphan.until;
    }
    (is_alive ? is_any_alive_ : is_any_dead_) = true;
  }
}

bool EarlierSteps::outwait(const std::string& step, Orphan& orphan) {
  if (os::now() < orphan.until) return true;
  if (orphan.is_cancelled) return false;
  // From now, since scancel signals every node at once, and then waits 10 s for one that is lost.
  orphan = {os::now() + kTimeToCancel, true};
  output_of(fmt::format("scancel --signal=KILL {} < /dev/null 2>&1", step));
  return true;
}

std::optional<std::string> EarlierSteps::orphan() const {
  return awaited_.empty() ? std::nullopt : std::optional(awaited_.begin()->first);
}

Time EarlierSteps::cancelled_ranks_are_gone_at() const {
  Time latest{};
  for (const auto& [step, orphan] : orphans_) {
    if (orphan.is_cancelled) latest = std::max(latest, orphan.until);
  }
  return latest;
}

Time EarlierSteps::next_change() const {
  Time next = kNever;
  for (const auto& [step, until] : awaited_) next = std::min(next, until);
  return next;
}

}  // namespace sluice::launch
