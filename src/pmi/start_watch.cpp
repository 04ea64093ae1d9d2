#include "pmi/start_watch.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <optional>
#include <vector>

#include "os/ancestors.h"
#include "os/clock.h"
#include "os/hidden_slurmstepd.h"
#include "os/host_name.h"
#include "os/local_socket.h"
#include "os/process_environment.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "pmi/client.h"

namespace sluice::pmi {
namespace {

using namespace std::chrono_literals;

// A rank that ends may have said why, or its launcher may be about to. They go first.
constexpr Duration kEndLimit = 10s;
// Every waiting rank looks at every other, so a crowded host looks less often.
constexpr Duration kIntervalForEachRank = 5ms;
constexpr Duration kLongestInterval = 4s;

// Some launchers leave a child that has ended uncollected for long.
bool is_alive(pid_t process) {
  return os::state_of(process).life != os::ProcessState::Life::kEnded;
}

[[noreturn]] void blame(const std::string& what_happened) {
  throw ProcessLost(what_happened + " while the job was starting");
}

}  // namespace

SilenceLimit silence_limit() {
  return SilenceLimit::parse(setting_in("SLUICE_SILENCE_LIMIT")).value_or(SilenceLimit{});
}

// Under PMIx we may have taken a wrapper for the launcher, and its children are not the tasks. Open
// MPI's mpirun may still be starting tasks, and minds their ends itself.
void StartWatch::expect_all_tasks() {
  const char* const slurms_ranks = std::getenv("SLURM_GTIDS");  // such as "0,2,4"
  if (slurms_ranks && os::is_slurmstepd(launcher_)) {
    expected_tasks_ = 1 + std::ranges::count(std::string_view(slurms_ranks), ',');
  } else if (os::name_of(launcher_) == "hydra_pmi_proxy") {
    expected_tasks_ = number_in("MPI_LOCALNRANKS").value_or(0);
  }
}

void StartWatch::add_agent(pid_t agent, NodeId node) {
  agent_ = agent;
  node_ = node;
}

void StartWatch::watch_own_rank(int rank, int socket) {
  own_rank_ = rank;
  own_ranks_socket_ = socket;
}

void StartWatch::kill_stopped_agent() const {
  // It was stopped at the last look and has not run since, so the pid is still its own.
  const auto stop = stops_.find(agent_);
  if (stop != stops_.end() && os::switches_if_stopped(agent_) == stop->second.switches) {
    kill(agent_, SIGKILL);
  }
}

bool StartWatch::wait_for_input(int fd, Time deadline) {
  for (Duration interval = kHeartbeatInterval;; interval = look()) {
    if (os::wait_for_input(fd, std::min(deadline, os::now() + interval))) return true;
    if (os::now() >= deadline) return false;
  }
}

Duration StartWatch::look() {
  const std::vector<pid_t> tasks = os::children_of(launcher_);
  std::vector<pid_t> watched = tasks;
  for (const pid_t task : tasks) {
    std::ranges::copy(os::stopped_programs_under(task), std::back_inserter(watched));
  }
  if (agent_ != 0) watched.push_back(agent_);

  const Time began = os::now();
  std::map<pid_t, Stop> stops;
  for (const pid_t process : watched) {
    const std::optional<std::string> switches = os::switches_if_stopped(process);
    if (!switches) continue;
    const auto earlier = stops_.find(process);
    const bool has_lasted = earlier != stops_.end() && earlier->second.switches == *switches;
    const Stop& stop = stops[process] = {*switches, has_lasted ? earlier->second.since : os::now()};
    // Two looks prove that a stop has lasted at least so long, so this needs no slack.
    if (began - stop.since <= silence_limit().chosen) continue;
    if (const std::string who = name_of(process); !who.empty()) {
      blame(who + " has been stopped for more than " + silence_limit().text());
    }
  }
  stops_ = std::move(stops);
  look_for_ended(tasks);
  return std::clamp<Duration>(std::ssize(tasks) * kIntervalForEachRank, kHeartbeatInterval,
                              kLongestInterval);
}

// By name, since the launcher may adopt a rank's own children, which may end as they like.
void StartWatch::look_for_ended(const std::vector<pid_t>& tasks) {
  for (const auto& [task, name] : names_) ended_since_.try_emplace(name, os::now());
  if (pollfd line{.fd = own_ranks_socket_}; poll(&line, 1, 0) == 1) {
    ended_since_.try_emplace(fmt::format("rank {}", own_rank_), os::now());
  }
  std::map<pid_t, std::string> names;
  for (const pid_t task : tasks) {
    if (task == agent_ || !is_alive(task)) continue;
    const auto known = names_.find(task);
    const std::string name = known != names_.end() ? known->second : name_of(task);
    if (name.empty()) continue;
    names[task] = name;
    ended_since_.erase(name);
  }
  names_ = std::move(names);
  const auto is_proven = [this](Time since) {
    return since != kNever && os::now() - since > kEndLimit &&
           !(os::name_of(launcher_).empty() && os::may_have_a_hidden_task(launcher_));
  };
  for (const auto& [name, since] : ended_since_) {
    if (is_proven(since)) blame(name + " ended");
  }
  // One that ended before our first look has no name. With no task at all, /proc hides them.
  const bool lacks_one = !tasks.empty() && std::ranges::count_if(tasks, is_alive) < expected_tasks_;
  lacking_since_ = lacks_one && ended_since_.empty() ? std::min(lacking_since_, os::now()) : kNever;
  if (is_proven(lacking_since_)) blame(fmt::format("a rank on {} ended", os::host_name()));
}

std::string StartWatch::name_of(pid_t process) const {
  if (process == agent_) return fmt::format("the agent of machine {}", node_);
  const std::optional<std::string> rank = os::variable_of(process, rank_variable_);
  return rank ? "rank " + *rank : "";
}

}  // namespace sluice::pmi
