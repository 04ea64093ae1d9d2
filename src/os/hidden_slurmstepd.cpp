#include "os/hidden_slurmstepd.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <csignal>
#include <utility>
#include <vector>

#include "os/local_socket.h"
#include "os/process_environment.h"
#include "os/process_state.h"
#include "os/process_tree.h"

namespace sluice::os {
namespace {

constexpr std::uint64_t kBatchStep = 0xfffffffb;
constexpr std::uint64_t kInteractiveStep = 0xfffffffa;
constexpr std::uint64_t kFirstSpecialStep = 0xfffffff0;

struct Step {
  std::uint64_t job = 0;
  std::uint64_t number = 0;
  std::string path;  // of its socket
};

// Each slurmstepd listens at FOLDER/NODE_JOB.STEP.
std::vector<Step> steps_on_this_host() {
  std::vector<Step> steps;
  std::ifstream sockets("/proc/self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::size_t underscore = line.rfind('_');
    const std::size_t path = line.find(" /");
    if (path == std::string::npos || underscore == std::string::npos) continue;
    char* end = nullptr;
    const std::uint64_t job = std::strtoull(&line[underscore + 1], &end, 10);
    if (job == 0 || end[0] != '.' || std::isdigit(static_cast<unsigned char>(end[1])) == 0)
      continue;
    const std::uint64_t number = std::strtoull(end + 1, &end, 10);
    if (*end == '\0' || *end == '.') steps.push_back({job, number, line.substr(path + 1)});
  }
  return steps;
}

std::optional<std::uint64_t> number_of(pid_t process, const char* variable) {
  const std::optional<std::string> text = variable_of(process, variable);
  return text ? std::optional(std::strtoull(text->c_str(), nullptr, 10)) : std::nullopt;
}

bool runs_the_script_of(std::uint64_t job, pid_t task) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", task));
  for (std::string word; std::getline(words, word, '\0');) {
    if (word.ends_with(fmt::format("/job{:05}/slurm_script", job))) return true;
  }
  return false;
}

// The kernel names it to a caller, who need not say anything. 0 if it cannot be called.
pid_t slurmstepd_of(const Step& step) {
  sockaddr_un address{.sun_family = AF_UNIX};
  step.path.copy(address.sun_path, sizeof address.sun_path - 1);
  const FileDescriptor line(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (connect(line.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return 0;
  return peer_of(line.get()).pid;
}

// A batch script has the variables of the step that submitted it, and may have become another
// program. Its own job may have a step with that number too.
std::string step_of_task(pid_t task, pid_t slurmstepd) {
  const std::uint64_t job = number_of(task, "SLURM_JOB_ID").value_or(0);
  const std::optional<std::uint64_t> number = number_of(task, "SLURM_STEP_ID");
  if (!number || runs_the_script_of(job, task)) return "batch";
  const std::vector<Step> steps = steps_on_this_host();
  const auto find = [&](std::uint64_t sought) {
    return std::ranges::find_if(
        steps, [&](const Step& step) { return step.job == job && step.number == sought; });
  };
  if (const auto batch = find(kBatchStep);
      batch != steps.end() &&
      (find(*number) == steps.end() || slurmstepd_of(*batch) == slurmstepd)) {
    return "batch";
  }
  return *number == kInteractiveStep ? "interactive" : std::to_string(*number);
}

// Slurm leaves its tasks in the session of a daemon, which has no leader. A login, cron and systemd
// give each a session of its own.
bool is_in_the_session_of_a_daemon(pid_t child, pid_t parent) {
  const pid_t session = getsid(parent);
  return session > 0 && getsid(child) == session && kill(session, 0) != 0 && errno == ESRCH;
}

// For a task that has cleared its environment. In doubt it is one of several.
std::optional<std::string> any_step_on_this_host() {
  std::optional<std::string> found;
  for (const Step& step : steps_on_this_host()) {
    if (step.number < kFirstSpecialStep) return std::to_string(step.number);
    if (step.number == kBatchStep) found = "batch";
  }
  return found;
}

}  // namespace

std::optional<std::string> step_of_hidden_slurmstepd(pid_t process) {
  if (process <= 1) return std::nullopt;  // init adopts the tasks of one that has died
  bool may_have_a_cleared_task = false;
  for (const pid_t child : children_of(process)) {
    const std::optional<std::uint64_t> task = number_of(child, "SLURM_TASK_PID");
    if (task && std::cmp_equal(*task, child)) return step_of_task(child, process);
    may_have_a_cleared_task |= !task && is_in_the_session_of_a_daemon(child, process);
  }
  return may_have_a_cleared_task ? any_step_on_this_host() : std::nullopt;
}

// Anybody may ask for a process's session and group. The tasks were forked just after their
// slurmstepd, and have left its group.
bool may_have_a_hidden_task(pid_t slurmstepd) {
  constexpr pid_t kIdsToTry = 1 << 15;
  pid_t id_limit = 1 << 22;
  std::ifstream("/proc/sys/kernel/pid_max") >> id_limit;
  const pid_t session = getsid(slurmstepd);
  const pid_t group = getpgid(slurmstepd);
  if (slurmstepd == 0 || session <= 0) return false;  // it is dead, or outside our container
  for (pid_t later = 1; later < kIdsToTry; ++later) {
    const pid_t id = (slurmstepd + later) % id_limit;
    if (id != 0 && getsid(id) == session && getpgid(id) != group && name_of(id).empty())
      return true;
  }
  return false;
}

}  // namespace sluice::os
